package train

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// EvaluationPlan holds what decides how much detail an evaluation can resolve. journal/decisions/evaluation.md derives its rules.
type EvaluationPlan struct {
	// Spec is nil unless the model is built in.
	Spec *Spec
	// Classes are those of a model that is not built in, if its devices return probabilities.
	Classes     []string
	DeviceCount uint32
	// Charge is 0 without privacy.
	Charge uint64
}

// EstimatePatientCount returns the number of devices with a held-out record, if each has one record.
func (p EvaluationPlan) EstimatePatientCount() float64 {
	if p.Spec == nil {
		return float64(p.DeviceCount)
	}
	return float64(p.DeviceCount) * cmp.Or(p.Spec.HoldoutShare, 1)
}

// computeResolution returns the patient count in standard deviations of the noise, or 0 without privacy.
func (p EvaluationPlan) computeResolution() float64 {
	if p.Charge == 0 {
		return 0
	}
	return p.EstimatePatientCount() / privacy.ComputeNoiseDeviation(p.Charge)
}

// NewEvaluation asks for all that Metrics.Scores holds. parameters are those of the built-in model to evaluate, or nil.
func (p EvaluationPlan) NewEvaluation(parameters []float32) *query.Evaluation {
	// A range ends at four times the loss of a model that has learned nothing, or later if the noise allows:
	// clamping a calibrated model's cross-entropy at x lowers its mean by about exp(-x).
	const minLossRatio = 4
	lossLimit := math.Log(p.computeResolution())
	metric, classes := query.Metric{Name: query.MetricLoss, Range: query.Range{Max: max(minLossRatio, lossLimit)}}, p.Classes
	if p.Spec != nil && len(p.Spec.Classes) == 0 {
		metric.Name, metric.Max = query.MetricSquaredError, metric.Max*math.Pow(float64(p.Spec.Label.Scale), 2)
	} else if p.Spec != nil {
		classes, metric.Max = p.Spec.Classes, max(minLossRatio*math.Log(float64(len(p.Spec.Classes))), lossLimit)
	}
	evaluation := &query.Evaluation{Metrics: []query.Metric{metric}, IsDetailed: true}
	if p.Spec != nil && len(classes) > query.MaxClassCount {
		evaluation.Metrics = append(evaluation.Metrics, query.Metric{Name: query.MetricAccuracy, Range: query.Range{Max: 1}})
	} else if len(classes) > 0 {
		evaluation.Classes, evaluation.Edges = classes, p.listEdges(parameters)
	}
	return evaluation
}

func (p EvaluationPlan) listEdges(parameters []float32) (edges []float64) {
	computeQuantile := func(share float64) float64 { return share }
	if p.Spec != nil && parameters != nil {
		computeQuantile = p.Spec.newQuantileFunction(parameters)
	}
	if p.Charge == 0 {
		// Equal steps of the log odds resolve the predictions even if the quantiles are far off.
		const binCount, logOddsWidth = query.MaxBinCount / 2, 18
		for i := 1.0; i < binCount; i++ {
			edges = append(edges, roundToDigits(computeQuantile(i/binCount), 4), roundToDigits(1/(1+math.Exp(logOddsWidth*(0.5-i/binCount))), 4))
		}
	} else {
		// Each bin adds noise to the AUC. This many keep the bias from ties at about a quarter of the margin.
		binCount := min(max(math.Ceil(math.Pow(p.computeResolution()/2, 0.4)), 4), query.MaxBinCount/2)
		for i := 1.0; i < binCount; i++ {
			if edge := roundToDigits(computeQuantile(i/binCount), 2); math.Abs(edge-0.5) > 0.2/binCount {
				edges = append(edges, edge)
			}
		}
	}
	edges = slices.DeleteFunc(append(edges, 0.5), func(edge float64) bool { return !(edge > 0 && edge < 1) })
	slices.Sort(edges)
	return slices.Compact(edges)
}

// newQuantileFunction describes the probabilities that the model predicts for standard normal inputs, and so
// needs no records. The predictions that should prove true have half of the weight, even for a rare outcome.
func (s *Spec) newQuantileFunction(parameters []float32) func(share float64) float64 {
	const rowCount = 1000
	program, random := s.mustCompile().Program, rand.New(rand.NewPCG(0, 0))
	inputs, predictionSize := make([]float32, rowCount*program.InputSize), program.OutputSize
	for i := range inputs {
		inputs[i] = float32(random.NormFloat64())
	}
	if s.Survival != nil {
		predictionSize = 1
	}
	allOutputs, _ := program.ComputeOutputs(context.Background(), parameters[:program.ParameterCount], inputs) // A valid Spec has no error.
	var probabilities, weights []float64
	for outputs := range slices.Chunk(allOutputs, predictionSize) {
		predicted := graph.ComputeProbabilities(outputs)
		if len(predicted) == 2 {
			predicted = predicted[1:]
		}
		probabilities = append(probabilities, slices.DeleteFunc(predicted, func(value float64) bool { return !(value > 0 && float32(value) < 1) })...)
	}
	probabilities = append(probabilities, 0.5) // A diverged model has no others.
	slices.Sort(probabilities)
	mean := stat.Mean(probabilities, nil)
	for _, probability := range probabilities {
		weights = append(weights, probability/mean+(1-probability)/(1-mean))
	}
	return func(share float64) float64 { return stat.Quantile(share, stat.Empirical, probabilities, weights) }
}

// PredictMetrics returns the metrics, with their margins, of a typical model. Its loss is an eighth of the range.
// If it classifies, it is calibrated and has an accuracy of 75%. Charge must be positive.
func (p EvaluationPlan) PredictMetrics() ([]query.NamedEstimate, error) {
	evaluation := p.NewEvaluation(nil)
	report, err := evaluation.PredictReport(buildTypicalScores(evaluation), p.EstimatePatientCount(), privacy.ComputeNoiseDeviation(p.Charge))
	if err != nil {
		return nil, err
	}
	return report.Metrics, nil
}

func buildTypicalScores(evaluation *query.Evaluation) query.Scores {
	const recordCount, levelCount = 200, 10
	scores := query.Scores{RecordCount: recordCount, Metrics: map[string]float64{}}
	for _, metric := range evaluation.Metrics {
		scores.Metrics[metric.Name] = metric.Min + (metric.Max-metric.Min)/8
	}
	for i := 0; i < recordCount && len(evaluation.Classes) > 1; i++ {
		prediction, level := query.Prediction{Probabilities: make([]float64, len(evaluation.Classes))}, i%levelCount
		prediction.Probabilities[1] = (float64(level) + 0.5) / levelCount
		prediction.Probabilities[0] = 1 - prediction.Probabilities[1]
		if i/levelCount <= 2*level {
			prediction.ActualClass = 1
		}
		scores.Predictions = append(scores.Predictions, prediction)
	}
	return scores
}
