package dashboard

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandEvaluatorReadsTheLastLine(t *testing.T) {
	values, err := NewCommandEvaluator("echo loading; cat")(t.Context(), []byte(`{"auc": 0.75}`+"\r\n"))
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"auc": 0.75}, values)

	_, err = NewCommandEvaluator("cat")(t.Context(), []byte(`{"auc": "high"}`))
	require.ErrorContains(t, err, "expected a JSON object of numbers")
	_, err = NewCommandEvaluator("cat")(t.Context(), []byte(`{"auc": 0.75, "error": null}`))
	require.ErrorContains(t, err, "metric error is null")
	_, err = NewCommandEvaluator("echo no module >&2; false")(t.Context(), nil)
	require.ErrorContains(t, err, "(exit status 1): no module")
}

func TestSeriesIsBoundedAndReusesItsPoints(t *testing.T) {
	require.Equal(t, []uint64{3, 2, 1, 0}, listPlottedVersions(3))
	evaluationCount := 0
	series := &metricSeries{points: map[uint64]metricPoint{}, evaluate: func(context.Context, []byte) (map[string]float64, error) {
		evaluationCount++
		return map[string]float64{"loss": math.NaN()}, nil
	}}
	for head := uint64(1550); head < 1650; head++ {
		for _, version := range series.listMissingVersions(head) {
			series.evaluateVersion(t.Context(), version, nil)
		}
		points := series.getReport().Points
		require.LessOrEqual(t, len(points), maxPointCount+2)
		require.Equal(t, []uint64{0, head}, []uint64{points[0].Version, points[len(points)-1].Version})
		require.Equal(t, metricPoint{Error: "metric loss is NaN, expected a finite number"}, points[0])
	}
	// Head 1550 has 194 multiples of 8 and itself. Each later head adds only itself.
	require.Equal(t, 195+99, evaluationCount)
}

func TestSeriesKeepsEvaluationsThatOutlastARound(t *testing.T) {
	series := &metricSeries{points: map[uint64]metricPoint{}, evaluate: func(context.Context, []byte) (map[string]float64, error) {
		return map[string]float64{"loss": 1}, nil
	}}
	// Ten versions are published during each evaluation, and no head is a multiple of the stride.
	for i := range 20 {
		head := uint64(1001 + 10*i)
		missing := series.listMissingVersions(head)
		require.Len(t, series.getReport().Points, i)
		series.evaluateVersion(t.Context(), missing[0], nil)
	}
}
