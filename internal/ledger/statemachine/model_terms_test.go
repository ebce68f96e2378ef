package statemachine

import (
	"bytes"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// This file is the part of naiveLog that specifies terms, review and budgets. It
// compares the derived fields of messages, and calls no rule of the product.

func (o operation) getSubmittedTerms() *fedfencev1.Terms {
	if create := o.command.GetCreateStudy(); create != nil {
		return create.GetTerms()
	}
	return o.command.GetAmendTerms().GetTerms()
}

func (o operation) hasDecision(decisions ...fedfencev1.ReviewDecision) bool {
	return slices.Contains(decisions, o.command.GetReview().GetDecision())
}

// getTerms returns the terms in effect, or nil before the first approval.
func (log naiveLog) getTerms(study uint32) *fedfencev1.Terms {
	for i, o := range slices.Backward(log) {
		switch terms := o.getSubmittedTerms(); {
		case o.study != study:
		case o.hasDecision(decisionApprove):
			return log[:i].getPendingTerms(study)
		case terms != nil && terms.GetDocument() == nil:
			return terms
		}
	}
	return nil
}

func (log naiveLog) getPendingTerms(study uint32) *fedfencev1.Terms {
	position := log.findLastPosition(func(o operation) bool {
		return o.study == study && (o.getSubmittedTerms().GetDocument() != nil || o.hasDecision(decisionApprove, decisionReject))
	})
	if position == 0 {
		return nil
	}
	return log[position-1].getSubmittedTerms()
}

func (log naiveLog) getNextTermsVersion(study uint32) uint32 {
	return max(1, log.getTerms(study).GetVersion()) + 1
}

// getTermsHash returns the hash that the terms in effect have after the upgrade.
func (log naiveLog) getTermsHash(study uint32) protocol.Hash {
	terms := log.getTerms(study)
	if scope := terms.GetScope(); scope != nil && terms.GetDocument() == nil {
		terms = encodeTerms(1, protocol.NewScopeTerms(protocol.Scope{Purpose: scope.Purpose, Fields: scope.Fields, Compensation: scope.Compensation, Currency: scope.Currency}, "", "", 1))
	}
	return protocol.ComputeTermsHash(terms.GetDocument())
}

func (log naiveLog) isSuspended(study uint32) bool {
	position := log.findLastPosition(func(o operation) bool { return o.study == study && o.hasDecision(decisionSuspend, decisionReinstate) })
	return position > 0 && log[position-1].hasDecision(decisionSuspend)
}

func (log naiveLog) isRunning(study uint32) bool {
	return log.getTerms(study) != nil && !log.isSuspended(study)
}

func permitsScope(signed, asked *fedfencev1.Scope) bool {
	return signed.Purpose == asked.Purpose && signed.Currency == asked.Currency && signed.Compensation <= asked.Compensation &&
		!slices.ContainsFunc(asked.Fields, func(field string) bool { return !slices.Contains(signed.Fields, field) })
}

func narrowsTerms(previous, next *fedfencev1.Terms) bool {
	return previous != nil && permitsScope(previous.Scope, next.Scope) &&
		next.GetPrivacy().GetBudget() <= previous.GetPrivacy().GetBudget() && next.GetPrivacy().GetCharge() <= previous.GetPrivacy().GetCharge()
}

// endsWithSignatureRequest reports whether the last operation is an approval that needs new signatures for the study.
func (log naiveLog) endsWithSignatureRequest(study uint32) bool {
	last := log[len(log)-1]
	if last.study != study || !last.hasDecision(decisionApprove) {
		return false
	}
	previous, next := log[:len(log)-1].getTerms(study), log.getTerms(study)
	return !narrowsTerms(previous, next) || previous.Description != next.Description && !last.command.GetReview().GetEditorial()
}

// findSignatureRequest returns the position of the first such approval after position, or 0.
func (log naiveLog) findSignatureRequest(study uint32, position int) int {
	for position++; position <= len(log); position++ {
		if log[:position].endsWithSignatureRequest(study) {
			return position
		}
	}
	return 0
}

func (log naiveLog) getSpent(patient int, study uint32) (spent uint64) {
	grants := log.listGrants(study)
	for _, o := range log {
		for index, position := range grants {
			if o.study == study && o.manifest != nil && log[position-1].patient == patient && o.manifest.ContainsInt(index) {
				spent += o.command.GetPublish().GetCharge()
			}
		}
	}
	return spent
}

func (log naiveLog) isExhausted(patient int, study uint32, terms *fedfencev1.Terms) bool {
	return terms.GetPrivacy() != nil && log.getSpent(patient, study)+terms.Privacy.Charge > terms.Privacy.Budget
}

// IsRetired reports whether the grant at GrantPosition has at some time had no budget
// left, or has been passed by terms that would cover it although the previous ones did not.
// Approvals after openPosition, unless that is 0, do not count against its budget.
func (log naiveLog) isRetired(grantPosition, openPosition int) bool {
	o := log[grantPosition-1]
	for position := grantPosition; position <= len(log) && !log[:position].endsWithSignatureRequest(o.study); position++ {
		if last := log[position-1]; last.study != o.study || position > grantPosition && last.manifest == nil && !last.hasDecision(decisionApprove) {
			continue
		}
		terms := log[:position].getTerms(o.study)
		isExhausted := log[:position].isExhausted(o.patient, o.study, terms)
		// An approval does not lower the budget of the round that is still open.
		isDeferred := grantPosition < openPosition && openPosition < position
		if isExhausted && !isDeferred || o.permitsTerms(terms) && !o.permitsTerms(log[:position-1].getTerms(o.study)) {
			return true
		}
	}
	return false
}

func (log naiveLog) decideGrant(grant *protocol.Grant) fedfencev1.RejectionReason {
	switch {
	case !log.isRunning(grant.Study):
		return reasonStudyNotActive
	case grant.HasTermsHash() && grant.TermsHash != log.getTermsHash(grant.Study), !grant.HasTermsHash() && log.findSignatureRequest(grant.Study, 0) != 0:
		return reasonTermsChanged
	case grant.PreviousPosition != log.getPreviousPosition(int(grant.Patient[0]), grant.Study):
		return reasonGrantConflict
	}
	return 0
}

func (log naiveLog) decideReview(review *fedfencev1.Review) fedfencev1.RejectionReason {
	terms, pending := log.getTerms(review.StudyId), log.getPendingTerms(review.StudyId)
	switch {
	case review.Decision == decisionSuspend && terms == nil, review.Decision == decisionReinstate && !log.isSuspended(review.StudyId):
		return reasonStudyNotActive
	case review.TermsHash != nil && !bytes.Equal(review.TermsHash, pending.GetHash()):
		return reasonTermsChanged
	case review.Editorial && !narrowsTerms(terms, pending):
		return reasonInvalidArgument
	}
	return 0
}

// getCoverage describes the active mandate at GrantPosition.
func (log naiveLog) getCoverage(grantPosition int) fedfencev1.Coverage {
	o := log[grantPosition-1]
	switch terms := log.getTerms(o.study); {
	case log.isExhausted(o.patient, o.study, terms):
		return fedfencev1.Coverage_COVERAGE_BUDGET_EXHAUSTED
	case !o.permitsTerms(terms) || log.isRetired(grantPosition, 0) || log.findSignatureRequest(o.study, grantPosition) != 0:
		return fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED
	}
	return fedfencev1.Coverage_COVERAGE_COVERING
}
