package train

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/stat"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// convertDecimal turns the float32 0.1 into 0.1, and not into 0.10000000149.
func convertDecimal(value float32) float64 {
	converted, _ := strconv.ParseFloat(formatNumber(value), 64)
	return converted
}

// ListPredictors describes each input column of the model, with its means and scales.
func (s *Spec) ListPredictors() (predictors []query.Variable) {
	for _, input := range s.listInputs() {
		if len(predictors) == 0 || predictors[len(predictors)-1].Name != input.Name {
			predictors = append(predictors, query.NewVariable(query.Column{Name: input.Name, Categories: s.Categories[input.Name]}))
		}
		if predictor := predictors[len(predictors)-1]; len(predictor.Categories) == 0 {
			predictor.Centers[0], predictor.Scales[0] = convertDecimal(input.Mean), convertDecimal(input.Scale)
		} else if index := input.CategoryNumber - 2; index >= 0 {
			predictor.Centers[index], predictor.Scales[index] = convertDecimal(input.Mean), convertDecimal(input.Scale)
		}
	}
	return predictors
}

// GetFollowUp returns nil unless the model has Survival.
func (s *Spec) GetFollowUp() *query.FollowUp {
	if s.Survival == nil {
		return nil
	}
	followUp := &query.FollowUp{TimeColumn: s.Survival.TimeColumn}
	for _, end := range s.Survival.IntervalEnds {
		followUp.IntervalEnds = append(followUp.IntervalEnds, convertDecimal(end))
	}
	return followUp
}

// GetOutcome describes the label, which must be a number or have two classes.
func (s *Spec) GetOutcome() (query.Variable, error) {
	switch len(s.Classes) {
	case 0:
		return query.Variable{Name: s.Label.Name, Centers: []float64{convertDecimal(s.Label.Mean)}, Scales: []float64{convertDecimal(s.Label.Scale)}}, nil
	case 2:
		return query.Variable{Name: s.Label.Name, Categories: s.Classes}, nil
	}
	return query.Variable{}, fmt.Errorf("label %q has %d classes, expected 2 or a number", s.Label.Name, len(s.Classes))
}

// syntheticRecords describe a model without any patient's records. Each has one prediction per interval of Survival, and otherwise one.
type syntheticRecords struct {
	valuesByColumn map[string][]float64
	// predictions are values of the label, probabilities of the second class, or hazards.
	predictions []float64
}

// predictSyntheticRecords requires a model without a preset, whose label is a number or has two classes.
func (s *Spec) predictSyntheticRecords(parameters []float32, recordCount int) (syntheticRecords, error) {
	records, network := syntheticRecords{valuesByColumn: query.DrawValues(s.ListPredictors(), recordCount)}, s.mustCompile()
	var columns [][]float32
	for _, column := range s.listColumns() {
		values := make([]float32, recordCount)
		for i, value := range records.valuesByColumn[column.Name] {
			values[i] = float32(value)
		}
		columns = append(columns, values)
	}
	examples, _ := network.buildExamples(context.Background(), columns) // Only the end of its context makes it fail.
	outputs, err := network.Program.ComputeOutputs(context.Background(), parameters[:network.Program.ParameterCount], examples.Inputs)
	predictionSize := network.Program.OutputSize
	if s.Survival != nil {
		predictionSize = 1
	}
	for output := range slices.Chunk(outputs, predictionSize) {
		if len(s.Classes) == 0 {
			records.predictions = append(records.predictions, float64(s.Label.Mean)+float64(s.Label.Scale)*float64(output[0]))
		} else {
			records.predictions = append(records.predictions, graph.ComputeProbabilities(output)[1])
		}
	}
	if err == nil && slices.ContainsFunc(records.predictions, func(value float64) bool { return math.IsNaN(value) || math.IsInf(value, 0) }) {
		err = errors.New("model has diverged, and its predictions are not finite: roll the study back")
	}
	return records, err
}

// FitStart starts regression, whose design is valid and has columns of s, at the model with the given parameters.
func (s *Spec) FitStart(regression *query.Regression, parameters []float32) error {
	records, err := s.predictSyntheticRecords(parameters, query.SyntheticRecordCount)
	if err == nil {
		regression.FitStart(records.valuesByColumn, records.predictions)
	}
	return err
}

