package checker

import (
	"math"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

const (
	// maxSelectionPercent is the part of its cohort size that a round may select.
	maxSelectionPercent = 101
	// minSelectionPercent applies to the covered check-ins of a run without a history.CohortRule.
	minSelectionPercent = 99
)

// getTimeAt returns the ledger time at which a fraction of the round has elapsed.
func (r *round) getTimeAt(fraction float64) history.Time {
	openTime := history.ConvertLedgerTime(r.openTimeMs)
	return openTime.Add(time.Duration(fraction * float64(r.getCloseTime().Sub(openTime))))
}

// checkSelection checks CohortSelection.
func (c *checker) checkSelection(r *round, recoveryWindows history.Intervals) {
	if recoveryWindows.OverlapsRange(history.ConvertLedgerTime(r.openTimeMs), r.getCloseTime()) {
		return
	}
	cohortSize, selectedCount := uint64(r.config.GetCohortSize()), r.selected.GetCardinality()
	if limit := (maxSelectionPercent*cohortSize + 99) / 100; selectedCount > limit {
		c.addViolation(CohortSelection, "%v selected %d devices, expected at most %d for cohort_size %d", r, selectedCount, limit, cohortSize)
	}
	switch rule := c.run.CohortRule; {
	case rule == nil:
		if coveredCount := r.coveredCheckIns.GetCardinality(); selectedCount*100 < minSelectionPercent*min(cohortSize, coveredCount) {
			c.addViolation(CohortSelection, "%v selected %d devices, with cohort_size %d and %d covered check-ins", r, selectedCount, cohortSize, coveredCount)
		}
	// Devices stop at the end of the timed phase, so a later first half is incomplete.
	case r.getTimeAt(0.5) <= c.run.Phase.End:
		supply, earlyCount := c.countSupply(r, rule.AvailabilityFraction), r.selectedInFirstHalf.GetCardinality()
		r.isSupplyKnown, r.attainableCount = true, min(cohortSize, supply)
		if r.attainableCount > 0 && float64(earlyCount)/float64(r.attainableCount) < rule.MinFraction {
			c.addViolation(CohortSelection, "%v selected %d devices in its first half and %d in all, with cohort_size %d, supply %d and min_cohort_fraction %v",
				r, earlyCount, selectedCount, cohortSize, supply, rule.MinFraction)
		}
	}
}

// countSupply draws patients from all who enrolled before r opened, and counts those
// who are online and covered a quarter into r. It uses no device traffic.
func (c *checker) countSupply(r *round, availabilityFraction float64) (supply uint64) {
	const overbookingFactor = 1.25
	s := r.study
	drawCount := int(min(float64(r.memberCount), math.Ceil(overbookingFactor*float64(r.config.GetCohortSize())/availabilityFraction)))
	if drawCount <= 0 {
		return 0
	}
	draws, ranks := history.NewRoundDraws(c.run.Seed, s.id, r.number), make([]uint64, r.memberCount)
	for i := range ranks {
		ranks[i] = draws.DrawRank(s.members[i].key)
	}
	slices.Sort(ranks)
	// At most one mandate of a patient covers a round.
	for index := range uint32(len(s.mandates)) {
		key := s.members[s.mandates[index].memberIndex].key
		if draws.DrawRank(key) <= ranks[drawCount-1] && draws.IsOnline(key, availabilityFraction) && c.isCoveredUntil(r, index, r.getTimeAt(0.25)) {
			supply++
		}
	}
	return supply
}
