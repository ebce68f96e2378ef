package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (s studyService) RequestQuery(ctx context.Context, request *fedfencev1.RequestQueryRequest) (*fedfencev1.RequestQueryResponse, error) {
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(),
		Kind:      &fedfencev1.Command_RequestQuery{RequestQuery: &fedfencev1.RequestQuery{StudyId: request.GetStudyId(), Query: request.GetQuery()}},
	})
	return &fedfencev1.RequestQueryResponse{Position: record.GetPosition()}, err
}
