package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (s studyService) RequestQuery(ctx context.Context, request *fedfencev1.RequestQueryRequest) (*fedfencev1.RequestQueryResponse, error) {
	if err := s.checkResultSize(ctx, request); err != nil {
		return nil, err
	}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(),
		Kind:      &fedfencev1.Command_RequestQuery{RequestQuery: &fedfencev1.RequestQuery{StudyId: request.GetStudyId(), Query: request.GetQuery()}},
	})
	return &fedfencev1.RequestQueryResponse{Position: record.GetPosition()}, err
}

// checkResultSize refuses a query whose round would be aborted after devices have answered.
func (s studyService) checkResultSize(ctx context.Context, request *fedfencev1.RequestQueryRequest) error {
	study, err := s.readAuthorizedStudy(ctx, request.GetStudyId())
	if err != nil || tensor.ValidateQuery(request.GetQuery()) != nil {
		return nil //nolint:nilerr // The ledger rejects the command, which makes the rejection final.
	}
	model, _, err := s.readModel(ctx, study.GetId(), study.GetHeadVersion())
	if err != nil {
		return err
	}
	if err := tensor.CheckResultSize(model, request.GetQuery(), study.GetTerms().GetPrivacy().GetCharge()); err != nil {
		return rejectRequest(reasonInvalidArgument, "with the query's result, the %v: request fewer columns, bins or metrics", err)
	}
	return nil
}
