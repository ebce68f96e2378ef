package server

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxListCount           = 1000
	maxRoundPageBytes      = 4 << 20
	maxTermsListCount      = 16
	watchKeepaliveInterval = 240 * time.Millisecond
)

// readStudy is linearizable.
func (s studyService) readStudy(ctx context.Context, id uint32) (*fedfencev1.Study, error) {
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	study, err := s.ledger.GetStudy(id)
	if errors.Is(err, statemachine.ErrNotFound) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "study %d does not exist", id)
	}
	return study, err
}

// readAuthorizedStudy is readStudy for a caller that must be a reader of the study.
func (s studyService) readAuthorizedStudy(ctx context.Context, id uint32) (*fedfencev1.Study, error) {
	study, err := s.readStudy(ctx, id)
	if err != nil {
		return nil, err
	}
	if caller := getCaller(ctx); !disclosure.IsReader(caller, study) {
		return nil, rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_NOT_OWNER, "researcher %s does not own study %d", caller.Name, id)
	}
	return study, nil
}

func (s studyService) GetStudy(ctx context.Context, request *fedfencev1.GetStudyRequest) (*fedfencev1.GetStudyResponse, error) {
	if request.GetStudy() == nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "neither id nor name is set")
	}
	// The only error is ErrNotFound, with a nil study.
	study, _ := s.ledger.GetStudy(request.GetId())
	name := fmt.Sprint(request.GetId())
	if key, ok := request.GetStudy().(*fedfencev1.GetStudyRequest_Name); ok {
		study, _ = s.ledger.GetStudyByName(key.Name)
		name = fmt.Sprintf("%.80q", key.Name)
	}
	if !disclosure.IsVisible(getCaller(ctx), study) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "study %s does not exist, or is not approved", name)
	}
	return &fedfencev1.GetStudyResponse{Study: study, Cluster: s.getClusterInfo()}, nil
}

// resolveVersion returns the requested version number, or that of the head if it is nil.
func (s studyService) resolveVersion(ctx context.Context, studyID uint32, number *uint64) (uint64, error) {
	study, err := s.readAuthorizedStudy(ctx, studyID)
	switch {
	case err != nil:
		return 0, err
	case number == nil:
		return study.GetHeadVersion(), nil
	case *number > study.GetHeadVersion():
		return 0, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "study %d has no version %d: its head is version %d", studyID, *number, study.GetHeadVersion())
	}
	return *number, nil
}

func (s studyService) GetVersion(ctx context.Context, request *fedfencev1.GetVersionRequest) (*fedfencev1.GetVersionResponse, error) {
	number, err := s.resolveVersion(ctx, request.GetStudyId(), request.Number)
	if err != nil {
		return nil, err
	}
	version, err := s.ledger.GetVersion(request.GetStudyId(), number)
	if err != nil {
		return nil, err
	}
	return &fedfencev1.GetVersionResponse{Version: version}, s.recordManifestAccess(ctx, request.GetStudyId(), number)
}

func (s studyService) GetModel(ctx context.Context, request *fedfencev1.GetModelRequest) (*fedfencev1.GetModelResponse, error) {
	studyID, number := request.GetStudyId(), request.GetVersion()
	// Versions never change, so an aggregator needs no barrier for a version that
	// is applied here. Any other caller's credential may have been revoked.
	study, err := s.ledger.GetStudy(studyID)
	if err != nil || request.Version == nil || number > study.GetHeadVersion() || getCaller(ctx).Role != pki.RoleAggregator {
		if number, err = s.resolveVersion(ctx, studyID, request.Version); err != nil {
			return nil, err
		}
	}
	model, hash, err := s.readModel(ctx, studyID, number)
	if err != nil {
		return nil, err
	}
	response := &fedfencev1.GetModelResponse{Version: number, ModelHash: hash, Model: model}
	return response, s.recordVersionAccess(ctx, protocol.ResourceModel, studyID, number)
}