// PredictHazards returns the model's hazard in each interval of Survival, among the synthetic records that are at risk in it.
func (s *Spec) PredictHazards(parameters []float32) ([]float64, error) {
	records, err := s.predictSyntheticRecords(parameters, query.SyntheticRecordCount)
	hazards, atRiskSums := make([]float64, s.countOutputs()), make([]float64, s.countOutputs())
	for predicted := range slices.Chunk(records.predictions, len(hazards)) {
		atRisk := 1.0
		for i, hazard := range predicted {
			hazards[i], atRiskSums[i], atRisk = hazards[i]+atRisk*hazard, atRiskSums[i]+atRisk, atRisk*(1-hazard)
		}
	}
	for i, sum := range atRiskSums {
		hazards[i] /= max(sum, 1)
	}
	return hazards, err
}

// GetAssumptions describes a round in which every device has one record.
func (p EvaluationPlan) GetAssumptions() query.Assumptions {
	assumptions := query.Assumptions{PatientCount: float64(p.DeviceCount)}
	if p.Charge > 0 {
		assumptions.NoiseDeviation = privacy.ComputeNoiseDeviation(p.Charge)
	}
	return assumptions
}

// PredictScores is GetAssumptions for the held-out records. They have the predictions of a built-in binary
// classifier with the given parameters, which is assumed to be calibrated. For any other model, or one that has diverged, they are those of PredictMetrics.
func (p EvaluationPlan) PredictScores(evaluation *query.Evaluation, parameters []float32) query.Assumptions {
	// Quantiles of this many records have an error of about 0.003. A graph may take far longer for each.
	const recordCount = 30_000
	assumptions := p.GetAssumptions()
	assumptions.PatientCount, assumptions.Scores = p.EstimatePatientCount(), buildTypicalScores(evaluation)
	if p.Spec == nil || len(p.Spec.Classes) != 2 {
		return assumptions
	}
	count := recordCount / p.Spec.countOutputs() * 2
	if p.Spec.Graph != "" {
		count = min(count, query.SyntheticRecordCount)
	}
	records, err := p.Spec.predictSyntheticRecords(parameters, count)
	if err != nil {
		return assumptions
	}
	scores, eventDeficit := query.Scores{RecordCount: len(records.predictions), Metrics: assumptions.Scores.Metrics}, 0.5
	for _, probability := range slices.Sorted(slices.Values(records.predictions)) {
		eventDeficit += probability
		scores.Predictions = append(scores.Predictions, query.Prediction{ActualClass: int(eventDeficit), Probabilities: []float64{1 - probability, probability}})
		eventDeficit -= math.Floor(eventDeficit)
	}
	assumptions.Scores = scores
	return assumptions
}

// NewRanking returns the form of a Ranking that has the lower predicted margin. It takes a detailed evaluation of two classes, and the result of PredictScores.
func (p EvaluationPlan) NewRanking(evaluation *query.Evaluation, assumptions query.Assumptions) (*query.Ranking, error) {
	const minBinCount, maxBinCount, minEdge = 4, 128, 1e-12
	histogram := &query.Ranking{RecordLimit: evaluation.RecordLimit, Edges: evaluation.Edges}
	ranks := &query.Ranking{RecordLimit: evaluation.RecordLimit, SumsRanks: true}
	var probabilities, weights []float64
	for _, prediction := range assumptions.Scores.Predictions {
		probabilities, weights = append(probabilities, prediction.Probabilities[1]), append(weights, prediction.Probabilities[0]+minEdge)
	}
	stat.SortWeighted(probabilities, weights)
	binCount := min(max(math.Round(2*math.Sqrt(p.computeResolution())), minBinCount), maxBinCount)
	for i := 1.0; i < binCount; i++ {
		ranks.Edges = append(ranks.Edges, min(max(stat.Quantile(i/binCount, stat.Empirical, probabilities, weights), minEdge), 1-minEdge))
	}
	// Over several rounds, the noise falls and the error of the bins remains.
	const roundCount = 4
	best, bestMargin := histogram, math.Inf(1)
	for _, ranking := range []*query.Ranking{histogram, ranks} {
		report, err := query.PredictReport(ranking, assumptions, roundCount)
		if err != nil {
			return nil, err
		}
		if area := report.Metrics[0].Estimate; area != nil && area.Margin < bestMargin {
			best, bestMargin = ranking, area.Margin
		}
	}
	return best, nil
}
