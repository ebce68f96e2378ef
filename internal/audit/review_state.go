package audit

import (
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// reviewState holds a study's terms, and what its reviewers decided.
type reviewState struct {
	// terms are in effect. They are nil before the first approval.
	terms, pendingTerms *termsVersion
	// consentPosition is that of the last approval that needed new signatures, or 0 if there was none.
	consentPosition uint64
	// suspendPosition is 0 unless the study is suspended.
	suspendPosition uint64
}

type termsVersion struct {
	*protocol.Terms
	version uint32
	hash    protocol.Hash
}

// setScopeTerms applies terms of cluster version 1, which need no review and have no document of their own.
func (r *reviewState) setScopeTerms(message *fedfencev1.Terms, version uint32, title string, minContributorCount uint32) error {
	terms := protocol.NewScopeTerms(consent.ConvertScopeFromProto(message.GetScope()), title, message.GetDescription(), minContributorCount)
	document, err := terms.Marshal()
	r.terms = &termsVersion{terms, version, protocol.ComputeTermsHash(document)}
	return err
}

// submitTerms trusts only the document, which patients sign, and none of the fields that the ledger derives from it.
func (r *reviewState) submitTerms(document []byte, version uint32) error {
	terms, err := protocol.ParseTerms(document)
	r.pendingTerms = &termsVersion{terms, version, protocol.ComputeTermsHash(document)}
	return err
}

func (r *reviewState) amendTerms(message *fedfencev1.Terms, formatVersion uint32) error {
	if r.terms != nil {
		if err := compareField("terms.version", message.GetVersion(), r.terms.version+1); err != nil {
			return err
		}
	}
	if formatVersion < reviewFormatVersion {
		return r.setScopeTerms(message, message.GetVersion(), r.terms.Texts[0].Title, r.terms.MinContributorCount)
	}
	return r.submitTerms(message.GetDocument(), message.GetVersion())
}

func (r *reviewState) applyReview(review *fedfencev1.Review, position uint64) error {
	switch review.GetDecision() {
	case fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND:
		r.suspendPosition = position
		return nil
	case fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE:
		r.suspendPosition = 0
		return nil
	}
	pending := r.pendingTerms
	if pending == nil || string(review.GetTermsHash()) != string(pending.hash[:]) {
		return fmt.Errorf("review names the terms %x, which are not pending", review.GetTermsHash())
	}
	if r.pendingTerms = nil; review.GetDecision() == fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE {
		if r.terms == nil || !protocol.KeepsConsent(r.terms.Terms, pending.Terms, review.GetEditorial()) {
			r.consentPosition = position
		}
		r.terms = pending
	}
	return nil
}

// checkApproval returns an error unless the study may take grants and open rounds.
func (r *reviewState) checkApproval() error {
	if r.terms == nil {
		return errors.New("no reviewer has approved the study")
	}
	if r.suspendPosition != 0 {
		return fmt.Errorf("study was suspended at position %d", r.suspendPosition)
	}
	return nil
}

func (r *reviewState) checkGrant(grant *protocol.Grant) error {
	if err := r.checkApproval(); err != nil {
		return err
	}
	switch isScopeOnly := grant.TermsHash == (protocol.Hash{}); {
	case isScopeOnly && r.consentPosition != 0:
		return fmt.Errorf("grant signs no terms, but those approved at position %d require a signature", r.consentPosition)
	case !isScopeOnly && grant.TermsHash != r.terms.hash:
		return fmt.Errorf("grant signs the terms %x, but the current ones, version %d, have the hash %x", grant.TermsHash, r.terms.version, r.terms.hash)
	}
	return nil
}
