package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// newPhoneStudy returns a study with six consecutive rounds of 10 s.
func newPhoneStudy(memberCount int, patterns ...workload.WakePattern) (*checker, *study) {
	c, template := newOpenRound(memberCount)
	c.run.WakePatterns, c.run.Phase.Start = patterns, 1
	s := template.study
	for index := range int64(6) {
		r := *template
		r.number, r.openTimeMs = uint64(index+1), 10_000*index
		s.rounds = append(s.rounds, &r)
	}
	c.findSleepingMembers(s)
	return c, s
}

func TestFairLevelDistributesTheSelections(t *testing.T) {
	// Two patients have no opportunity, ten have one, and four have three.
	for selectionCount, expected := range map[int]float64{0: 0, 7: 0.5, 14: 1, 20: 2.5, 22: 4, 30: 4} {
		require.Equal(t, expected, computeFairLevel([]int{2, 10, 0, 4}, selectionCount), "%d selections", selectionCount)
	}
}

func TestFairSharesShowANeglectedWakeClass(t *testing.T) {
	pattern := workload.WakePattern{Fraction: 0.5, AwakeSeconds: 1, MeanSleepSeconds: 19}
	computeShares := func(selectsPhones bool) []ClassShare {
		c, s := newPhoneStudy(1000, pattern)
		// The patient of mandate 0 revokes, and that of mandate 1 joins in the timed phase.
		c.ledger.entries = append(c.ledger.entries, entry{sent: c.run.Phase.Start})
		s.mandates[0].endPosition, s.mandates[1].grantPosition = 1, 1
		for _, r := range s.rounds {
			for index, m := range s.members {
				if isPhone := history.DrawWakeClass(0, m.key, c.run.WakePatterns) == 0; index < 2 || !isPhone || selectsPhones && !r.sleepingMembers.ContainsInt(index) {
					r.selected.AddInt(index)
				}
			}
		}
		shares := make([]ClassShare, 2)
		c.addFairShares(s, shares)
		return shares
	}
	for _, share := range computeShares(true) {
		require.Positive(t, share.SelectionCount)
		require.Equal(t, float64(share.SelectionCount), share.FairShare)
	}
	shares := computeShares(false)
	require.Zero(t, shares[0].SelectionCount)
	require.Greater(t, shares[0].FairShare, 900.0)
	require.InDelta(t, shares[1].SelectionCount, shares[0].FairShare+shares[1].FairShare, 1e-6)
}

func TestMinimumWithWakePatternsCountsAllSelectionsFromTheFifthRound(t *testing.T) {
	c, s := newPhoneStudy(3000, workload.WakePattern{Fraction: 1, AwakeSeconds: 1, MeanSleepSeconds: 19})
	for _, r := range s.rounds[:4] {
		c.checkSelection(r, nil)
	}
	require.Zero(t, c.violationCount)
	fifth := s.rounds[4]
	c.checkSelection(fifth, nil)
	require.Equal(t, 1, c.violationCount)
	// A device has an opportunity with probability 1 - 0.95 * exp(-7.5 / 19).
	require.InDelta(t, 0.75*3000*0.36, fifth.attainableCount, 50)
	c.run.CohortRule.MinFraction = 1
	fifth.selected.AddRange(0, uint64(fifth.attainableCount)-1)
	c.checkSelection(fifth, nil)
	require.Equal(t, 2, c.violationCount)
	fifth.selected.AddRange(0, uint64(fifth.attainableCount)+1)
	c.checkSelection(fifth, nil)
	require.Equal(t, 2, c.violationCount)
}
