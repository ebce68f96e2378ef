package checker

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// ClassShare sums over the devices of one wake class whose patients keep one mandate in a study for the whole run.
type ClassShare struct {
	SelectionCount int
	FairShare      float64
}

// listCompleteRounds returns the rounds that close in the timed phase. Devices stop at its end.
func (c *checker) listCompleteRounds(s *study) []*round {
	rounds := s.rounds
	for len(rounds) > 0 && c.boundTimeAt(rounds[len(rounds)-1], 1).End > c.run.Phase.End {
		rounds = rounds[:len(rounds)-1]
	}
	return rounds
}

// findSleepingMembers sets sleepingMembers in the complete rounds of s.
func (c *checker) findSleepingMembers(s *study) {
	const opportunityRoundFraction = 0.75
	rounds, start := c.listCompleteRounds(s), c.run.Phase.Start
	for index, m := range s.members {
		window := history.DrawFirstWindow(c.run.Seed, m.key, c.run.WakePatterns)
		if window.IsUnlimited() {
			continue
		}
		for _, r := range rounds {
			window.AdvanceTo(c.boundTimeAt(r, 0).Start.Sub(start))
			if window.Start >= c.boundTimeAt(r, opportunityRoundFraction).Start.Sub(start) {
				r.sleepingMembers.AddInt(index)
			}
		}
	}
}

// addFairShares adds the selections and the fair shares of s to shares, which is indexed by wake class.
func (c *checker) addFairShares(s *study, shares []ClassShare) {
	rounds := c.listCompleteRounds(s)
	selectionCounts, sleepCounts := make([]int32, len(s.mandates)), make([]int32, len(s.members))
	for _, r := range rounds {
		incrementCounts(selectionCounts, &r.selected)
		incrementCounts(sleepCounts, &r.sleepingMembers)
	}
	type group struct{ class, opportunityCount int }
	groupSizes := make(map[group]int)
	patientCounts, selectionCount := make([]int, len(rounds)+1), 0
	for index, m := range s.mandates {
		if m.endPosition != 0 || c.ledger.entries[m.grantPosition].sent >= c.run.Phase.Start {
			continue
		}
		class := history.DrawWakeClass(c.run.Seed, s.members[m.memberIndex].key, c.run.WakePatterns)
		opportunityCount := len(rounds) - int(sleepCounts[m.memberIndex])
		groupSizes[group{class, opportunityCount}]++
		patientCounts[opportunityCount]++
		shares[class].SelectionCount += int(selectionCounts[index])
		selectionCount += int(selectionCounts[index])
	}
	level := computeFairLevel(patientCounts, selectionCount)
	for class := range shares {
		for opportunityCount := range patientCounts {
			shares[class].FairShare += float64(groupSizes[group{class, opportunityCount}]) * min(float64(opportunityCount), level)
		}
	}
}

func incrementCounts(counts []int32, indexes *roaring.Bitmap) {
	for index := range roaring.Values(indexes) {
		if int(index) < len(counts) {
			counts[index]++
		}
	}
}

// computeFairLevel returns the level at which the shares min(opportunities, level) add up to
// selectionCount, or else one above all opportunities. patientCounts is indexed by opportunities.
func computeFairLevel(patientCounts []int, selectionCount int) float64 {
	unsatisfiedCount := 0
	for _, count := range patientCounts {
		unsatisfiedCount += count
	}
	for level, count := range patientCounts {
		if unsatisfiedCount -= count; selectionCount < unsatisfiedCount {
			return float64(level) + float64(selectionCount)/float64(unsatisfiedCount)
		}
		selectionCount -= unsatisfiedCount
	}
	return float64(len(patientCounts))
}
