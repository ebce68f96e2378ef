package ledgerapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// studyService has its writes in this file, and its reads in study_service_reads.go.
type studyService struct{ *server }

func (s studyService) CreateStudy(ctx context.Context, request *fedfencev1.CreateStudyRequest) (*fedfencev1.CreateStudyResponse, error) {
	file, parameterCount, err := tensor.PrepareInitialModel(request.GetInitialModel(), request.GetConfig())
	if initial, prepareErr := tensor.PrepareStudy(request.GetInitialModel(), request.GetConfig()); len(request.GetTerms().GetDocument()) > 0 {
		if err = prepareErr; err == nil {
			file, parameterCount, request.Config = initial.File, int(initial.ParameterCount), initial.Config
		}
	}
	if err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "initial_model: %v", err)
	}
	hash := sha256.Sum256(file)
	create := &fedfencev1.CreateStudy{
		Name: request.GetName(), Title: request.GetTitle(), Terms: request.GetTerms(), Config: request.GetConfig(),
		Paused: request.GetPaused(), ParameterCount: uint32(parameterCount), ModelHash: hash[:],
	}
	if err := completeCreation(create); err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "%v", err)
	}
	command := &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_CreateStudy{CreateStudy: create}}
	s.setCaller(ctx, command)
	// Validation and the barrier precede staging, so that a request that cannot commit writes no file.
	if rejection := cmp.Or(ledger.ValidateCommand(s.cluster, command), s.ledger.CheckProposal(command)); rejection != nil {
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

// completeCreation replaces the requested terms with complete ones, and sets the fields that repeat them.
func completeCreation(create *fedfencev1.CreateStudy) error {
	if len(create.GetTerms().GetDocument()) == 0 {
		return nil
	}
	terms, err := parseRequestedTerms(create.GetTerms())
	if err != nil {
		return err
	}
	create.Title, create.Config = cmp.Or(create.GetTitle(), terms.Texts[0].Title), cmp.Or(create.GetConfig(), new(fedfencev1.RoundConfig))
	create.Config.MinContributorCount = cmp.Or(create.GetConfig().GetMinContributorCount(), terms.MinContributorCount)
	create.Terms, err = consent.EncodeTerms(cmp.Or(create.GetTerms().GetVersion(), 1), terms)
	return err
}

// parseRequestedTerms refuses a derived field that differs from the document, because it would have no effect.
func parseRequestedTerms(requested *fedfencev1.Terms) (*protocol.Terms, error) {
	if len(requested.GetDocument()) == 0 {
		return nil, errors.New("terms.document is empty, expected the canonical encoding of the terms")
	}
	terms, err := protocol.ParseTerms(requested.GetDocument())
	if err != nil {
		return nil, err
	}
	scope, description, count := requested.GetScope(), requested.GetDescription(), requested.GetMinContributorCount()
	switch {
	case scope != nil && !proto.Equal(scope, consent.ConvertScopeToProto(terms.GetScope())),
		description != "" && description != terms.Texts[0].Description,
		count != 0 && count != terms.MinContributorCount,
		requested.GetPrivacy() != nil && consent.GetPrivacy(requested) != terms.Privacy:
		return nil, errors.New("scope, description, privacy or min_contributor_count of terms differs from terms.document: change the document")
	}
	return terms, nil
}

func (s studyService) AmendTerms(ctx context.Context, request *fedfencev1.AmendTermsRequest) (response *fedfencev1.AmendTermsResponse, err error) {
	amend := &fedfencev1.AmendTerms{StudyId: request.GetStudyId()}
	terms, err := parseRequestedTerms(request.GetTerms())
	if err == nil {
		amend.Terms, err = consent.EncodeTerms(request.GetTerms().GetVersion(), terms)
	}
	if len(request.GetTerms().GetDocument()) == 0 {
		amend.Terms, err = request.GetTerms(), nil
	}
	if err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "%v", err)
	}
	command := &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_AmendTerms{AmendTerms: amend}}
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
	if err := runInSlot(ctx, s.auditSlots, func() (err error) {
		nowMs, _ := s.replica.GetLedgerTime()
		response, err = s.ledger.CountAmendmentImpact(study.GetId(), amend.GetTerms(), nowMs)
		return err
	}); err != nil {
		return nil, err
	}
	response.Study = study
	return response, nil
}

// checkAsCaller returns the error that commitAsCaller would, and changes nothing.
func (s *server) checkAsCaller(ctx context.Context, command *fedfencev1.Command) error {
	command.RequestId = new(protocol.ID)[:]
	s.setCaller(ctx, command)
	if rejection := s.ledger.CheckCommand(command); rejection != nil {
		return newRejectionError(rejection)
	}
	return nil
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
