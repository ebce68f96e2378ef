package query_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// summarizeColumn gives each of 11 devices one of the values from first to first + 10.
func summarizeColumn(t *testing.T, statistics *query.Statistics, first float64) query.ColumnSummary {
	var records []cells
	for i := range 11 {
		records = append(records, cells{"x": {fmt.Sprint(first + float64(i))}})
	}
	return parseReport(t, runQuery(t, statistics, computeVectors(t, statistics.ComputeValues, records...), 0, 0)).Columns[0]
}

func parseReport(t *testing.T, file []byte) *query.Report {
	report, err := query.ParseReport(file)
	require.NoError(t, err)
	return report
}

func TestDeviationIsExactInAWideRange(t *testing.T) {
	for _, first := range []float64{20, -30.25, 1e9 - 10, 1e15} {
		summary := summarizeColumn(t, &query.Statistics{Columns: []query.Column{{Name: "x", Range: query.Range{Max: 1e9}}}}, first)
		require.Equal(t, query.Estimate{Value: first + 5}, *summary.Mean)
		require.Equal(t, "3.1622777", summary.Deviation.String())
	}
}

func TestMarginIncludesRounding(t *testing.T) {
	for exponent := 2; exponent < 20; exponent++ {
		columns := []query.Column{{Name: "x", Range: query.Range{Max: math.Pow10(exponent)}}}
		summary := summarizeColumn(t, &query.Statistics{RecordLimit: query.RecordLimit{MaxRecordCount: 5}, Columns: columns}, 20)
		require.InDelta(t, 25, summary.Mean.Value, summary.Mean.Margin+2e-6, "exponent %d", exponent)
		require.InDelta(t, math.Sqrt(10), summary.Deviation.Value, summary.Deviation.Margin+2e-7, "exponent %d", exponent)
	}
}

func TestNoisyStatisticsArePossibleForTheirRange(t *testing.T) {
	statistics, records := newStatistics(1), make([]cells, 60)
	for i := range records {
		records[i] = cells{"age": {[]string{"20", "80", "80"}[i%3]}, "sex": {"F"}}
	}
	vectors := computeVectors(t, statistics.ComputeValues, records...)
	for seed := range byte(50) {
		report := parseReport(t, runQuery(t, statistics, vectors, 1e8, seed))
		mean, deviation := report.Columns[0].Mean.Value, report.Columns[0].Deviation.Value
		require.LessOrEqual(t, deviation, math.Sqrt((80-mean)*(mean-20)))
		require.LessOrEqual(t, report.Columns[1].Bins[0].Value, report.RecordCount.Value)
	}
}

func TestRanksPoolOnlyWithRoundsOfTheSameParameters(t *testing.T) {
	planned := &query.Ranking{RecordLimit: query.RecordLimit{MaxRecordCount: 1}, Edges: []float64{0.5}}
	for _, definition := range []query.ScoreDefinition{planned, query.NewSubgroups(query.Grouping{Name: "x", CutPoints: []float64{0}}, planned)} {
		vectors := [][]float64{make([]float64, definition.CountValues())}
		first, err := tensor.ParseModel(runQuery(t, definition, vectors, 0, 0))
		require.NoError(t, err)
		// Each version of runQuery has the parameter 1.
		for parameter, expectedCount := range map[float32]int{1: 2, 0.5: 1} {
			next := query.ContinueRanking(definition, first.Metadata, []float32{parameter})
			require.Equal(t, expectedCount, parseReport(t, runQuery(t, next, vectors, 0, 0)).PooledRoundCount)
		}
	}
}
