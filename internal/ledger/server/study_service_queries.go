package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (s studyService) RequestQuery(ctx context.Context, request *fedfencev1.RequestQueryRequest) (*fedfencev1.RequestQueryResponse, error) {
	refusal, err := s.checkResultSize(ctx, request)
	if err != nil {
		return nil, err
	}
	// An earlier cluster version cannot store the refusal, so it accepts the query and aborts its round.
	if s.ledger.GetState().ClusterVersion < statemachine.QuotaClusterVersion {
		refusal = ""
	}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(),
		Kind: &fedfencev1.Command_RequestQuery{RequestQuery: &fedfencev1.RequestQuery{StudyId: request.GetStudyId(), Query: request.GetQuery(), Refusal: refusal}},
	})
	return &fedfencev1.RequestQueryResponse{Position: record.GetPosition()}, err
}

// checkResultSize returns a refusal if the query's round would be aborted after devices have answered.
// It leaves every rejection to the ledger, because the head model can change between the attempts of a request.
func (s studyService) checkResultSize(ctx context.Context, request *fedfencev1.RequestQueryRequest) (refusal string, _ error) {
	study, err := s.readAuthorizedStudy(ctx, request.GetStudyId())
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied || tensor.ValidateQuery(request.GetQuery()) != nil {
		return "", nil //nolint:nilerr // The ledger rejects the command.
	} else if err != nil {
		return "", err
	}
	model, _, err := s.readModel(ctx, study.GetId(), study.GetHeadVersion())
	if errors.Is(err, modelstore.ErrMissing) {
		return fmt.Sprintf("no replica has the model of version %d, which is the head of study %d", study.GetHeadVersion(), study.GetId()), nil
	} else if err != nil {
		return "", err
	}
	if err := tensor.CheckResultSize(model, request.GetQuery(), study.GetTerms().GetPrivacy().GetCharge()); err != nil {
		refusal = fmt.Sprintf("with the query's result, the %v: request fewer columns, bins or metrics", err)
	}
	return refusal, nil
}
