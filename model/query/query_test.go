package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// runQuery returns the version that devices with the given vectors publish.
func runQuery(t *testing.T, definition query.Definition, vectors [][]float64, charge uint64, seed byte) []byte {
	requested, err := query.EncodeDefinition(definition)
	require.NoError(t, err)
	requested.Persistent = true
	format := tensor.NewQueryFormat(definition.CountValues(), charge)
	sum := format.NewSum()
	if charge > 0 {
		sum = privacy.SampleNoise(privacy.Seed{seed}, charge, len(sum))
	}
	for _, vector := range vectors {
		payload, err := tensor.EncodeQueryValues(vector, charge > 0)
		require.NoError(t, err)
		format.AddUpdate(sum, payload, 0, 1)
	}
	file, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{1}, nil)
	require.NoError(t, err)
	parent, err := tensor.ParseParent(file)
	require.NoError(t, err)
	file, err = parent.ComputeChild(requested, sum, uint64(len(vectors)), format, nil)
	require.NoError(t, err)
	return file
}

func listEstimates(t *testing.T, file []byte) []query.NamedEstimate {
	return parseReport(t, file).ListEstimates()
}

func formatEstimates(t *testing.T, file []byte) map[string]string {
	formatted := map[string]string{}
	for _, estimate := range listEstimates(t, file) {
		formatted[estimate.Name] = estimate.String()
	}
	return formatted
}

func computeVectors[Input any](t *testing.T, compute func(Input) ([]float64, error), inputs ...Input) (vectors [][]float64) {
	for _, input := range inputs {
		vector, err := compute(input)
		require.NoError(t, err)
		vectors = append(vectors, vector)
	}
	return vectors
}

func newStatistics(maxRecordCount uint32) *query.Statistics {
	return &query.Statistics{RecordLimit: query.RecordLimit{MaxRecordCount: maxRecordCount}, Columns: []query.Column{
		{Name: "age", Range: query.Range{Min: 20, Max: 80}, BinCount: 3}, {Name: "sex", Categories: []string{"F", "M"}},
	}}
}

func newEvaluation(maxRecordCount uint32) *query.Evaluation {
	return &query.Evaluation{
		RecordLimit: query.RecordLimit{MaxRecordCount: maxRecordCount}, Classes: []string{"a", "b"},
		Metrics: []query.Metric{{Name: query.MetricSquaredError, Range: query.Range{Max: 5}}},
	}
}

type cells = map[string][]string

func TestStatisticsWithoutPrivacyEqualThePooledOnes(t *testing.T) {
	statistics := newStatistics(0)
	file := runQuery(t, statistics, computeVectors(t, statistics.ComputeValues,
		cells{"age": {"10", "40", ""}, "sex": {"F", "F", "X"}}, cells{"age": {"120", "150"}, "sex": {"", "M"}}, cells{"age": {}, "sex": {}}), 0, 0)
	require.Equal(t, map[string]string{
		"records": "5", "age: mean": "80", "age: deviation": "57.00877", "age: < 40": "1", "age: 40 to < 60": "1", "age: >= 60": "2",
		"age: (missing)": "1", "sex: F": "2", "sex: M": "1", "sex: (other)": "1", "sex: (missing)": "1",
	}, formatEstimates(t, file))

	file = tensor.RemoveQueryResult(file)
	_, err := query.ParseReport(file)
	require.ErrorContains(t, err, "not the result of a query")
	metadata, err := tensor.ReadMetadata(file)
	require.NoError(t, err)
	standardization, err := query.ParseStandardization(metadata)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float64{80, math.Sqrt(3250)}, []float64{standardization["age"].Mean, standardization["age"].Scale}, 1e-10)
}

