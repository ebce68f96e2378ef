package statemachine

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Short names of generated constants.
const (
	reviewUnspecified = fedfencev1.ReviewState_REVIEW_STATE_UNSPECIFIED
	reviewPending     = fedfencev1.ReviewState_REVIEW_STATE_PENDING
	reviewApproved    = fedfencev1.ReviewState_REVIEW_STATE_APPROVED
	reviewRejected    = fedfencev1.ReviewState_REVIEW_STATE_REJECTED
	reviewSuspended   = fedfencev1.ReviewState_REVIEW_STATE_SUSPENDED

	decisionApprove   = fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE
	decisionReject    = fedfencev1.ReviewDecision_REVIEW_DECISION_REJECT
	decisionSuspend   = fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND
	decisionReinstate = fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE
)

const maxCommentBytes = 1024

func validateReview(review *fedfencev1.Review) error {
	hashSize := 0
	switch decision := review.GetDecision(); decision {
	case decisionApprove, decisionReject:
		if review.Config == nil || len(review.TermsHash) > 0 {
			hashSize = len(protocol.Hash{})
		}
	case decisionSuspend, decisionReinstate:
	default:
		return fmt.Errorf("decision is %v, expected approve, reject, suspend or reinstate", decision)
	}
	switch {
	case len(review.TermsHash) != hashSize:
		return fmt.Errorf("terms_hash has %d bytes, expected %d for %v", len(review.TermsHash), hashSize, review.Decision)
	case review.Editorial && review.Decision != decisionApprove:
		return fmt.Errorf("editorial is set for %v, but only an approval has it", review.Decision)
	}
	return protocol.ValidateText("comment", review.Comment, 0, maxCommentBytes)
}

func (r rules) checkReview(review *fedfencev1.Review) *fedfencev1.Rejection {
	switch study := r.getStudy(review.StudyId); {
	case study == nil:
		return r.checkStudyExists(review.StudyId)
	case review.Decision == decisionSuspend && !consent.IsPublic(study):
		return rejectInactiveStudy(study, consent.ErrStudyNotApproved)
	case review.Decision == decisionReinstate && study.ReviewState != reviewSuspended:
		return newRejection(reasonStudyNotActive, "study %d is not suspended", study.Id)
	case review.Decision == decisionApprove:
		return cmp.Or(r.checkStudyNotClosed(study.Id), checkReviewedTerms(review, study))
	case review.Decision == decisionReject:
		return checkReviewedTerms(review, study)
	}
	return nil
}

func checkReviewedTerms(review *fedfencev1.Review, study *fedfencev1.Study) *fedfencev1.Rejection {
	switch pending := study.PendingTerms; {
	case pending == nil && len(review.TermsHash) > 0:
		return newRejection(reasonTermsChanged, "study %d has no terms that await review", study.Id)
	case !bytes.Equal(review.TermsHash, pending.GetHash()):
		return newRejection(reasonTermsChanged, "terms_hash is %x, but the pending terms of study %d have %x: read them again", review.TermsHash, study.Id, pending.Hash)
	case !proto.Equal(review.Config, study.PendingConfig):
		return newRejection(reasonTermsChanged, "config differs from the pending_config of study %d: read it again", study.Id)
	case review.Editorial && pending == nil:
		return newRejection(reasonInvalidArgument, "editorial is set, but the amendment of study %d changes no terms", study.Id)
	case review.Editorial && !consent.IsPublic(study):
		return newRejection(reasonInvalidArgument, "editorial is set, but study %d has no earlier approved terms", study.Id)
	case review.Editorial:
		if err := protocol.CheckNarrowing(parseStoredTerms(study.Terms), parseStoredTerms(pending)); err != nil {
			return newRejection(reasonInvalidArgument, "editorial is set, but %v", err)
		}
	}
	return nil
}

func (t *transaction) reviewStudy(study *fedfencev1.Study, review *fedfencev1.Review, record *fedfencev1.Record) {
	study.LastReview = review
	switch review.Decision {
	case decisionApprove:
		if study.PendingTerms != nil {
			t.approveTerms(study, review.Editorial, record)
		}
		if approved := consent.GetApprovedConfig(study); t.ClusterVersion >= QuotaClusterVersion && consent.KeepsClipNorm(approved, study.PendingConfig) {
			study.PendingConfig.ClipNorm = approved.ClipNorm
		}
		study.NextConfig, study.PendingConfig = cmp.Or(study.PendingConfig, study.NextConfig), nil
		activateConfig(study)
	case decisionReject:
		if study.PendingTerms, study.PendingConfig = nil, nil; study.ReviewState == reviewPending {
			study.ReviewState = reviewRejected
		}
	case decisionSuspend:
		if study.ReviewState = reviewSuspended; study.LastRound.GetState() == roundOpen {
			t.abortRound(study, consent.ErrStudySuspended.Error(), nil)
		}
	default:
		if study.ReviewState = reviewApproved; study.Terms.ApprovalPosition == 0 {
			study.ReviewState = reviewUnspecified
		}
	}
}

func (t *transaction) approveTerms(study *fedfencev1.Study, isEditorial bool, record *fedfencev1.Record) {
	next, terms := schema.CopyShallow(study.PendingTerms), parseStoredTerms(study.PendingTerms)
	next.ConsentPosition, next.ApprovalPosition, next.ApprovalTimeMs, next.Editorial = t.Position, t.Position, t.TimeMs, isEditorial
	if consent.IsPublic(study) && protocol.KeepsConsent(parseStoredTerms(study.Terms), terms, isEditorial) {
		next.ConsentPosition = study.Terms.ConsentPosition
		retired, deferred := t.findRetiredByNarrowing(study, next)
		t.retireMandates(study.Id, retired, record)
		t.deferRetirements(study.Id, deferred)
	}
	if study.ReviewState != reviewSuspended {
		study.ReviewState = reviewApproved
	}
	study.Title, study.PendingTerms = terms.Texts[0].Title, nil
	t.setTerms(study, next)
}

// findRetiredByNarrowing returns the mandates that would cover the narrower terms
// next, but have no budget left under them, or did not cover the current terms.
// Those patients were told that they contribute nothing until they sign again.
// The mandates in deferred still cover the open round.
func (r rules) findRetiredByNarrowing(study *fedfencev1.Study, next *fedfencev1.Terms) (retired, deferred *roaring.Bitmap) {
	mandates, covering := r.getMandates(study.Id), r.findCoveringMandates(study.Id, next)
	retired = mandates.active.FindUncovered(covering, consent.NewFutureRound(study.Terms), r.TimeMs)
	exhausted := mandates.findExhausted(covering, consent.GetPrivacy(next))
	if r.ClusterVersion >= QuotaClusterVersion {
		// A lower charge must not revive a mandate that awaits its retirement.
		revived := roaring.AndNot(mandates.findExhausted(covering, consent.GetPrivacy(study.Terms)), exhausted)
		if study.LastRound.GetState() == roundOpen {
			return retired, revived // That round keeps its own budget, and openRound retires the exhausted mandates.
		}
		retired.Or(revived)
	}
	return roaring.Or(retired, exhausted), roaring.New()
}

// findCoveringMandates returns the mandates that would cover a future round under terms, whatever they have spent.
func (r rules) findCoveringMandates(studyID uint32, terms *fedfencev1.Terms) *roaring.Bitmap {
	mandates, covering := r.getMandates(studyID), roaring.New()
	covering.AddRange(0, uint64(len(mandates.firstIndexes)))
	covering.AndNot(mandates.active.FindUncovered(covering, consent.NewFutureRound(terms), r.TimeMs))
	return covering
}
