package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newNoisyReport(definition Definition, sums []float64, deviation float64, random *rand.Rand) *Report {
	result := tensor.QueryResult{NoiseDeviation: deviation}
	for _, sum := range sums {
		result.Sums = append(result.Sums, tensor.FixedWidthFloat(sum+deviation*random.NormFloat64()))
	}
	return newReport(definition, result)
}

// requireCoverage counts only printed figures. Their margins must cover 94% together,
// and each figure's 95%, less four standard errors of its sample. findPooled may override the figure without noise.
func requireCoverage(t *testing.T, definition Definition, sums []float64, findPooled func(name string) (float64, bool)) {
	const roundCount = 3000
	random, pooled := rand.New(rand.NewPCG(1, 0)), map[string]float64{}
	for _, estimate := range newNoisyReport(definition, sums, 0, random).ListEstimates() {
		if estimate.Estimate != nil {
			pooled[estimate.Name] = estimate.Value
		}
	}
	printedCounts, missCounts := map[string]float64{}, map[string]float64{}
	for range roundCount {
		for _, estimate := range newNoisyReport(definition, sums, privacy.ComputeNoiseDeviation(protocol.DefaultPrivacyCharge), random).ListEstimates() {
			expected, isDefined := findPooled(estimate.Name)
			if !isDefined {
				expected, isDefined = pooled[estimate.Name]
			}
			if !isDefined || estimate.Estimate == nil {
				continue
			}
			// The intervals of calibration differ between rounds, and count as one figure.
			figure, _, _ := strings.Cut(estimate.Name, " where predicted ")
			for _, name := range []string{figure, "all"} {
				if printedCounts[name]++; !(math.Abs(estimate.Value-expected) <= estimate.Margin+1e-5) {
					missCounts[name]++
				}
			}
		}
	}
	minCoverage, minName := 1.0, ""
	for name, count := range printedCounts {
		coverage := 1 - missCounts[name]/count
		require.GreaterOrEqual(t, coverage, 0.95-4*math.Sqrt(0.05*0.95/count), "%s, printed %v times", name, count)
		if coverage < minCoverage {
			minCoverage, minName = coverage, name
		}
	}
	coverage := 1 - missCounts["all"]/printedCounts["all"]
	t.Logf("coverage %.3f of %v figures; lowest %.3f of %v for %q", coverage, printedCounts["all"], minCoverage, printedCounts[minName], minName)
	require.GreaterOrEqual(t, coverage, 0.94)
}

func TestMarginsCoverPrintedStatistics(t *testing.T) {
	statistics := &Statistics{RecordLimit: RecordLimit{1}}
	intervals := map[string]Range{"low": {1, 30}, "high": {190, 200}, "middle": {45, 155}, "minimum": {0, 0}, "ends": {-1000, 1200}}
	for _, name := range []string{"low", "high", "middle", "minimum", "ends"} {
		statistics.Columns = append(statistics.Columns, Column{Name: name, Range: Range{0, 200}, BinCount: 2})
	}
	for _, patientCount := range []int{20, 60, 100, 300, 2000} {
		t.Run(fmt.Sprint(patientCount), func(t *testing.T) {
			t.Parallel()
			sums := make([]float64, statistics.CountValues())
			for i := range patientCount {
				record := map[string][]string{}
				for name, interval := range intervals {
					record[name] = []string{fmt.Sprint(interval.Min + (interval.Max-interval.Min)*float64(i)/float64(patientCount))}
				}
				values, err := statistics.ComputeValues(record)
				require.NoError(t, err)
				floats.Add(sums, values)
			}
			requireCoverage(t, statistics, sums, func(string) (float64, bool) { return 0, false })
		})
	}
}

// pooledPredictions has the probabilities that proved false, and those that proved true.
type pooledPredictions struct{ negatives, positives []float64 }

