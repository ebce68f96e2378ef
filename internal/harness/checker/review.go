package checker

import (
	"bytes"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// studyReview is what a study may ask for at the last replayed position.
type studyReview struct {
	// terms is nil before the first approval, and pendingTerms while nothing awaits review.
	terms, pendingTerms *terms
	// signableHashes are those of the terms since terms.consentPosition. The
	// zero hash, that of grant format 1, is one only while that position is 0.
	signableHashes []protocol.Hash
	isSuspended    bool
}

func (s *studyReview) adoptTerms(next *terms) {
	if next.version = 1; s.terms != nil {
		next.version = s.terms.version + 1
	}
	s.terms, s.pendingTerms, s.signableHashes = next, nil, append(s.signableHashes, next.hash)
}

// submitTerms applies the terms of a CreateStudy or AmendTerms. In a record of format version 1 they need no review.
func (l *ledger) submitTerms(s *study, record *fedfencev1.Record, message *fedfencev1.Terms) {
	if record.GetFormatVersion() <= 1 {
		s.signableHashes = []protocol.Hash{{}}
		s.adoptTerms(newScopeTerms(message, s.title, s.config.GetMinContributorCount()))
		return
	}
	var ok bool
	if s.pendingTerms, ok = parseTerms(message.GetDocument()); !ok {
		l.addViolation(Coverage, "record at position %d has a malformed terms document", l.getLastPosition())
	}
}

func (l *ledger) submitAmendment(s *study, record *fedfencev1.Record, amend *fedfencev1.AmendTerms) {
	if s.pendingTerms, s.pendingConfig = nil, amend.GetConfig(); amend.GetTerms() != nil {
		l.submitTerms(s, record, amend.GetTerms())
	}
}

func (l *ledger) abortOpenRound(s *study) {
	if r := s.getRound(uint64(len(s.rounds))); r != nil && r.endPosition == maxPosition {
		r.endPosition, r.endTimeMs = l.getLastPosition(), l.timeMs
	}
}

func (l *ledger) applyReview(s *study, review *fedfencev1.Review) {
	switch review.GetDecision() {
	case fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE:
		if s.pendingTerms != nil || s.pendingConfig == nil {
			l.approveTerms(s, review)
		}
		if s.pendingConfig != nil {
			s.config, s.pendingConfig = review.GetConfig(), nil
		}
	case fedfencev1.ReviewDecision_REVIEW_DECISION_REJECT:
		s.pendingTerms, s.pendingConfig = nil, nil
	case fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND:
		s.isSuspended = true
		l.abortOpenRound(s)
	case fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE:
		s.isSuspended = false
	}
}

func (l *ledger) approveTerms(s *study, review *fedfencev1.Review) {
	next := s.pendingTerms
	if next == nil || !bytes.Equal(review.GetTermsHash(), next.hash[:]) {
		l.addViolation(Coverage, "approval at position %d names terms that are not pending in study %d", l.getLastPosition(), s.id)
		return
	}
	if s.terms != nil && s.terms.keepsConsent(next, review.GetEditorial()) {
		next.consentPosition = s.terms.consentPosition
	} else {
		next.consentPosition, s.signableHashes = l.getLastPosition(), nil
	}
	s.adoptTerms(next)
}

func (s *studyReview) isSignable(hash protocol.Hash) bool {
	return slices.Contains(s.signableHashes, hash)
}
