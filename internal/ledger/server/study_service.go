package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// studyService has its writes in this file, and its reads in study_service_reads.go.
type studyService struct{ *server }

func (s studyService) CreateStudy(ctx context.Context, request *fedfencev1.CreateStudyRequest) (*fedfencev1.CreateStudyResponse, error) {
	create, file, err := buildCreation(request)
	if err != nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	}
	command := &fedfencev1.Command{RequestId: request.GetRequestId(), Validity: request.GetValidity(), Kind: &fedfencev1.Command_CreateStudy{CreateStudy: create}}
	if err := s.admitValidity(ctx, command); err != nil {
		return nil, err
	}
	s.setCaller(ctx, command)
	// Validation and the barrier precede staging, so that a request that cannot commit writes no file.
	if rejection := statemachine.ValidateCommand(s.cluster, command); rejection != nil {
		return nil, rpcerror.WrapRejection(rejection)
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	if err := s.storeVersionRejection(ctx, command, s.checkCreationVersion(command, file)); err != nil {
		return nil, err
	}
	if rejection := s.checkCreationVersion(command, file); rejection != nil {
		return nil, rpcerror.WrapRejection(rejection)
	}
	// After any other outcome of the check, the ledger returns the record of the original request, or refuses.
	if s.ledger.CheckCommand(command).GetReason() == fedfencev1.RejectionReason_REJECTION_REASON_MODEL_NOT_DURABLE {
		if err := s.admitInitialModel(ctx, len(file)); err != nil {
			return nil, err
		}
		staging := &fedfencev1.StageInitialModelRequest{StudyName: request.GetName(), Model: file}
		if create.ModelHolders, err = s.history.StageOnMajority(ctx, staging); err != nil {
			return nil, err
		}
		s.awaitInitialModelUpload(ctx, create, len(file))
	}
	result, err := s.proposeAsCaller(ctx, command)
	if err != nil {
		return nil, err
	}
	if rejection := result.GetRejection(); rejection.GetReason() == fedfencev1.RejectionReason_REJECTION_REASON_MODEL_NOT_DURABLE {
		return nil, rpcerror.NewUnavailable("membership changed while the initial model was staged")
	} else if rejection != nil {
		return nil, rpcerror.WrapRejection(rejection)
	}
	study, err := s.readStudy(ctx, result.GetRecord().GetStudyId())
	if err != nil {
		return nil, err
	}
	return &fedfencev1.CreateStudyResponse{Study: study}, nil
}

// checkCreationVersion is CheckProposal for a study whose initial model is file.
func (s studyService) checkCreationVersion(command *fedfencev1.Command, file []byte) *fedfencev1.Rejection {
	if version := s.ledger.GetState().ClusterVersion; version < statemachine.QuotaClusterVersion && tensor.HasNarrowConstants(file) {
		return rpcerror.NewRejection(fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION,
			"initial_model has more than 2^24 values, which needs cluster version %d, but the ledger is at %d", statemachine.QuotaClusterVersion, version)
	}
	return s.ledger.CheckProposal(command)
}

func (s studyService) AmendTerms(ctx context.Context, request *fedfencev1.AmendTermsRequest) (response *fedfencev1.AmendTermsResponse, err error) {
	amend, err := buildAmendment(request)
	if err != nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	}
	command := &fedfencev1.Command{RequestId: request.GetRequestId(), Validity: request.GetValidity(), Kind: &fedfencev1.Command_AmendTerms{AmendTerms: amend}}
	if request.GetDryRun() {
		err = s.checkAsCaller(ctx, command)
	} else {
		_, err = s.commitAsCaller(ctx, command)
	}
	if err != nil {
		return nil, err
	}
	study, err := s.readAuthorizedStudy(ctx, amend.GetStudyId())
	if err != nil {
		return nil, err
	}
	nowMs, _ := s.replica.GetLedgerTime()
	if amend.Terms == nil {
		response = &fedfencev1.AmendTermsResponse{CoveringCount: s.ledger.CountMandates(study, nowMs).GetCovering()}
	} else if response, err = s.ledger.CountAmendmentImpact(study.GetId(), amend.GetTerms(), nowMs); err != nil {
		return nil, err
	}
	response.Study = study
	return response, nil
}

func buildAmendment(request *fedfencev1.AmendTermsRequest) (*fedfencev1.AmendTerms, error) {
	amend := &fedfencev1.AmendTerms{StudyId: request.GetStudyId(), Config: request.GetConfig()}
	if request.GetTerms() == nil && amend.Config != nil {
		return amend, nil
	}
	terms, err := parseRequestedTerms(request.GetTerms())
	if err == nil {
		amend.Terms, err = consent.EncodeTerms(request.GetTerms().GetVersion(), terms)
	}
	return amend, err
}

// checkAsCaller returns the error that commitAsCaller would, and changes nothing.
func (s *server) checkAsCaller(ctx context.Context, command *fedfencev1.Command) error {
	command.RequestId = new(protocol.ID)[:]
	s.setCaller(ctx, command)
	if rejection := s.ledger.CheckCommand(command); rejection != nil {
		return rpcerror.WrapRejection(rejection)
	}
	return nil
}

func (s studyService) SetStudyState(ctx context.Context, request *fedfencev1.SetStudyStateRequest) (*fedfencev1.SetStudyStateResponse, error) {
	if _, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(),
		Kind: &fedfencev1.Command_SetStudyState{SetStudyState: &fedfencev1.SetStudyState{
			StudyId: request.GetStudyId(), State: request.GetState(), StartTimeMs: request.GetStartTimeMs(),
		}},
	}); err != nil {
		return nil, err
	}
	study, err := s.readStudy(ctx, request.GetStudyId())
	if err != nil {
		return nil, err
	}
	return &fedfencev1.SetStudyStateResponse{Study: study}, nil
}
