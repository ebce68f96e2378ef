package samples

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const pulseCode, weightCode, stepsCode = "8867-4", "29463-7", "55423-8"

var (
	testNow = time.Date(2024, 3, 31, 9, 0, 0, 0, time.FixedZone("", 7*3600))
	testKey = bytes.Repeat([]byte{1}, KeySize)
)

// newTerms names each column after its index.
func newTerms(rowCount uint16, sources ...protocol.SampleSource) *protocol.Terms {
	terms := protocol.NewScopeTerms(protocol.Scope{Purpose: "research", Currency: "USD", Fields: []string{"all"}}, "", "", 0)
	terms.Samples = protocol.SampleTable{RowCount: rowCount, StepDays: 1, Sources: sources}
	for i := range sources {
		sources[i].Column = fmt.Sprint("c", i)
		column := cells.Column{Type: cells.TypeNumber, Unit: FindKind(sources[i].Code).Unit}
		switch {
		case sources[i].Aggregate == protocol.AggregateDate:
			column.Type = cells.TypeDate
		case column.Unit == "" && sources[i].Aggregate == protocol.AggregateLatest:
			column.Type = cells.TypeText
		case sources[i].Length > 0:
			terms.Samples.StepDays = 0
		}
		for _, column.Name = range sources[i].ListColumnNames() {
			terms.Columns, terms.Fields[0].Columns = append(terms.Columns, column), append(terms.Fields[0].Columns, column.Name)
		}
	}
	return terms
}

func newSource(code, aggregate string, windowDays uint16) protocol.SampleSource {
	return protocol.SampleSource{Code: code, Aggregate: aggregate, WindowDays: windowDays}
}

type testStore struct {
	*Store
	t      require.TestingT
	signed []*protocol.Terms
	now    time.Time
}

func openTestStore(t require.TestingT, directory string, key []byte, signed ...*protocol.Terms) (s *testStore) {
	s = &testStore{t: t, signed: signed, now: testNow}
	var err error
	s.Store, err = OpenStore(Config{directory, key, func() ([]*protocol.Terms, error) { return s.signed, nil }, func() time.Time { return s.now }})
	require.NoError(t, err)
	return s
}

// beginTestStore is openTestStore with a batch that requests all history.
func beginTestStore(t require.TestingT, directory string, signed ...*protocol.Terms) *testStore {
	s := openTestStore(t, directory, testKey, signed...)
	s.listRequests()
	return s
}

func (s *testStore) listRequests() []Request {
	requests, err := s.ListRequests()
	require.NoError(s.t, err)
	return requests
}

func (s *testStore) requireMissing(terms *protocol.Terms, reason string) {
	_, err := s.ReadTable(terms)
	require.ErrorAs(s.t, err, new(*MissingDataError))
	require.ErrorContains(s.t, err, reason)
}

func parseTime(text string) time.Time {
	parsed, err := ParseTime("2024-03-" + text)
	if err != nil {
		panic(err)
	}
	return parsed
}

func (s *testStore) add(code, start, end string, value float64, unit string) {
	require.NoError(s.t, s.AddSample(code, parseTime(start), parseTime(end), value, unit))
}

func (s *testStore) readRows() [][]string {
	require.NoError(s.t, s.CommitSamples())
	table, err := s.ReadTable(s.signed[0])
	require.NoError(s.t, err)
	return table.Rows
}

func (s *testStore) listStored() (stored []entry) {
	blocks, err := s.files.listBlocks()
	require.NoError(s.t, err)
	for _, ids := range blocks {
		for _, id := range ids {
			entries, err := s.files.readBlock(id)
			require.NoError(s.t, err)
			stored = append(stored, entries...)
		}
	}
	return stored
}

func TestWatchAndPhoneCountOnceOnTheirLocalDays(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(3, newSource(stepsCode, "sum", 1), newSource(stepsCode, "daily_sum", 3)))
	s.add(stepsCode, "30T10:00+07:00", "30T10:10+07:00", 1000, "count")
	s.add(stepsCode, "30T03:00Z", "30T03:05Z", 600, "count")
	s.add(stepsCode, "30T03:04:59Z", "30T03:10Z", 500, "{steps}")
	s.add(stepsCode, "30T23:50+07:00", "31T00:00+07:00", 7, "count")
	s.add(stepsCode, "31T00:00+07:00", "31T00:10+07:00", 9000, "count")
	// In UTC and in the phone's present zone, these are on March 29.
	s.add(stepsCode, "28T23:50-07:00", "28T23:55-07:00", 30, "count")
	s.add(stepsCode, "28T23:50-07:00", "29T00:05-07:00", 50, "count")
	require.Equal(t, [][]string{{"1107", "385.666666667"}, {"20", "25"}, {"30", "30"}}, s.readRows())

	require.NoError(t, s.DeleteSample(stepsCode, parseTime("30T10:00+07:00"), parseTime("30T10:05+07:00"), 600, "1"))
	require.Equal(t, "1007", s.readRows()[0][0])
	require.NoError(t, s.CommitSnapshot(parseTime("30T12:00+07:00"), ""))
	table, err := s.ReadTable(s.signed[0])
	require.NoError(t, err)
	require.Equal(t, [][]string{{"20", "25"}, {"30", "30"}}, table.Rows, "an export at noon has no record of its day")
}

