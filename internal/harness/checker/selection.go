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
	// warmupRoundCount is the number of a study's first rounds that have no minimum in a run with wake patterns.
	warmupRoundCount = 4
)

// getTimeAt returns the ledger time at which a fraction of the round has elapsed.
func (r *round) getTimeAt(fraction float64) history.Time {
	openTime := history.ConvertLedgerTime(r.openTimeMs)
	return openTime.Add(time.Duration(fraction * float64(r.getCloseTime().Sub(openTime))))
}

// checkSelection checks CohortSelection.
func (c *checker) checkSelection(r *round, recoveryWindows history.Intervals) {
	openTime, closeTime := c.boundTimeAt(r, 0).Start, c.boundTimeAt(r, 1).End
	if recoveryWindows.OverlapsRange(openTime, closeTime) {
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
	case len(c.run.WakePatterns) > 0:
		if r.number > warmupRoundCount && c.isFullyObserved(openTime, closeTime) {
			c.checkMinimum(r, c.countAwakeSupply(r))
		}
	case c.isFullyObserved(openTime, c.boundTimeAt(r, 0.5).End):
		c.checkMinimum(r, float64(c.countSupply(r, rule.AvailabilityFraction)))
	}
}

// isFullyObserved reports whether devices had all of a round's selection period from start to
// end. They stop at the end of the timed phase, and a step of ledger time changes the period's length.
func (c *checker) isFullyObserved(start, end history.Time) bool {
	return end <= c.run.Phase.End && !c.run.ClockSteps.OverlapRange(start, end)
}

// countTimelySelections returns the number of selections that count toward the minimum.
func (c *checker) countTimelySelections(r *round) uint64 {
	if len(c.run.WakePatterns) > 0 {
		return r.selected.GetCardinality()
	}
	return r.selectedInFirstHalf.GetCardinality()
}

func (c *checker) checkMinimum(r *round, supply float64) {
	cohortSize, minFraction := r.config.GetCohortSize(), c.run.CohortRule.MinFraction
	r.isSupplyKnown, r.attainableCount = true, min(float64(cohortSize), supply)
	if r.attainableCount > 0 && float64(c.countTimelySelections(r))/r.attainableCount < minFraction {
		c.addViolation(CohortSelection, "%v selected %d devices in its first half and %d in all, with cohort_size %d, supply %v and min_cohort_fraction %v",
			r, r.selectedInFirstHalf.GetCardinality(), r.selected.GetCardinality(), cohortSize, supply, minFraction)
	}
}

// countAwakeSupply returns three quarters of the patients who have an opportunity in r, and are covered a quarter into it.
func (c *checker) countAwakeSupply(r *round) (supply float64) {
	for index, m := range r.study.mandates {
		if !r.sleepingMembers.Contains(m.memberIndex) && c.isCoveredUntil(r, uint32(index), r.getTimeAt(0.25)) {
			supply += 0.75
		}
	}
	return supply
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
