package rules

import (
	"math"
	"slices"
	"strings"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

const (
	// disclosureClusterVersion is the first at which every replica keeps P8.
	disclosureClusterVersion = 3
	// privateCountClusterVersion is the first at which the rounds of every private study estimate their counts.
	privateCountClusterVersion = 4
)

// revealsEligibility relies on the workload, which never changes a study's criteria.
func (s *study) revealsEligibility() bool {
	terms := s.getReviewState(notEnded).terms
	return terms.Privacy.Charge > 0 && len(terms.Criteria) > 0
}

// classifyRound returns estimates_count and has_public_threshold of the round that record opens.
func (c *checker) classifyRound(record *v1.Record, s *study) (estimatesCount, hasPublicThreshold bool) {
	if s.revealsEligibility() && record.GetFormatVersion() >= disclosureClusterVersion {
		return true, false
	}
	// The replica that received the command may not have applied the upgrade yet.
	isFlagged := record.GetCommand().GetOpenRound().GetEstimatesPrivateCount()
	c.expectCondition("P8/private-round-estimates", isFlagged || record.GetFormatVersion() < privateCountClusterVersion ||
		record.GetTimeMs() < c.ConvertToUnixMs(c.UpgradeEnd), "position %d lacks estimates_private_count", record.GetPosition())
	estimatesCount = isFlagged && s.getReviewState(notEnded).terms.Privacy.Charge > 0
	return estimatesCount, estimatesCount
}

// checkEstimate implements "Who takes part" of docs/reference/privacy.md. An aggregator of an earlier release draws no estimate.
func (c *checker) checkEstimate(round *v1.Round, version *v1.Version) {
	estimate, limits, config := version.GetContributorEstimate(), round.GetTerms().GetPrivacy(), version.GetConfig()
	if estimate == nil && (!round.GetEstimatesCount() || round.GetOpenTimeMs() < c.ConvertToUnixMs(c.UpgradeEnd)) {
		return
	}
	sigma := math.Ceil(4 * math.Sqrt(float64(limits.GetBudget()/max(limits.GetCharge(), 1))))
	clampCount := func(noise float64) uint32 {
		rounded := 10 * math.Round((float64(version.GetContributorCount())+noise)/10)
		return uint32(min(max(rounded, float64(estimate.GetMargin()), float64(config.GetMinContributorCount())), float64(config.GetCohortSize())))
	}
	value, maxNoise := estimate.GetValue(), sigma*math.Sqrt(2*noiseTailExponent)
	c.expectCondition("P8/estimate", round.GetEstimatesCount() && float64(estimate.GetMargin()) == 10*math.Ceil(1.96*sigma/10) &&
		clampCount(-maxNoise) <= value && value <= clampCount(maxNoise) && (value%10 == 0 || value == config.GetCohortSize()),
		"position %d has %d contributors and the estimate %v, with a noise scale of %v", version.GetPinnedPosition(), version.GetContributorCount(), estimate, sigma)
}

// checkWithheldCounts returns whether read is a researcher's that lacks exact counts. hasCounts describes its response.
func (c *checker) checkWithheldCounts(read trace.Read, known uint64, hasCounts bool, response any) bool {
	s := c.studies[read.Study]
	index := slices.IndexFunc(s.rounds, (*v1.Round).GetEstimatesCount)
	if !read.IsByOwner || !s.revealsEligibility() && index < 0 {
		return false
	}
	if c.getRecord(known).GetFormatVersion() >= disclosureClusterVersion && (s.revealsEligibility() || s.rounds[index].GetOpenPosition() <= known) {
		c.expectCondition("P8/no-exact-count", !hasCounts, "%+v returned %v", read.Call, response)
	}
	return !hasCounts
}

func hasExactCount(version *v1.Version) bool {
	estimate := version.GetContributorEstimate().GetValue()
	return version.GetContributorCount() != estimate || version.GetTotalWeight() != uint64(estimate)
}

func hasDeviceCounts(round *v1.Round) bool {
	return round.GetCounts() != nil || strings.ContainsAny(round.GetAbortReason(), "0123456789")
}
