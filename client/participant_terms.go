package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrNotEligible means that the device has no records for the study.
var ErrNotEligible = errors.New("device has no eligible records for the study")

// mandateTerms is what a Participant knows of the terms of a mandate.
type mandateTerms struct {
	isAdopted bool
	// signed is nil for a grant of format 1. current is signed, or else the terms of the latest assignment.
	signed, current *protocol.Terms
	currentHash     protocol.Hash
	removal         columnRemoval
}

// adoptTerms parses the signed terms and evaluates eligibility.
func (p *Participant[F]) adoptTerms(mandate Mandate) (terms mandateTerms, err error) {
	var signed *protocol.Terms
	if mandate.Grant.HasTermsHash() {
		if signed, err = protocol.ParseTerms(mandate.Terms); err != nil {
			return terms, MarkAppTooOld(fmt.Errorf("read the signed terms: %w", err))
		}
		if err := p.Patient.checkSampleStore(signed); err != nil {
			return terms, err
		}
		if err := p.checkEligibility(mandate, signed); err != nil {
			return terms, err
		}
		if err := checkRowSelection[F](signed.Criteria); err != nil && p.RecordFilter == nil {
			return terms, err
		}
	}
	return mandateTerms{isAdopted: true, signed: signed, current: signed, currentHash: mandate.Grant.TermsHash}, nil
}

func (p *Participant[F]) checkEligibility(mandate Mandate, signed *protocol.Terms) error {
	if p.IsEligible == nil && p.IsStudyEligible == nil {
		if len(signed.Criteria) > 0 {
			return MarkAppTooOld(errors.New("terms have eligibility criteria, so the participant needs IsEligible"))
		}
		return nil
	}
	isEligible, err := p.decideEligibility(mandate, signed)
	if err == nil && !isEligible {
		return ErrNotEligible
	}
	return err
}

// Spending.EvaluatedGrant is the result of formatGrant, with or without codesSuffix.
const codesSuffix = "/codes"

func formatGrant(mandate Mandate) string {
	return fmt.Sprintf("%s/%d", mandate.Grant.Cluster, mandate.Position)
}

// isIneligible reports whether the device has stored that decision for the mandate's grant. A device without any record stores none.
func (p *Patient) isIneligible(mandate Mandate) bool {
	stored, _ := p.getSpending(mandate.Grant.Study)
	return !stored.IsEligible && strings.TrimSuffix(stored.EvaluatedGrant, codesSuffix) == formatGrant(mandate)
}

// decideEligibility stores its result. Otherwise the round in which a device joins or leaves
// would reveal when its records changed. A device may still wait for its first record.
func (p *Participant[F]) decideEligibility(mandate Mandate, signed *protocol.Terms) (isEligible bool, err error) {
	study, grant := mandate.Grant.Study, formatGrant(mandate)
	// A device of 1f132b5 has stored that no record has a quoted code, so that decision does not count.
	if slices.ContainsFunc(signed.Criteria, func(c protocol.Criterion) bool { return c.GetComparedValue() != c.Value }) {
		grant += codesSuffix
	}
	if stored, err := p.Patient.getSpending(study); err != nil || stored.EvaluatedGrant == grant {
		return stored.IsEligible, err
	}
	if p.IsStudyEligible != nil {
		isEligible, err = p.IsStudyEligible(study, signed)
	} else {
		isEligible, err = p.IsEligible(signed)
	}
	if err != nil || !isEligible && len(signed.Criteria) == 0 {
		return false, err
	}
	if !isEligible {
		if areEmpty, err := p.probeFields(p.listReadableFields(mandate, mandateTerms{current: signed}), signed.Criteria); err != nil || areEmpty {
			return false, err
		}
	}
	defer p.Patient.pruneSamples()
	return isEligible, p.Patient.updateSpending(study, func(s *Spending) { s.EvaluatedGrant, s.IsEligible = grant, isEligible })
}

// checkAssignment returns the round's terms, if they are the signed ones or narrower.
func (m *mandateTerms) checkAssignment(grant *protocol.Grant, selection *Selection) (*protocol.Terms, error) {
	if !consent.PermitsTerms(grant.Scope, selection.Scope) {
		return nil, ErrNotPermitted
	}
	if hash := selection.TermsHash; hash != (protocol.Hash{}) && hash != m.currentHash {
		if protocol.ComputeTermsHash(selection.Terms) != hash {
			return nil, fmt.Errorf("%w: the assignment's terms do not match their hash", ErrNotPermitted)
		}
		terms, err := protocol.ParseTerms(selection.Terms)
		if err == nil && m.signed != nil {
			err = protocol.CheckNarrowing(m.signed, terms)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotPermitted, err)
		}
		m.current, m.currentHash = terms, hash
	}
	terms := m.current
	if terms == nil {
		terms = protocol.NewScopeTerms(selection.Scope, "", "", 0)
	}
	if selection.Charge != terms.Privacy.Charge || !consent.PermitsTerms(terms.GetScope(), selection.Scope) {
		return nil, fmt.Errorf("%w: the assignment's scope or its charge of %d differs from its terms", ErrNotPermitted, selection.Charge)
	}
	return terms, nil
}
