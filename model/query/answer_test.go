package query_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func newDeclaredStatistics(maxAge float64, maxRecordCount uint32) *query.Statistics {
	statistics := newStatistics(maxRecordCount)
	statistics.Columns[0].Range, statistics.Columns[0].HasDeclaredRange = query.Range{Max: maxAge}, true
	return statistics
}

func measureAnswer(t *testing.T, definition query.Definition, values []float64) float32 {
	requested, err := query.EncodeDefinition(definition)
	require.NoError(t, err)
	payload, err := tensor.EncodeQueryValues(values, false)
	require.NoError(t, err)
	return query.NewAnswerChecker(requested, tensor.NewQueryFormat(len(values), 0)).MeasureAnswer([][]byte{payload})
}

func TestValueBeyondADeclaredRangeIsMissingAndReported(t *testing.T) {
	for _, maxAge := range []float64{120, 12_000} { // The second range has exact moments.
		statistics := newDeclaredStatistics(maxAge, 0)
		devices := append(slices.Repeat([]cells{{"age": {"50"}, "sex": {"F"}}}, 9), cells{"age": {"1600000", "-1", "0", ""}, "sex": {"F", "F", "F", "M"}})
		report := parseReport(t, runQuery(t, statistics, computeVectors(t, statistics.ComputeValues, devices...), 0, 0))
		age := report.Columns[0]
		require.InDeltaSlice(t, []float64{13, 45, 15, 3, 2},
			[]float64{report.RecordCount.Value, age.Mean.Value, age.Deviation.Value, age.MissingCount.Value, age.OutOfRangeCount}, 1e-9)
		require.Contains(t, report.ListNotes()[0], `"age" beyond its range: 2.`)
	}
}

func TestDeclaredRangeHasOnlyTheKeysOfReleasedDevices(t *testing.T) {
	requested, err := query.EncodeDefinition(newDeclaredStatistics(120, 0))
	require.NoError(t, err)
	require.Equal(t, query.KindStatistics, requested.GetKind())
	require.JSONEq(t, `{"max_records": 0, "columns": [{"name": "age", "max": 120, "bins": 3, "categories": []}, {"name": "sex", "categories": ["F", "M"]}]}`,
		string(requested.GetDefinition()))
}

func TestAnswerThatContradictsItsRecordCountIsImpossible(t *testing.T) {
	check := func(definition query.Definition, values []float64, expectedCount float32) {
		require.InDelta(t, expectedCount, measureAnswer(t, definition, values), 0)
		for i := range values {
			for _, change := range []float64{-1e9, 1e9} {
				changed := slices.Clone(values)
				changed[i] += change
				// A higher count is possible, and so is any change of a low limb of the exact moments.
				if isLowLimb := len(values) > 20 && i >= 7 && i < 25 && i != 12 && i != 24; !isLowLimb && (i > 0 || change < 0) {
					require.InDelta(t, query.ImpossibleRecordCount, measureAnswer(t, definition, changed), 0, "%s: value %d", definition.GetKind(), i)
				}
			}
		}
	}
	for maxRecordCount, expectedCount := range map[uint32]float32{0: 3, 2: 0, 1 << 31: 0} {
		for _, maxAge := range []float64{120, 12_000} {
			statistics, limit := newDeclaredStatistics(maxAge, maxRecordCount), strconv.FormatFloat(maxAge, 'f', -1, 64)
			for _, ages := range [][]string{{limit, limit, limit}, {"0", limit, "1600000"}, {"", "", "-1"}} {
				check(statistics, computeVectors(t, statistics.ComputeValues, cells{"age": ages, "sex": {"F", "", "X"}})[0], expectedCount)
			}
			check(statistics, make([]float64, statistics.CountValues()), 0)
		}
		evaluation := newEvaluation(maxRecordCount)
		evaluation.Classes, evaluation.IsDetailed, evaluation.Metrics[0].IsClamped = nil, true, true
		scores := query.Scores{RecordCount: 3, Metrics: map[string]float64{query.MetricSquaredError: 1e5}}
		check(evaluation, computeVectors(t, evaluation.ComputeValues, scores)[0], expectedCount)
	}
}

func TestOnlyADeclaredRangeBoundsTheAnswerOfAReleasedDevice(t *testing.T) {
	assumed, declared := newStatistics(0), newStatistics(0)
	declared.Columns[0].HasDeclaredRange = true
	values := computeVectors(t, assumed.ComputeValues, cells{"age": {"50", "1600000"}, "sex": {"F", "F"}})[0]
	require.Equal(t, []float32{2, query.ImpossibleRecordCount}, []float32{measureAnswer(t, assumed, values), measureAnswer(t, declared, values)})
}

func TestDevicesReceiveAStandardizationWithoutBinsOrCategories(t *testing.T) {
	_, privateCharge, err := privacy.ComputeBudget(privacy.DefaultEpsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	readMetadata := func(file []byte) map[string]string {
		metadata, err := tensor.ReadMetadata(file)
		require.NoError(t, err)
		return metadata
	}
	for maxRecordCount, charge := range map[uint32]uint64{0: 0, 1: privateCharge, 2: 0} {
		statistics := newStatistics(maxRecordCount)
		devices := slices.Repeat([]cells{{"age": {"30"}, "sex": {"F"}}, {"age": {"55"}, "sex": {"M"}}}, 200)
		file := runQuery(t, statistics, computeVectors(t, statistics.ComputeValues, devices...), charge, 0)
		assigned := readMetadata(query.ConvertPersistentResult(file))
		result, err := tensor.ParseQueryResult(assigned[tensor.PersistentResultKey])
		require.NoError(t, err)
		require.Len(t, result.Sums, 4, "expected the record count, the missing count and two moments")
		expected, err := query.ParseStandardization(readMetadata(file))
		require.NoError(t, err)
		actual, err := query.ParseStandardization(assigned)
		require.NoError(t, err)
		require.InEpsilonSlice(t, []float64{expected["age"].Mean, expected["age"].Scale}, []float64{actual["age"].Mean, actual["age"].Scale}, 1e-12)
	}
	categorical := &query.Statistics{Columns: newStatistics(0).Columns[1:]}
	require.NotContains(t, readMetadata(query.ConvertPersistentResult(runQuery(t, categorical, nil, 0, 0))), tensor.PersistentResultKey)
}
