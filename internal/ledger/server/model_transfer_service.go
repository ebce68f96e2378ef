package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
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

// stageModel calls stage, and returns the incarnation that vouches for the file.
func (s *server) stageModel(ctx context.Context, sizeBytes int, stage func() error) (*fedfencev1.ModelHolder, error) {
	if sizeBytes == 0 || sizeBytes > tensor.MaxModelSize {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "model has %d bytes, expected 1 to %d", sizeBytes, tensor.MaxModelSize)
	}
	// Read first: an incarnation that begins during the write has not seen all of it.
	holder, serving := s.replica.GetModelHolder()
	if !serving {
		return nil, rpcerror.ErrRecovering
	}
	slotCount := int64(largeStagingSlotCount)
	if sizeBytes <= maxSmallModelBytes {
		slotCount = 1
	}
	ctx, cancel := context.WithTimeout(ctx, limits.QuorumTimeout)
	defer cancel()
	if s.stagingSlots.Acquire(ctx, slotCount) != nil {
		return nil, rpcerror.ErrBusy
	}
	defer s.stagingSlots.Release(slotCount)
	governor.RequestCores()
	return holder, stage()
}

func (s modelTransferService) CheckDiskSpace(_ context.Context, request *fedfencev1.CheckDiskSpaceRequest) (*fedfencev1.CheckDiskSpaceResponse, error) {
	return &fedfencev1.CheckDiskSpaceResponse{LacksSpace: s.replica.CheckDiskSpace(request.GetSizeBytes()) != nil}, nil
}

func (s modelTransferService) FetchModel(ctx context.Context, request *fedfencev1.FetchModelRequest) (*fedfencev1.FetchModelResponse, error) {
	return s.history.FetchModel(ctx, request)
}

func (s modelTransferService) FetchSegment(ctx context.Context, request *fedfencev1.FetchSegmentRequest) (*fedfencev1.FetchSegmentResponse, error) {
	return s.history.FetchSegment(ctx, request)
}
