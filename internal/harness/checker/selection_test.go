package checker

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newOpenRound returns a round with a cohort of 1,000, and memberCount mandates that cover it.
func newOpenRound(memberCount int) (*checker, *round) {
	c := &checker{run: &history.Run{Phase: history.Interval{End: history.Never}}}
	c.run.CohortRule = &history.CohortRule{MinFraction: 0.99, AvailabilityFraction: 1}
	c.ledger = newLedger(&c.violationLog)
	s := &study{config: &fedfencev1.RoundConfig{CohortSize: 1000, DurationMs: 10_000}}
	for index := range uint32(memberCount) {
		s.members = append(s.members, member{key: history.PatientKey(index)})
		s.mandates = append(s.mandates, mandate{expiryMs: expiryMs, memberIndex: index, signsTerms: true})
	}
	return c, &round{
		study: s, config: s.config, terms: new(terms),
		openPosition: 1, memberCount: memberCount, exhaustedMembers: roaring.New(), permittedScopes: map[uint32]bool{0: true},
	}
}

func TestSupplyCountsDrawnPatientsWhoAreOnlineAndCovered(t *testing.T) {
	c, r := newOpenRound(20_000)
	require.EqualValues(t, 1250, c.countSupply(r, 1))
	require.InDelta(t, 1250, c.countSupply(r, 0.5), 100)
	r.exhaustedMembers.AddRange(0, 10_000)
	require.InDelta(t, 625, c.countSupply(r, 1), 70)

	c, r = newOpenRound(800)
	require.InDelta(t, 480, c.countSupply(r, 0.6), 55)
	for index, endTimeMs := range []int64{2400, 2600} {
		r.study.mandates[index].endPosition, r.study.mandates[index].endTimeMs = 2, endTimeMs
	}
	require.EqualValues(t, 799, c.countSupply(r, 1))
}

func TestSelectionBoundsAreExact(t *testing.T) {
	for selectedCount, expectedViolationCount := range map[uint64]int{0: 1, 989: 1, 990: 0, 1010: 0, 1011: 1} {
		c, r := newOpenRound(5000)
		r.selected.AddRange(0, selectedCount)
		r.selectedInFirstHalf.AddRange(0, selectedCount)
		c.checkSelection(r, history.Intervals{{Start: r.getCloseTime(), End: history.Never}})
		require.Zero(t, c.violationCount, "the round overlaps a recovery window")
		c.checkSelection(r, nil)
		require.Equal(t, expectedViolationCount, c.violationCount, "%d selected", selectedCount)
	}
}

func TestOnlyAnEarlyRefusalWithoutARoundProvesReachability(t *testing.T) {
	for sentMs, expected := range map[int64]bool{openMs - 10: true, openMs + 200: false} {
		f := newFixture(t, newCorrectBehavior())
		refused := &history.CheckIn{Request: newRequest("aggregator-0", sentMs), Study: 1, Round: 1}
		refused.Attempts[0].Outcome, refused.Attempts[0].Code = history.Unavailable, string(protocol.CodeNoOpenRound)
		f.addAcknowledgement(refused)
		require.Equal(t, expected, f.checkEvents().Rounds[1][0].WasReachable)
	}
}
