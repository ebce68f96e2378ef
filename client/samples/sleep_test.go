package samples

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagesOfOneNightCountOnTheDayOnWhichItEnds(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(1, newSource(sleepCode, "daily_sum", 5), newSource(sleepCode, "sum", 5), newSource(sleepCode, "sum", 1)))
	require.True(t, s.NeedsSample(sleepCode, parseTime("25T23:30+07:00")))
	// The windows end on March 30, so the first night begins before them, and the last has not ended in them.
	for _, night := range [][2]string{{"25", "26"}, {"27", "28"}, {"30", "31"}} {
		s.add(sleepCode, night[0]+"T22:30+07:00", night[0]+"T23:30+07:00", 1, "h")
		s.add(sleepCode, night[0]+"T23:30+07:00", night[1]+"T00:00+07:00", 0.5, "h")
		s.add(sleepCode, night[1]+"T00:00+07:00", night[1]+"T06:30+07:00", 6.5, "h")
	}
	// A total for a whole day stays on that day.
	s.add(sleepCode, "29T00:00+07:00", "30T00:00+07:00", 8, "h")
	require.Equal(t, [][]string{{"8", "24", ""}}, s.readRows())
}

func TestNightWithTimesInUTCIsOneDay(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(1, newSource(sleepCode, "daily_sum", 10)))
	for _, date := range []string{"23", "26"} {
		s.add(sleepCode, date+"T15:30Z", date+"T18:30Z", 3, "h")
		s.add(sleepCode, date+"T18:30Z", date+"T23:30Z", 5, "h")
	}
	s.add(sleepCode, "29T00:00Z", "30T00:00Z", 8, "h")
	s.add(sleepCode, "30T00:00Z", "31T00:00Z", 8, "h")
	require.Equal(t, [][]string{{"8"}}, s.readRows())
}

func TestKnownBugNightWithTimesInUTCIsSplitAtTheEndOfAWindow(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(1, newSource(sleepCode, "daily_sum", 10)))
	for _, date := range []string{"26", "30"} {
		s.add(sleepCode, date+"T15:30Z", date+"T18:30Z", 3, "h")
		s.add(sleepCode, date+"T18:30Z", date+"T23:30Z", 5, "h")
	}
	require.Equal(t, [][]string{{"5.5"}}, s.readRows(), "if this is now 8, update sleep-stages-halve-daily-sum.md")
}
