package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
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
	// fieldColumns has the columns of this and all earlier mandates for the study, unless the Participant has ReadColumns.
	fieldColumns
}

// adoptTerms parses the signed terms and evaluates eligibility. columns are those of earlier mandates.
func (p *Participant[F]) adoptTerms(mandate Mandate, columns fieldColumns) (mandateTerms, error) {
	var signed *protocol.Terms
	if mandate.Grant.HasTermsHash() {
		var err error
		if signed, err = protocol.ParseTerms(mandate.Terms); err != nil {
			return mandateTerms{fieldColumns: columns}, fmt.Errorf("read the signed terms: %w", err)
		}
		if p.ReadColumns == nil {
			columns, err = p.Patient.recordSignedColumns(mandate.Grant.Study, signed, columns, jsonfile.LockTimeout)
		}
		if err == nil {
			err = p.checkEligibility(mandate, signed)
		}
		if err != nil {
			return mandateTerms{fieldColumns: columns}, err
		}
	}
	return mandateTerms{isAdopted: true, signed: signed, current: signed, currentHash: mandate.Grant.TermsHash, fieldColumns: columns}, nil
}

func (p *Participant[F]) checkEligibility(mandate Mandate, signed *protocol.Terms) error {
	if p.IsEligible == nil && p.IsStudyEligible == nil {
		if len(signed.Criteria) > 0 {
			return errors.New("terms have eligibility criteria, so the participant needs IsEligible")
		}
		return nil
	}
	isEligible, err := p.decideEligibility(mandate, signed)
	if err == nil && !isEligible {
		return ErrNotEligible
	}
	return err
}

// decideEligibility stores its result. Otherwise the round in which a device joins or leaves
// would reveal when its records changed. Without criteria, a device may still wait for its first record.
func (p *Participant[F]) decideEligibility(mandate Mandate, signed *protocol.Terms) (isEligible bool, err error) {
	study, grant := mandate.Grant.Study, fmt.Sprintf("%s/%d", mandate.Grant.Cluster, mandate.Position)
	// A device of 1f132b5 has stored that no record has a quoted code, so that decision does not count.
	if slices.ContainsFunc(signed.Criteria, func(c protocol.Criterion) bool { return c.GetComparedValue() != c.Value }) {
		grant += "/codes"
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
