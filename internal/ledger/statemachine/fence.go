package statemachine

import (
	"cmp"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// checkPublish is the consent fence. It runs at the position that the version
// will pin, so no revocation can fall between the check and the publication.
func (r rules) checkPublish(actor string, publish *fedfencev1.Publish, manifest *roaring.Bitmap) *fedfencev1.Rejection {
	if rejection := r.checkRoundEnd(actor, publish); rejection != nil {
		return rejection
	}
	study, count := r.getStudy(publish.StudyId), manifest.GetCardinality()
	charge := consent.GetPrivacy(study.LastRound.Terms).Charge
	switch maxTotalWeight := count * uint64(study.Config.MaxWeight); {
	case publish.ParentVersion != study.HeadVersion:
		return newRejection(reasonWrongParent, "parent_version is %d, but the head of study %d is version %d", publish.ParentVersion, study.Id, study.HeadVersion)
	case count < uint64(study.Config.MinContributorCount):
		return newRejection(reasonTooFewContributors, "manifest has %d contributors, below min_contributor_count %d", count, study.Config.MinContributorCount)
	case publish.TotalWeight < count || publish.TotalWeight > maxTotalWeight:
		return newRejection(reasonInvalidArgument, "total_weight is %d, expected %d to %d", publish.TotalWeight, count, maxTotalWeight)
	case publish.Charge != charge:
		return newRejection(reasonInvalidArgument, "the noise was drawn for charge %d, but the terms of round %d have charge %d", publish.Charge, publish.Round, charge)
	case !consent.CanPay(study, study.LastRound.Terms, count*study.LastRound.Terms.Scope.Compensation):
		return newRejection(reasonInvalidArgument, "the compensation_budget of study %d cannot pay %d contributors", study.Id, count)
	case publish.MaxScaleExponent != study.Config.MaxScaleExponent:
		return newRejection(reasonInvalidArgument, "max_scale_exponent is %d, but study %d has %d", publish.MaxScaleExponent, study.Id, study.Config.MaxScaleExponent)
	}
	if rejection := cmp.Or(checkRoundKind(study, publish), r.checkClock()); rejection != nil {
		return rejection
	}
	if uncovered := r.findUncoveredMandates(study.Id, manifest, r.TimeMs); !uncovered.IsEmpty() {
		rejection := newRejection(reasonMandateNotCovering, "%d of %d mandates in the manifest do not cover round %d", uncovered.GetCardinality(), count, publish.Round)
		rejection.Uncovered = consent.MarshalBitmap(uncovered)
		return rejection
	}
	return r.checkModelHolders(publish.ModelHolders)
}

// findUncoveredMandates returns the mandates of manifest that do not cover the study's last round at timeMs.
func (r rules) findUncoveredMandates(studyID uint32, manifest *roaring.Bitmap, timeMs int64) *roaring.Bitmap {
	round, mandates := r.getStudy(studyID).LastRound, r.getMandates(studyID)
	uncovered := mandates.active.FindUncovered(manifest, consent.ConvertRoundFromProto(round), timeMs)
	// Retirement has removed these already. The fence checks budgets and exclusions itself, so that it does not depend on that.
	uncovered.Or(mandates.findExhausted(manifest, consent.GetPrivacy(round.Terms)))
	uncovered.Or(mandates.findExcluded(manifest))
	return uncovered
}

// checkModelHolders requires a majority of the voters, each in its current
// incarnation: an earlier incarnation's disk may be gone.
func (r rules) checkModelHolders(holders []*fedfencev1.ModelHolder) *fedfencev1.Rejection {
	var voterCount, holderCount int
	for _, member := range r.Membership.Members {
		if !member.Voter {
			continue
		}
		voterCount++
		if slices.ContainsFunc(holders, func(holder *fedfencev1.ModelHolder) bool {
			return holder.GetRaftId() == member.RaftId && holder.GetIncarnation() == member.Incarnation
		}) {
			holderCount++
		}
	}
	if holderCount <= voterCount/2 {
		return newRejection(reasonModelNotDurable, "model_holders names the current incarnation of %d of %d voters, expected a majority", holderCount, voterCount)
	}
	return nil
}

// CheckModelHolders returns the rejection that a command with holders would get for them now, or nil.
func (l *Ledger) CheckModelHolders(holders []*fedfencev1.ModelHolder) *fedfencev1.Rejection {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.checkModelHolders(holders)
}

// FindUncovered returns the mandates of manifest that do not cover the round at
// timeMs, or a rejection if epoch is stale or the round is not open.
func (l *Ledger) FindUncovered(studyID uint32, epoch, round uint64, manifest *roaring.Bitmap, timeMs int64) (*roaring.Bitmap, *fedfencev1.Rejection) {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	if rejection := r.checkRound(studyID, epoch, round); rejection != nil {
		return nil, rejection
	}
	return r.findUncoveredMandates(studyID, manifest, max(timeMs, r.TimeMs)), nil
}

// checkRoundKind requires a Publish to be what the open round asks for. A coordinator
// that does not know queries thus cannot publish a trained model in the round of one.
func checkRoundKind(study *fedfencev1.Study, publish *fedfencev1.Publish) *fedfencev1.Rejection {
	switch expected, next := study.LastRound.Query.GetPosition(), publish.NextClipNorm; {
	case publish.QueryPosition != expected:
		return newRejection(reasonInvalidArgument, "query_position is %d, but round %d has %d", publish.QueryPosition, publish.Round, expected)
	case !(next >= 0 && next <= math.MaxFloat32) || next > 0 && study.Config.TargetClippedShare == 0:
		return newRejection(reasonInvalidArgument, "next_clip_norm is %g, expected 0, or with a target_clipped_share a positive float32", next)
	}
	if e := publish.ContributorEstimate; e != nil && (!study.LastRound.EstimatesCount || e.Value == 0 || e.Value > study.Config.CohortSize) {
		return newRejection(reasonInvalidArgument, "contributor_estimate is %d, expected none, or with estimates_count 1 to %d", e.Value, study.Config.CohortSize)
	}
	return nil
}