func TestUnitsAreConvertedOrRefused(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(1, newSource(weightCode, "mean", 9), newSource(weightCode, "count", 9), newSource(weightCode, "date", 9),
		newSource(protocol.BirthDateCode, "age", 0)))
	s.add(weightCode, "29T08:00+07:00", "29T08:00+07:00", 70, "kg")
	s.add(weightCode, "29T01:00Z", "29T01:00Z", 70_000, "g")
	s.add(weightCode, "28T01:00Z", "28T01:00Z", 100, "[lb_av]")
	require.NoError(t, s.AddText(protocol.BirthDateCode, time.Time{}, time.Time{}, "1984-03-30"))
	require.Equal(t, [][]string{{"57.6796185", "2", "2024-03-29", "40"}}, s.readRows())
	require.NoError(t, s.AddText(protocol.BirthDateCode, time.Time{}, time.Time{}, "1984-03-31"))
	require.NoError(t, s.DeleteSamples(weightCode, parseTime("29T00:00Z"), parseTime("30T00:00Z")))
	require.Equal(t, [][]string{{"45.359237", "1", "2024-03-28", "39"}}, s.readRows())

	s, at := beginTestStore(t, t.TempDir(), newTerms(1, newSource(weightCode, "mean", 9))), parseTime("29T08:00Z")
	require.ErrorContains(t, s.AddSample(weightCode, at, at, 1, "cm"), `"cm" cannot be converted to "kg"`)
	require.ErrorContains(t, s.AddSample(weightCode, at, at, math.NaN(), "kg"), "finite")
	require.ErrorContains(t, s.AddSample(weightCode, at, at.Add(-time.Second), 1, "kg"), "before its start")
	require.ErrorContains(t, s.AddSample("weight", at, at, 1, "kg"), "LOINC")
	require.ErrorContains(t, s.AddText(weightCode, at, at, "heavy"), "expected a number")
	for _, kind := range Kinds {
		require.NoError(t, protocol.ValidateLOINC(kind.Code))
	}
}

func TestSegmentsAreResampledAndLabeledByTheirRecording(t *testing.T) {
	s := beginTestStore(t, t.TempDir(), newTerms(3,
		protocol.SampleSource{Code: ECGCode, Aggregate: "segment", WindowDays: 9, Length: 2, RateHz: 2}, newSource(ECGClassificationCode, "latest", 1)))
	morning, evening := parseTime("29T08:00Z"), parseTime("29T18:00Z")
	require.NoError(t, s.AddWaveform(ECGCode, morning, morning.Add(2250*time.Millisecond), []float32{0, 1, 2, 3, 4, 5, 6, 7, 8}, "mV"))
	require.NoError(t, s.AddWaveform(ECGCode, evening, evening.Add(2*time.Second), []float32{float32(math.NaN()), 2, 3, 4}, "uV"))
	require.NoError(t, s.AddText(ECGClassificationCode, morning, morning, "sinus_rhythm"))
	require.NoError(t, s.AddText(ECGClassificationCode, evening, evening, "atrial_fibrillation"))
	require.Equal(t, [][]string{{"3", "4", "atrial_fibrillation"}, {"4000", "6000", "sinus_rhythm"}, {"333.33334", "2000", "sinus_rhythm"}}, s.readRows())
}

func TestStudyWaitsForItsHistoryAndAnotherKeyReadsNothing(t *testing.T) {
	directory, terms, longer := t.TempDir(), newTerms(1, newSource(protocol.SexCode, "latest", 0), newSource(pulseCode, "max", 3)), newTerms(1, newSource(pulseCode, "max", 30))
	s := beginTestStore(t, directory, terms)
	s.add(pulseCode, "29T08:00Z", "29T08:00Z", 61, "/min")
	s.requireMissing(terms, "history")
	s.signed = append(s.signed, longer)
	require.Equal(t, [][]string{{"", "61"}}, s.readRows())
	s.requireMissing(longer, "history")
	requests, err := s.ListRequests()
	require.NoError(t, err)
	require.Equal(t, []Request{{Code: protocol.SexCode}, {pulseCode, time.Date(2024, 2, 29, 0, 0, 0, 0, time.UTC), true}}, requests)
	terms.Criteria = []protocol.Criterion{{Column: "c0", Operator: "=", Value: "female"}}
	s.requireMissing(terms, `"c0" (LOINC 46098-0) has no value`)
	require.NoError(t, s.AddText(protocol.SexCode, testNow, testNow, "female"))
	require.NoError(t, s.CommitSamples())
	require.Equal(t, [][]string{{"female", "61"}}, openTestStore(t, directory, testKey, terms).readRows())

	paths, _ := filepath.Glob(filepath.Join(directory, "*"+blockSuffix))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotRegexp(t, "female|/min|"+pulseCode, filepath.Base(path)+string(content))
	}
	require.NoError(t, os.Truncate(paths[0], 30))
	_, err = s.ReadTable(terms)
	require.ErrorIs(t, err, errDamaged)
	s.requireMissing(terms, "history")
	s.listRequests()
	s.add(pulseCode, "29T08:00Z", "29T08:00Z", 61, "/min")
	require.NoError(t, s.CommitSamples())
	other := openTestStore(t, directory, make([]byte, KeySize), terms)
	other.requireMissing(terms, "history")
	require.Empty(t, other.listStored())
}

