package server

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

func (s studyService) RollBackStudy(ctx context.Context, request *fedfencev1.RollBackStudyRequest) (*fedfencev1.RollBackStudyResponse, error) {
	rollback := &fedfencev1.Rollback{StudyId: request.GetStudyId(), SourceVersion: request.GetSourceVersion()}
	command := &fedfencev1.Command{RequestId: request.GetRequestId(), Validity: request.GetValidity(), Kind: &fedfencev1.Command_Rollback{Rollback: rollback}}
	var model []byte
	_, err := s.resolveVersion(ctx, rollback.StudyId, &rollback.SourceVersion)
	if err == nil {
		// Reading the model proves that an intact copy exists. Without one, no round could follow the rollback.
		model, rollback.ModelHash, err = s.readModel(ctx, rollback.StudyId, rollback.SourceVersion)
	}
	if err != nil {
		return nil, s.keepRollbackRejected(ctx, command, err)
	}
	record, err := s.commitAsCaller(ctx, command)
	if err != nil {
		return nil, err
	}
	if err := s.history.ReplicateRollback(ctx, rollback.StudyId, record.GetVersion(), model); err != nil {
		return nil, err
	}
	response, err := s.GetVersion(ctx, &fedfencev1.GetVersionRequest{StudyId: rollback.StudyId, Number: new(record.GetVersion())})
	return &fedfencev1.RollBackStudyResponse{Version: response.GetVersion()}, err
}

// keepRollbackRejected returns cause. If that is final, it first has the ledger reject the request, because
// the source version may be published or repaired before another attempt arrives.
func (s studyService) keepRollbackRejected(ctx context.Context, command *fedfencev1.Command, cause error) error {
	isFinal := connect.CodeOf(cause) == connect.CodeNotFound || errors.Is(cause, modelstore.ErrMissing)
	if !isFinal || s.ledger.GetState().ClusterVersion < statemachine.QuotaClusterVersion {
		return cause
	}
	command.GetRollback().ModelHash = statemachine.GetAbsentModelHash()
	result, err := s.proposeAsCaller(ctx, command)
	if rejection := result.GetRejection(); rejection.GetReason() == fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS {
		return rpcerror.WrapRejection(rejection)
	}
	return cmp.Or(err, cause)
}

func (s studyService) ExcludeMandates(ctx context.Context, request *fedfencev1.ExcludeMandatesRequest) (*fedfencev1.ExcludeMandatesResponse, error) {
	exclusion := &fedfencev1.ExcludeMandates{StudyId: request.GetStudyId(), Indexes: request.GetIndexes(), Reason: request.GetReason()}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(), Kind: &fedfencev1.Command_ExcludeMandates{ExcludeMandates: exclusion},
	})
	return &fedfencev1.ExcludeMandatesResponse{Position: record.GetPosition()}, err
}
