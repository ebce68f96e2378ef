package server

import (
	"context"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// Initial models, which their lanes limit to 8, leave a third of stagingSlotCount to rounds.
	stagingSlotCount      = 96
	largeStagingSlotCount = 8
	maxSmallModelBytes    = 256 << 10
)

type modelTransferService struct{ *server }

func (s modelTransferService) StageInitialModel(ctx context.Context, request *fedfencev1.StageInitialModelRequest) (*fedfencev1.StageInitialModelResponse, error) {
	holder, err := s.stageModel(ctx, len(request.GetModel()), func() error {
		return s.models.StageInitialModel(request.GetStudyName(), request.GetModel())
	})
	if err != nil {
		return nil, err
	}
	return &fedfencev1.StageInitialModelResponse{Holder: holder}, nil
}

func (s modelTransferService) FetchModel(ctx context.Context, request *fedfencev1.FetchModelRequest) (*fedfencev1.FetchModelResponse, error) {
	model, err := s.models.ReadLocal(request.GetStudyId(), request.GetVersion())
	if errors.Is(err, modelstore.ErrMissing) && s.relaysObjects(request.ObjectStoreId) {
		model, err = s.models.ReadObject(ctx, request.GetStudyId(), request.GetVersion())
	}
	if err != nil {
		return nil, err
	}
	return &fedfencev1.FetchModelResponse{Model: model}, nil
}

// stageModel calls stage, and returns the incarnation that vouches for the file.
func (s *server) stageModel(ctx context.Context, sizeBytes int, stage func() error) (*fedfencev1.ModelHolder, error) {
	if sizeBytes == 0 || sizeBytes > tensor.MaxModelSize {
		return nil, rejectRequest(reasonInvalidArgument, "model has %d bytes, expected 1 to %d", sizeBytes, tensor.MaxModelSize)
	}
	// Read first: an incarnation that begins during the write has not seen all of it.
	holder, serving := s.replica.GetModelHolder()
	if !serving {
		return nil, errRecovering
	}
	slotCount := int64(largeStagingSlotCount)
	if sizeBytes <= maxSmallModelBytes {
		slotCount = 1
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if s.stagingSlots.Acquire(ctx, slotCount) != nil {
		return nil, errBusy
	}
	defer s.stagingSlots.Release(slotCount)
	return holder, stage()
}

func (s modelTransferService) CheckDiskSpace(_ context.Context, request *fedfencev1.CheckDiskSpaceRequest) (*fedfencev1.CheckDiskSpaceResponse, error) {
	return &fedfencev1.CheckDiskSpaceResponse{LacksSpace: s.replica.CheckDiskSpace(request.GetSizeBytes()) != nil}, nil
}
