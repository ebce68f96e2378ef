package query_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newDetailedEvaluation(classCount int) *query.Evaluation {
	return &query.Evaluation{
		RecordLimit: query.RecordLimit{MaxRecordCount: 1}, Metrics: []query.Metric{{Name: query.MetricLoss, Range: query.Range{Max: 1}}},
		IsDetailed: true, Classes: []string{"a", "b", "c"}[:classCount], Edges: []float64{0.1, 0.25, 0.5, 0.7},
	}
}

// generateScores returns one record per device, from a calibrated classifier.
func generateScores(deviceCount, classCount int) []query.Scores {
	scores, random := make([]query.Scores, deviceCount), rand.New(rand.NewPCG(1, 0))
	for i := range scores {
		probabilities := make([]float64, classCount)
		for class := range probabilities {
			probabilities[class] = math.Exp(random.NormFloat64() - float64(class))
		}
		floats.Scale(1/floats.Sum(probabilities), probabilities)
		class, _ := slices.BinarySearch(floats.CumSum(make([]float64, classCount), probabilities), random.Float64())
		scores[i] = query.Scores{
			RecordCount: 1, Metrics: map[string]float64{query.MetricLoss: -math.Log(probabilities[class])},
			Predictions: []query.Prediction{{ActualClass: class, Probabilities: probabilities}},
		}
	}
	return scores
}

// computePooledAUC compares all pairs of a true and a false prediction.
func computePooledAUC(scores []query.Scores) (area float64) {
	byTruth := map[bool][]float64{}
	for _, device := range scores {
		for class, probability := range device.Predictions[0].Probabilities {
			if isTrue := class == device.Predictions[0].ActualClass; class > 0 || len(device.Predictions[0].Probabilities) > 2 {
				byTruth[isTrue] = append(byTruth[isTrue], probability)
			}
		}
	}
	slices.Sort(byTruth[false])
	for _, probability := range byTruth[true] {
		lowerCount, _ := slices.BinarySearch(byTruth[false], probability)
		area += float64(lowerCount) / float64(len(byTruth[false])*len(byTruth[true]))
	}
	return area
}

func TestNoisyFiguresOfAClassifierAgreeAndCoverThePooledOnes(t *testing.T) {
	const deviceCount, trialCount = 1200, 200
	for _, classCount := range []int{2, 3} {
		evaluation, scores := newDetailedEvaluation(classCount), generateScores(deviceCount, classCount)
		vectors := computeVectors(t, evaluation.ComputeValues, scores...)
		pooled, missCounts := map[string]float64{}, map[string]int{}
		for _, estimate := range listEstimates(t, runQuery(t, evaluation, vectors, 0, 0)) {
			pooled[estimate.Name] = estimate.Value
		}
		pooled[query.MetricAUC] = computePooledAUC(scores)
		for seed := range byte(trialCount) {
			report := parseReport(t, runQuery(t, evaluation, vectors, protocol.DefaultPrivacyCharge, seed))
			var correctCount, totalCount float64
			for index, class := range report.Classes {
				correctCount += class.Predictions[index].Value
				for _, cell := range class.Predictions {
					totalCount += cell.Value
				}
			}
			require.InDelta(t, report.RecordCount.Value, totalCount, 1e-9)
			require.InDelta(t, correctCount/totalCount, report.Metrics[1].Value, 1e-9, report.Metrics[1].Name)
			for _, estimate := range report.ListEstimates() {
				if expected, ok := pooled[estimate.Name]; ok && estimate.Estimate != nil && math.Abs(estimate.Value-expected) > estimate.Margin {
					missCounts[estimate.Name]++
				}
			}
		}
		t.Logf("%d classes: misses in %d trials: %v", classCount, trialCount, missCounts)
		for name, count := range missCounts {
			require.Less(t, count, trialCount/10, name)
		}
	}
}

func TestEvaluationReportsTheClampedShare(t *testing.T) {
	evaluation, scores := newDetailedEvaluation(2), generateScores(4, 2)
	for i, loss := range []float64{0, 0.5, 1, 9} {
		scores[i].Metrics[query.MetricLoss] = loss
	}
	report := parseReport(t, runQuery(t, evaluation, computeVectors(t, evaluation.ComputeValues, scores...), 0, 0))
	require.Equal(t, "0.25", report.ClampedShares[0].String())
	require.Contains(t, strings.Join(report.ListNotes(), " "), `"loss" is biased`)
}

func TestExtremePredictionReachesExactlyTheClipNorm(t *testing.T) {
	for _, probabilities := range [][]float64{{0, 1}, {0, 0.5, 0.5}} {
		evaluation := newDetailedEvaluation(len(probabilities))
		scores := query.Scores{RecordCount: 1, Metrics: map[string]float64{query.MetricLoss: math.Inf(1)}, Predictions: []query.Prediction{{Probabilities: probabilities}}}
		require.InDelta(t, 1, floats.Norm(computeVectors(t, evaluation.ComputeValues, scores)[0], 2), 1e-12)
		probabilities[0] = math.NaN()
		_, err := evaluation.ComputeValues(scores)
		require.ErrorContains(t, err, "probabilities from 0 to 1")
	}
}

func TestPredictedMarginsAreThoseOfARound(t *testing.T) {
	const deviceCount = 2000
	evaluation, scores := newDetailedEvaluation(2), generateScores(deviceCount, 2)
	all := query.Scores{RecordCount: deviceCount, Metrics: map[string]float64{query.MetricLoss: 0.4}}
	for _, device := range scores {
		all.Predictions = append(all.Predictions, device.Predictions...)
	}
	predicted, err := evaluation.PredictReport(all, deviceCount, privacy.ComputeNoiseDeviation(protocol.DefaultPrivacyCharge))
	require.NoError(t, err)
	actual := parseReport(t, runQuery(t, evaluation, computeVectors(t, evaluation.ComputeValues, scores...), protocol.DefaultPrivacyCharge, 0))
	for i, metric := range actual.Metrics {
		require.InEpsilon(t, metric.Margin, predicted.Metrics[i].Margin, 0.2, metric.Name)
	}
}

func TestClampedMetricStaysInItsRangeWithoutPrivacy(t *testing.T) {
	evaluation := &query.Evaluation{IsDetailed: true, Metrics: []query.Metric{
		{Name: "loss", Range: query.Range{Max: 1}}, {Name: "recall", Range: query.Range{Max: 1}, IsClamped: true},
	}}
	vectors := computeVectors(t, evaluation.ComputeValues,
		query.Scores{RecordCount: 1, Metrics: map[string]float64{"loss": 9, "recall": 1e5}}, query.Scores{RecordCount: 3, Metrics: map[string]float64{"loss": 1, "recall": 0.5}})
	require.Equal(t, map[string]string{"records": "4", "loss": "3", "recall": "0.625", "clamped share: recall": "0.25"},
		formatEstimates(t, runQuery(t, evaluation, vectors, 0, 0)))
}