func TestEvaluationWithoutPrivacyEqualsThePooledOne(t *testing.T) {
	evaluation := newEvaluation(0)
	file := runQuery(t, evaluation, computeVectors(t, evaluation.ComputeValues, query.Scores{},
		query.Scores{RecordCount: 3, Metrics: map[string]float64{"squared_error": 2, "confusion_0_0": 2.0 / 3, "confusion_0_1": 1.0 / 3}},
		query.Scores{RecordCount: 1, Metrics: map[string]float64{"squared_error": 10, "confusion_0_0": 1}}), 0, 0)
	require.Equal(t, map[string]string{
		"records": "4", "squared_error": "4", "rmse": "2", "accuracy": "0.75",
		"class a: precision": "1", "class a: recall": "0.75", "class a: F1": "0.85714287", "class a: predicted as a": "3", "class a: predicted as b": "1",
		"class b: precision": "0", "class b: recall": "-", "class b: F1": "0", "class b: predicted as a": "0", "class b: predicted as b": "0",
	}, formatEstimates(t, file))
	_, err := evaluation.ComputeValues(query.Scores{RecordCount: 1})
	require.ErrorContains(t, err, `metric "squared_error" is absent`)
}

func TestExtremeRecordsReachExactlyTheClipNorm(t *testing.T) {
	extreme := query.Scores{RecordCount: 9, Metrics: map[string]float64{"squared_error": math.Inf(1), "confusion_1_0": 1}}
	for _, vector := range slices.Concat(
		computeVectors(t, newStatistics(2).ComputeValues, cells{"age": {"1e9", "80", "90"}, "sex": {"M", "M", "M"}}),
		computeVectors(t, newEvaluation(2).ComputeValues, extreme),
	) {
		require.InDelta(t, 1, floats.Norm(vector, 2), 1e-12)
	}
}

func TestMarginsCoverThePooledValueIn95PercentOfRounds(t *testing.T) {
	const deviceCount, trialCount, charge = 500, 250, 100 * protocol.DefaultPrivacyCharge
	statistics, evaluation, random := newStatistics(1), newEvaluation(1), rand.New(rand.NewPCG(1, 0))
	records, scores := make([]cells, deviceCount), make([]query.Scores, deviceCount)
	for i := range deviceCount {
		records[i] = cells{"age": {fmt.Sprint(30 + random.IntN(50))}, "sex": {[]string{"F", "M", "X", ""}[i%4]}}
		if i%10 == 0 {
			records[i]["age"][0] = ""
		}
		cell := query.FormatConfusionName(i%2, min(i%3, 1))
		scores[i] = query.Scores{RecordCount: 1, Metrics: map[string]float64{"squared_error": 2 * random.Float64(), cell: 1}}
	}
	for definition, vectors := range map[query.Definition][][]float64{
		statistics: computeVectors(t, statistics.ComputeValues, records...), evaluation: computeVectors(t, evaluation.ComputeValues, scores...),
	} {
		pooled := listEstimates(t, runQuery(t, definition, vectors, 0, 0))
		coverages := make([]float64, len(pooled))
		for seed := range byte(trialCount) {
			for i, estimate := range listEstimates(t, runQuery(t, definition, vectors, charge, seed)) {
				if math.Abs(estimate.Value-pooled[i].Value) <= estimate.Margin {
					coverages[i] += 1.0 / trialCount
				}
			}
		}
		t.Logf("%s: %.3f", definition.GetKind(), coverages)
		require.Greater(t, slices.Min(coverages), 0.9)
		// The margin of a reconciled count also covers the interval of the observed one, and so more than 95%.
		require.InDelta(t, 0.96, floats.Sum(coverages)/float64(len(coverages)), 0.02)
	}
}

func TestUnreadableNumberIsNotMissing(t *testing.T) {
	for _, cell := range []string{"80,5", "≥90", "High"} {
		_, err := newStatistics(0).ComputeValues(cells{"age": {cell}, "sex": {"F"}})
		require.ErrorContains(t, err, `column "age" has a cell with text or a decimal comma`)
	}
}