// readModel first reserves the memory for a model of an existing study.
func (s *server) readModel(ctx context.Context, studyID uint32, version uint64) (model, hash []byte, err error) {
	study, _ := s.ledger.GetStudy(studyID)
	sizeBytes := 4 * int(study.GetParameterCount())
	if study.GetConfig().GetFedAdam() != nil {
		sizeBytes *= 3 // The file also has two moments of each parameter.
	}
	if err := limits.GetCall(ctx).ReserveResponse(ctx, sizeBytes+limits.SlotBytes); err != nil {
		return nil, nil, err
	}
	if model, hash, err = s.history.ReadModel(ctx, studyID, version); err == nil && len(model) == 0 {
		return nil, nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "study %d has no version %d: a restore skipped the number, because a lost version may have had it", studyID, version)
	}
	return model, hash, err
}

// listRequest is a ListVersionsRequest or a ListRoundsRequest.
type listRequest interface {
	GetStudyId() uint32
	GetFirstNumber() uint64
	GetLimit() uint32
}

func listPage[T any](ctx context.Context, s studyService, request listRequest, list func(*reader.Reader, uint32, uint64, int) ([]T, error)) ([]T, error) {
	limit := int(request.GetLimit())
	if limit > maxListCount {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "limit is %d, expected at most %d", limit, maxListCount)
	}
	if limit == 0 {
		limit = maxListCount
	}
	if _, err := s.readAuthorizedStudy(ctx, request.GetStudyId()); err != nil {
		return nil, err
	}
	return readWithinMemory(ctx, s.server, func(r *reader.Reader) ([]T, error) {
		return list(r, request.GetStudyId(), request.GetFirstNumber(), limit)
	})
}

func (s studyService) ListVersions(ctx context.Context, request *fedfencev1.ListVersionsRequest) (*fedfencev1.ListVersionsResponse, error) {
	versions, err := listPage(ctx, s, request, (*reader.Reader).ListVersions)
	if err != nil {
		return nil, err
	}
	return &fedfencev1.ListVersionsResponse{Versions: versions}, nil
}

func (s studyService) ListRounds(ctx context.Context, request *fedfencev1.ListRoundsRequest) (*fedfencev1.ListRoundsResponse, error) {
	maxBytes, isTruncated := math.MaxInt, false
	if request.GetAllowsTruncation() {
		maxBytes = maxRoundPageBytes
	}
	rounds, err := listPage(ctx, s, request, func(r *reader.Reader, studyID uint32, firstNumber uint64, limit int) (rounds []*fedfencev1.Round, err error) {
		rounds, isTruncated, err = r.ListRoundsWithin(studyID, firstNumber, limit, maxBytes)
		return rounds, err
	})
	if err != nil {
		return nil, err
	}
	return &fedfencev1.ListRoundsResponse{Rounds: rounds, IsTruncated: isTruncated}, nil
}

func (s studyService) WatchRounds(ctx context.Context, request *fedfencev1.WatchRoundsRequest, stream *connect.ServerStream[fedfencev1.WatchRoundsResponse]) error {
	caller, position := getCaller(ctx), request.GetAfterPosition()
	for s.hasLeader() {
		studiesChanged := s.ledger.WatchStudies()
		isComplete := false
		if err := sendMessage(ctx, s.server, stream, func(message *fedfencev1.WatchRoundsResponse) (err error) {
			endPosition := s.ledger.GetState().Position
			message.Rounds, position, err = s.ledger.ListRoundEvents(position, limits.SlotBytes)
			message.Position, isComplete = position, position >= endPosition
			message.Rounds = slices.DeleteFunc(message.Rounds, func(round *fedfencev1.Round) bool {
				study, _ := s.ledger.GetStudy(round.GetStudyId()) // A nil study has no owner.
				return !disclosure.IsReader(caller, study)
			})
			return err
		}); err != nil {
			return err
		}
		if !isComplete {
			continue
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-studiesChanged:
		case <-time.After(watchKeepaliveInterval):
		}
	}
	return rpcerror.ErrNoLeader
}
