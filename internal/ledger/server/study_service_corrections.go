package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (s studyService) RollBackStudy(ctx context.Context, request *fedfencev1.RollBackStudyRequest) (*fedfencev1.RollBackStudyResponse, error) {
	rollback := &fedfencev1.Rollback{StudyId: request.GetStudyId(), SourceVersion: request.GetSourceVersion()}
	_, err := s.resolveVersion(ctx, rollback.StudyId, &rollback.SourceVersion)
	if err != nil {
		return nil, err
	}
	// Reading the model proves that an intact copy exists. Without one, no round could follow the rollback.
	var model []byte
	if model, rollback.ModelHash, err = s.readModel(ctx, rollback.StudyId, rollback.SourceVersion); err != nil {
		return nil, err
	}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_Rollback{Rollback: rollback},
	})
	if err != nil {
		return nil, err
	}
	if err := s.replicateRollback(ctx, rollback.StudyId, record.GetVersion(), model); err != nil {
		return nil, err
	}
	response, err := s.GetVersion(ctx, &fedfencev1.GetVersionRequest{StudyId: rollback.StudyId, Number: new(record.GetVersion())})
	return &fedfencev1.RollBackStudyResponse{Version: response.GetVersion()}, err
}

func (s studyService) ExcludeMandates(ctx context.Context, request *fedfencev1.ExcludeMandatesRequest) (*fedfencev1.ExcludeMandatesResponse, error) {
	exclusion := &fedfencev1.ExcludeMandates{StudyId: request.GetStudyId(), Indexes: request.GetIndexes(), Reason: request.GetReason()}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_ExcludeMandates{ExcludeMandates: exclusion},
	})
	return &fedfencev1.ExcludeMandatesResponse{Position: record.GetPosition()}, err
}
