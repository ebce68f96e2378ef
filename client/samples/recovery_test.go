package samples

import (
	"os"
	"path/filepath"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCommitWithoutRequestsDeclaresNoHistory(t *testing.T) {
	terms := newTerms(1, newSource(stepsCode, "sum", 30))
	s := openTestStore(t, t.TempDir(), testKey, terms)
	s.add(stepsCode, "30T10:00Z", "30T10:10Z", 1000, "count")
	require.NoError(t, s.CommitSamples())
	s.requireMissing(terms, "history")
	require.True(t, s.listRequests()[0].NeedsHistory)
}

func TestCommitWithoutRequestsCompletesNoFurtherDay(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(1, newSource(stepsCode, "sum", 2), newSource(pulseCode, "count", 2)))
	s.add(stepsCode, "29T10:00Z", "29T10:10Z", 1000, "count")
	s.add(stepsCode, "30T10:00Z", "30T10:10Z", 1000, "count")
	require.NoError(t, s.CommitSamples())
	s.now = testNow.AddDate(0, 0, 1)
	s.add(pulseCode, "31T08:00Z", "31T08:00Z", 61, "/min")
	require.Equal(t, [][]string{{"2000", "0"}}, s.readRows())
}

func TestNoStudyReadsBetweenDeleteSamplesAndTheCommit(t *testing.T) {
	directory, terms := t.TempDir(), newTerms(1, newSource(stepsCode, "sum", 30))
	s := beginTestStore(t, directory, terms)
	s.add(stepsCode, "20T10:00Z", "20T10:10Z", 1, "count")
	s.add(stepsCode, "30T10:00Z", "30T10:10Z", 1000, "count")
	require.Equal(t, [][]string{{"1001"}}, s.readRows())
	require.NoError(t, s.DeleteSamples(stepsCode, parseTime("25T00:00Z"), testNow))
	s.requireMissing(terms, "history")
	require.True(t, openTestStore(t, directory, testKey, terms).listRequests()[0].NeedsHistory, "a restarted app must supply the window again")
	s.add(stepsCode, "30T10:00Z", "30T10:10Z", 900, "count")
	require.Equal(t, [][]string{{"901"}}, s.readRows())
}

func TestRevocationDeletesTheBlocksThatAKilledClearLeft(t *testing.T) {
	directory := t.TempDir()
	s := beginTestStore(t, directory, newTerms(1, newSource(pulseCode, "mean", 30)))
	s.add(pulseCode, "29T08:00Z", "29T08:00Z", 61, "/min")
	require.NoError(t, s.CommitSamples())
	require.NoError(t, os.Remove(filepath.Join(directory, stateFileName)))
	require.Empty(t, openTestStore(t, directory, testKey).listStored())
}

func TestLockedPhoneHasItsTotalsForAWeekAfterTheLastCommit(t *testing.T) {
	terms := newTerms(1, newSource(stepsCode, "sum", 2), newSource(stepsCode, "count", 2), newSource(pulseCode, "mean", 20))
	s := beginTestStore(t, t.TempDir(), terms)
	for date, value := range map[string]float64{"28": 1, "29": 10, "30": 100, "31": 1000} {
		s.add(stepsCode, date+"T08:00+07:00", date+"T08:10+07:00", value, "count")
		s.add(pulseCode, date+"T08:00+07:00", date+"T08:00+07:00", value, "/min")
	}
	require.NoError(t, s.CommitSamples())
	for dayCount := range 8 {
		s.now = testNow.AddDate(0, 0, dayCount)
		table, err := s.ReadTable(terms)
		require.NoError(t, err)
		require.Equal(t, [][]string{{"110", "2", "37"}}, table.Rows, "after %d days", dayCount)
	}
	s.now = testNow.AddDate(0, 0, 8)
	s.requireMissing(terms, "the samples end on 2024-03-31")
}

func TestRecordingWithoutAClassificationHasNoLabel(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(3,
		protocol.SampleSource{Code: ECGCode, Aggregate: "segment", WindowDays: 9, Length: 1, RateHz: 1}, newSource(ECGClassificationCode, "latest", 2)))
	for i, text := range []string{"28T08:00Z", "28T09:00Z", "29T08:00Z"} {
		require.NoError(t, s.AddWaveform(ECGCode, parseTime(text), parseTime(text).Add(time.Second), []float32{float32(i)}, "uV"))
	}
	require.NoError(t, s.AddText(ECGClassificationCode, parseTime("28T08:00Z"), parseTime("28T08:00Z"), "atrial_fibrillation"))
	require.Equal(t, [][]string{{"2", ""}, {"1", ""}, {"0", "atrial_fibrillation"}}, s.readRows())
}

func TestDaysOfDaylightSavingHave23And25Hours(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	for expected, now := range map[string]time.Time{"23": time.Date(2024, 4, 1, 0, 30, 0, 0, zone), "25": time.Date(2024, 10, 28, 0, 30, 0, 0, zone)} {
		s := openTestStore(t, t.TempDir(), testKey, newTerms(2, newSource(stepsCode, "sum", 1)))
		s.now = now
		s.listRequests()
		for end := now.Add(-30 * time.Minute); now.Sub(end) < 72*time.Hour; end = end.Add(-time.Hour) {
			require.NoError(t, s.AddSample(stepsCode, end.Add(-time.Hour), end, 1, "count"))
			require.NoError(t, s.AddSample(stepsCode, end.Add(-time.Hour).UTC(), end.UTC(), 1, "count"))
		}
		require.Equal(t, [][]string{{expected}, {"24"}}, s.readRows())
	}
}
