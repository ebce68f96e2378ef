package server

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// buildCreation returns the command for a request, without model holders, and the file of version 0.
func buildCreation(request *fedfencev1.CreateStudyRequest) (*fedfencev1.CreateStudy, []byte, error) {
	initial, err := tensor.PrepareStudy(request.GetInitialModel(), request.GetConfig())
	if err != nil {
		return nil, nil, fmt.Errorf("initial_model: %w", err)
	}
	var terms *protocol.Terms
	if len(request.GetTerms().GetDocument()) == 0 {
		terms, err = buildDefaultTerms(request, initial.ParameterCount)
	} else {
		terms, err = parseRequestedTerms(request.GetTerms())
	}
	if err != nil {
		return nil, nil, err
	}
	initial.Config.MinContributorCount = cmp.Or(initial.Config.GetMinContributorCount(), terms.MinContributorCount)
	hash := sha256.Sum256(initial.File)
	create := &fedfencev1.CreateStudy{
		Name: request.GetName(), Title: cmp.Or(request.GetTitle(), terms.Texts[0].Title), Config: initial.Config,
		Paused: request.GetPaused(), ParameterCount: uint32(initial.ParameterCount), ModelHash: hash[:], InitialQuery: request.GetInitialQuery(),
	}
	create.Terms, err = consent.EncodeTerms(cmp.Or(request.GetTerms().GetVersion(), 1), terms)
	return create, initial.File, err
}

// buildDefaultTerms returns private terms for a request without a document. Only a document can ask for no noise.
func buildDefaultTerms(request *fedfencev1.CreateStudyRequest, parameterCount int) (*protocol.Terms, error) {
	requested, config := request.GetTerms(), request.GetConfig()
	terms := protocol.NewScopeTerms(consent.ConvertScopeFromProto(requested.GetScope()), request.GetTitle(), requested.GetDescription(),
		cmp.Or(requested.GetMinContributorCount(), config.GetMinContributorCount()))
	for i, field := range terms.Fields {
		terms.Fields[i].Columns = []string{field.Name}
	}
	terms.Privacy = cmp.Or(consent.GetPrivacy(requested), protocol.Privacy{Budget: protocol.DefaultPrivacyBudget, Charge: protocol.DefaultPrivacyCharge})
	if err := terms.Validate(); err != nil {
		return nil, err
	}
	plan := privacy.Plan{Budget: terms.Privacy.Budget, Charge: terms.Privacy.Charge, ParameterCount: parameterCount, CohortSize: config.GetCohortSize()}
	if err := privacy.CheckUtility(plan); err != nil {
		return nil, fmt.Errorf("a study without terms.document is private, and its %w", err)
	}
	return terms, nil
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
