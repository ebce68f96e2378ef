package audit

import (
	"cmp"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ReviewState holds a study's terms, and what its reviewers decided. It is exported only for encoding/gob.
type ReviewState struct {
	// Terms are in effect. They are nil before the first approval.
	Terms, PendingTerms *termsVersion
	// ConsentPosition is that of the last approval that needed new signatures, or 0 if there was none.
	ConsentPosition uint64
	// SuspendPosition is 0 unless the study is suspended.
	SuspendPosition uint64
}

type termsVersion struct {
	*protocol.Terms
	Version uint32
	Hash    protocol.Hash
}

// setScopeTerms applies terms of cluster version 1, which need no review and have no document of their own.
func (r *ReviewState) setScopeTerms(message *fedfencev1.Terms, version uint32, title string, minContributorCount uint32) error {
	terms := protocol.NewScopeTerms(consent.ConvertScopeFromProto(message.GetScope()), title, message.GetDescription(), minContributorCount)
	document, err := terms.Marshal()
	r.Terms = &termsVersion{terms, version, protocol.ComputeTermsHash(document)}
	return err
}

// submitTerms trusts only the document, which patients sign, and none of the fields that the ledger derives from it.
func (r *ReviewState) submitTerms(document []byte, version uint32) error {
	terms, err := protocol.ParseTerms(document)
	r.PendingTerms = &termsVersion{terms, version, protocol.ComputeTermsHash(document)}
	return err
}

func (r *ReviewState) amendTerms(message *fedfencev1.Terms, formatVersion uint32) error {
	if message == nil {
		r.PendingTerms = nil
		return nil
	}
	if r.Terms != nil {
		if err := compareField("terms.version", message.GetVersion(), r.Terms.Version+1); err != nil {
			return err
		}
	}
	if formatVersion < reviewFormatVersion {
		return r.setScopeTerms(message, message.GetVersion(), r.Terms.Texts[0].Title, r.Terms.MinContributorCount)
	}
	return r.submitTerms(message.GetDocument(), message.GetVersion())
}

func (study *studyState) applyReview(review *fedfencev1.Review, position uint64) error {
	switch review.GetDecision() {
	case fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND:
		study.SuspendPosition, study.Round = position, nil
		return nil
	case fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE:
		study.SuspendPosition = 0
		return nil
	}
	previous, pending := study.Terms, study.PendingTerms
	isConfigOnly := pending == nil && study.PendingConfig != nil && len(review.GetTermsHash()) == 0
	if !isConfigOnly && (pending == nil || string(review.GetTermsHash()) != string(pending.Hash[:])) {
		return fmt.Errorf("review names the terms %x, which are not pending", review.GetTermsHash())
	}
	if study.PendingTerms = nil; review.GetDecision() == fedfencev1.ReviewDecision_REVIEW_DECISION_REJECT {
		study.PendingConfig = nil
		return nil
	}
	if pending != nil && (previous == nil || !protocol.KeepsConsent(previous.Terms, pending.Terms, review.GetEditorial())) {
		study.ConsentPosition = position
	}
	study.Terms = cmp.Or(pending, previous)
	return study.approveConfig(review.GetConfig(), previous == nil || previous.Currency != study.Terms.Currency)
}

// checkApproval returns an error unless the study may take grants and open rounds.
func (r *ReviewState) checkApproval() error {
	if r.Terms == nil {
		return errors.New("no reviewer has approved the study")
	}
	if r.SuspendPosition != 0 {
		return fmt.Errorf("study was suspended at position %d", r.SuspendPosition)
	}
	return nil
}

func (r *ReviewState) checkGrant(grant *protocol.Grant) error {
	if err := r.checkApproval(); err != nil {
		return err
	}
	switch isScopeOnly := grant.TermsHash == (protocol.Hash{}); {
	case isScopeOnly && r.ConsentPosition != 0:
		return fmt.Errorf("grant signs no terms, but those approved at position %d require a signature", r.ConsentPosition)
	case !isScopeOnly && grant.TermsHash != r.Terms.Hash:
		return fmt.Errorf("grant signs the terms %x, but the current ones, version %d, have the hash %x", grant.TermsHash, r.Terms.Version, r.Terms.Hash)
	}
	return nil
}