// The table is a trainer's only input. One store gets every sample under two mandates, and the other only what the first mandate signs.
func TestNoSampleOfAnUnsignedCodeOrWindowIsStoredOrRead(t *testing.T) {
	codes, directory := []string{pulseCode, weightCode, stepsCode}, t.TempDir()
	sourceGenerator := rapid.Custom(func(t *rapid.T) protocol.SampleSource {
		source := newSource(rapid.SampledFrom(codes).Draw(t, "code"), rapid.SampledFrom([]string{"mean", "min", "max", "latest", "count", "sum", "daily_sum", "date"}).Draw(t, "aggregate"), rapid.Uint16Range(1, 6).Draw(t, "window"))
		source.OffsetDays = rapid.Uint16Range(0, 3).Draw(t, "offset")
		return source
	})
	termsGenerator := rapid.Custom(func(t *rapid.T) *protocol.Terms {
		return newTerms(rapid.Uint16Range(1, 3).Draw(t, "rows"), rapid.SliceOfN(sourceGenerator, 1, 3).Draw(t, "sources")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, os.RemoveAll(directory))
		terms, otherTerms := termsGenerator.Draw(t, "terms"), termsGenerator.Draw(t, "other terms")
		full, minimal := beginTestStore(t, filepath.Join(directory, "full"), terms, otherTerms), beginTestStore(t, filepath.Join(directory, "minimal"), terms)
		var keptValues []float64
		// The portal states this longer span for a sum or a count. An up-to-date store keeps those days, but does not read them.
		var lagDays int
		if slices.ContainsFunc(terms.Samples.Sources, func(s protocol.SampleSource) bool { return s.Aggregate == "sum" || s.Aggregate == "count" }) {
			lagDays = 7
		}
		for i := range 90 {
			code, value := rapid.SampledFrom(codes).Draw(t, "code"), float64(i+1)
			end := testNow.Add(-time.Duration(rapid.IntRange(0, 21*24).Draw(t, "hours")) * time.Hour).In(time.FixedZone("", 3600*rapid.IntRange(-12, 14).Draw(t, "zone")))
			start := end.Add(-time.Duration(rapid.IntRange(1, 30).Draw(t, "duration")) * time.Hour)
			require.NoError(t, full.AddSample(code, start, end, value, FindKind(code).Unit))
			isSince := func(dayCount int) bool {
				return end.Add(-time.Millisecond).Format(time.DateOnly) >= testNow.AddDate(0, 0, -dayCount).Format(time.DateOnly)
			}
			var isKept, isSigned bool
			for _, source := range terms.Samples.Sources {
				dayCount := int(source.OffsetDays + source.WindowDays + terms.Samples.RowCount - 1)
				isKept = isKept || source.Code == code && isSince(dayCount+lagDays)
				isSigned = isSigned || source.Code == code && isSince(dayCount) && !isSince(int(source.OffsetDays))
			}
			if isKept {
				keptValues = append(keptValues, value)
			}
			if isSigned {
				require.NoError(t, minimal.AddSample(code, start, end, value, FindKind(code).Unit))
			}
		}
		require.NoError(t, full.CommitSamples())
		require.NoError(t, minimal.CommitSamples())
		actual, actualErr := full.ReadTable(terms)
		expected, expectedErr := minimal.ReadTable(terms)
		require.Equal(t, expectedErr, actualErr)
		require.Equal(t, expected, actual)

		full.signed = full.signed[:1]
		require.NoError(t, full.PruneSamples())
		stored := full.listStored()
		require.Len(t, stored, len(keptValues))
		require.False(t, slices.ContainsFunc(stored, func(e entry) bool { return !slices.Contains(keptValues, e.value) }))
		full.now = testNow.AddDate(0, 0, 20)
		require.NoError(t, full.PruneSamples())
		require.Empty(t, full.listStored())
	})
}

func BenchmarkStore(b *testing.B) {
	for _, count := range []int{1, 1000, 1_000_000} {
		s := beginTestStore(b, b.TempDir(), newTerms(12, newSource(pulseCode, "mean", 90)))
		b.Run(fmt.Sprint("add/", count), func(b *testing.B) {
			for b.Loop() {
				for i := range count {
					at := testNow.AddDate(0, 0, -1).Add(-time.Duration(i) * 7 * time.Second)
					require.NoError(b, s.AddSample(pulseCode, at, at, 60, "count/min"))
				}
				require.NoError(b, s.CommitSamples())
			}
		})
		b.Run(fmt.Sprint("read/", count), func(b *testing.B) {
			for b.Loop() {
				_, err := s.ReadTable(s.signed[0])
				require.NoError(b, err)
			}
		})
	}
}
