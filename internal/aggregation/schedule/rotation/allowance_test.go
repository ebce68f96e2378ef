package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runRounds opens roundCount rounds of 30 s as a coordinator does, and returns the last one and the longest delay of an opening.
func runRounds(roundCount uint64, getPublicationMs func(number uint64) int64) (last Round, maxDelayMs int64) {
	last = Round{Plan: Plan{AllowanceMs: MinAllowanceMs}, DurationMs: 30_000}
	for number := uint64(1); number < roundCount; number++ {
		closeMs, publicationMs := last.OpenMs+last.DurationMs, getPublicationMs(number)
		dueMs := last.GetNextDueMs(closeMs, last.DurationMs)
		last = Round{
			Plan: Plan{AllowanceMs: last.ChooseNextAllowance(number, publicationMs)}, DueMs: dueMs, OpenMs: max(dueMs, closeMs+publicationMs), DurationMs: last.DurationMs,
		}
		maxDelayMs = max(maxDelayMs, last.OpenMs-last.DueMs)
	}
	return last, maxDelayMs
}

func TestAllowanceFollowsThePublicationTime(t *testing.T) {
	for publicationMs, expectedPeriodMs := range map[int64]int64{50: 30_300, 310: 30_400, 750: 30_800, 890: 30_900} {
		last, maxDelayMs := runRounds(200, func(uint64) int64 { return publicationMs })
		require.Equal(t, expectedPeriodMs, last.GetPeriodMs(), publicationMs)
		require.Equal(t, last.DueMs, last.OpenMs, publicationMs)
		require.Less(t, maxDelayMs, int64(1200), publicationMs)
	}
}

func TestAllowanceShrinksOnceThePublicationsAreQuick(t *testing.T) {
	getPublicationMs := func(number uint64) int64 {
		if number < 10 {
			return 2000
		}
		return 50
	}
	for roundCount, expectedPeriodMs := range map[uint64]int64{16: 30_900, 17: 30_800, 100: 30_300} {
		last, _ := runRounds(roundCount, getPublicationMs)
		require.Equal(t, expectedPeriodMs, last.GetPeriodMs(), roundCount)
	}
}

func TestOneSlowPublicationKeepsTheAllowance(t *testing.T) {
	last, _ := runRounds(15, func(number uint64) int64 {
		if number == 3 {
			return 2000
		}
		return 50
	})
	require.EqualValues(t, 30_300, last.GetPeriodMs())
	require.Equal(t, last.DueMs, last.OpenMs)
}