func (p pooledPredictions) computeAUC() (area float64) {
	for _, positive := range p.positives {
		area += float64(floats.Count(func(negative float64) bool { return negative < positive }, p.negatives))
	}
	return area / float64(len(p.negatives)*len(p.positives))
}

func (p pooledPredictions) findCalibration(name string) (share float64, isFound bool) {
	var low, high float64
	if _, err := fmt.Sscanf(name, "calibration: observed where predicted %g to %g", &low, &high); err != nil {
		return 0, false
	}
	isInside := func(probability float64) bool { return probability > low && probability <= high }
	positiveCount, negativeCount := floats.Count(isInside, p.positives), floats.Count(isInside, p.negatives)
	return float64(positiveCount) / float64(positiveCount+negativeCount), positiveCount+negativeCount > 0
}

// sumPredictions evaluates an accurate classifier, whose logits are multiplied by logitScale. Class 0 is the most frequent.
func sumPredictions(t *testing.T, evaluation *Evaluation, patientCount int, logitScale float64) (sums []float64, pooled pooledPredictions) {
	random, classCount := rand.New(rand.NewPCG(2, 0)), len(evaluation.Classes)
	sums = make([]float64, evaluation.CountValues())
	for range patientCount {
		prediction := Prediction{max(0, random.IntN(2*classCount)-classCount), make([]float64, classCount)}
		for class := range classCount {
			prediction.Probabilities[class] = math.Exp(logitScale * random.NormFloat64())
		}
		prediction.Probabilities[prediction.ActualClass] *= math.Exp(2 * logitScale)
		floats.Scale(0.999999/floats.Sum(prediction.Probabilities), prediction.Probabilities)
		for class, probability := range prediction.Probabilities {
			switch {
			case classCount == 2 && class == 0:
			case class == prediction.ActualClass:
				pooled.positives = append(pooled.positives, probability)
			default:
				pooled.negatives = append(pooled.negatives, probability)
			}
		}
		residual := 1 - prediction.Probabilities[prediction.ActualClass]
		values, err := evaluation.ComputeValues(Scores{RecordCount: 1, Metrics: map[string]float64{MetricSquaredError: residual * residual}, Predictions: []Prediction{prediction}})
		require.NoError(t, err)
		floats.Add(sums, values)
	}
	return sums, pooled
}

func newClassification(classCount int, limit RecordLimit) *Evaluation {
	return &Evaluation{
		RecordLimit: limit, Metrics: []Metric{{Name: MetricSquaredError, Range: Range{0, 4}}}, IsDetailed: true,
		Classes: []string{"a", "b", "c", "d", "e"}[:classCount], Edges: []float64{0.25, 0.5, 0.75},
	}
}

func TestMarginsCoverPrintedEvaluations(t *testing.T) {
	for _, classCount := range []int{2, 5} {
		for _, patientCount := range []int{20, 60, 100, 300, 2000} {
			t.Run(fmt.Sprint(classCount, patientCount), func(t *testing.T) {
				t.Parallel()
				evaluation := newClassification(classCount, RecordLimit{1})
				sums, pooled := sumPredictions(t, evaluation, patientCount, 2)
				area := pooled.computeAUC()
				requireCoverage(t, evaluation, sums, func(name string) (float64, bool) {
					if name == MetricAUC {
						return area, true
					}
					return pooled.findCalibration(name)
				})
			})
		}
	}
}

func TestMarginOfTheAUCCoversAnyOrderWithinABin(t *testing.T) {
	for _, noiseDeviation := range []float64{0, 0.01} {
		for _, logitScale := range []float64{0.01, 5} {
			evaluation := newClassification(2, RecordLimit{1})
			sums, pooled := sumPredictions(t, evaluation, 1000, logitScale)
			area := newNoisyReport(evaluation, sums, noiseDeviation, rand.New(rand.NewPCG(1, 0))).Metrics[3]
			require.Equal(t, MetricAUC, area.Name)
			require.InDelta(t, pooled.computeAUC(), area.Value, area.Margin)
		}
	}
}
