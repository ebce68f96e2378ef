package ledgerapi

import (
	"context"
	"crypto/sha256"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
)

// studyService has its writes in this file, and its reads in study_service_reads.go.
type studyService struct{ *server }

func (s studyService) CreateStudy(ctx context.Context, request *fedfencev1.CreateStudyRequest) (*fedfencev1.CreateStudyResponse, error) {
	file, parameterCount, err := tensor.PrepareInitialModel(request.GetInitialModel(), request.GetConfig())
	if err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "initial_model: %v", err)
	}
	hash := sha256.Sum256(file)
	create := &fedfencev1.CreateStudy{
		Name: request.GetName(), Title: request.GetTitle(), Terms: request.GetTerms(), Config: request.GetConfig(),
		Paused: request.GetPaused(), ParameterCount: uint32(parameterCount), ModelHash: hash[:],
	}
	command := &fedfencev1.Command{
		RequestId: request.GetRequestId(), Actor: getCaller(ctx).Name,
		Kind: &fedfencev1.Command_CreateStudy{CreateStudy: create},
	}
	// Validation and the barrier precede staging, so that a request that cannot commit writes no file.
	if rejection := ledger.ValidateCommand(s.cluster, command); rejection != nil {
		return nil, newRejectionError(rejection)
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	// If the name exists, the ledger returns the record of the original request, or refuses.
	if _, err := s.ledger.GetStudyByName(request.GetName()); err != nil {
		staging := &fedfencev1.StageInitialModelRequest{StudyName: request.GetName(), Model: file}
		if create.ModelHolders, err = s.stageOnMajority(ctx, staging); err != nil {
			return nil, err
		}
	}
	result, err := s.proposeAsCaller(ctx, command)
	if err != nil {
		return nil, err
	}
	if rejection := result.GetRejection(); rejection.GetReason() == fedfencev1.RejectionReason_REJECTION_REASON_MODEL_NOT_DURABLE {
		return nil, newUnavailableError("membership changed while the initial model was staged")
	} else if rejection != nil {
		return nil, newRejectionError(rejection)
	}
	study, err := s.readStudy(ctx, result.GetRecord().GetStudyId())
	if err != nil {
		return nil, err
	}
	return &fedfencev1.CreateStudyResponse{Study: study}, nil
}

func (s studyService) AmendTerms(ctx context.Context, request *fedfencev1.AmendTermsRequest) (*fedfencev1.AmendTermsResponse, error) {
	studyID, terms := request.GetStudyId(), request.GetTerms()
	if !request.GetDryRun() {
		if _, err := s.commitAsCaller(ctx, &fedfencev1.Command{
			RequestId: request.GetRequestId(),
			Kind:      &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{StudyId: studyID, Terms: terms}},
		}); err != nil {
			return nil, err
		}
	}
	study, err := s.readAuthorizedStudy(ctx, studyID)
	if err != nil {
		return nil, err
	}
	if request.GetDryRun() {
		if err := ledger.ValidateTerms(terms); err != nil {
			return nil, rejectRequest(reasonInvalidArgument, "%v", err)
		}
		if expected := study.GetTerms().GetVersion() + 1; terms.GetVersion() != expected {
			return nil, rejectRequest(reasonInvalidArgument, "terms.version is %d, expected %d", terms.GetVersion(), expected)
		}
	}
	previous, err := s.ledger.GetTerms(studyID, terms.GetVersion()-1)
	if err != nil {
		return nil, err
	}
	response := &fedfencev1.AmendTermsResponse{Study: study}
	if err := runInSlot(ctx, s.auditSlots, func() (err error) {
		nowMs, _ := s.replica.GetLedgerTime()
		response.CoveringCount, response.UncoveredCount, err = s.ledger.CountAmendmentImpact(
			studyID, consent.ConvertScopeFromProto(previous.GetScope()), consent.ConvertScopeFromProto(terms.GetScope()), nowMs)
		return err
	}); err != nil {
		return nil, err
	}
	return response, nil
}

func (s studyService) SetStudyState(ctx context.Context, request *fedfencev1.SetStudyStateRequest) (*fedfencev1.SetStudyStateResponse, error) {
	if _, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(),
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
