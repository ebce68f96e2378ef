package train

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Metrics describe a model's predictions on a table.
type Metrics struct {
	// Accuracy and F1ByClass are set for classification. F1ByClass has the classes that occur in the table.
	Accuracy  float64
	F1ByClass map[string]float64
	// RMSE is set for regression, in the unit of the label.
	RMSE float64
	// Scores answer the query of NewEvaluation.
	Scores query.Scores
}

// ComputeSummary returns one figure to plot: the mean F1 of the classes, or the RMSE.
func (m Metrics) ComputeSummary() (name string, value float64) {
	if m.F1ByClass == nil {
		return "RMSE", m.RMSE
	}
	for _, score := range slices.Sorted(maps.Values(m.F1ByClass)) {
		value += score
	}
	return "macro F1", value / float64(len(m.F1ByClass))
}

// Evaluator scores model versions on one table. It is safe for concurrent use.
type Evaluator struct {
	spec     *Spec
	table    *Table
	network  *Network
	examples graph.Examples
}

// NewEvaluator prepares the evaluation on a table, which must have every column of s. s must be valid.
func (s *Spec) NewEvaluator(table *Table) *Evaluator { return s.mustCompile().newEvaluator(table) }

func (n *Network) newEvaluator(table *Table) *Evaluator {
	var columns [][]float32
	valuesByField := map[string]FieldValues{}
	for _, column := range n.spec.listColumns() {
		if valuesByField[column.Field] == nil {
			valuesByField[column.Field] = table.ReadField(column.Field)
		}
		columns = append(columns, valuesByField[column.Field][column.Name])
	}
	e := &Evaluator{spec: n.spec, table: table, network: n}
	e.examples, _ = e.network.buildExamples(context.Background(), columns) // Only the end of its context makes it fail.
	return e
}

// EvaluateModel scores a version of the evaluator's study, whose standardization may differ from that of its Spec.
func (e *Evaluator) EvaluateModel(model *tensor.Model) (Metrics, error) {
	spec, err := ParseSpec(model)
	if err != nil {
		return Metrics{}, err
	}
	if !slices.Equal(spec.listColumns(), e.spec.listColumns()) {
		e = spec.NewEvaluator(e.table)
	}
	return e.evaluateParameters(context.Background(), model.Parameters)
}

// EvaluateParameters scores the parameters of a model that has the evaluator's Spec. It panics if their count differs.
func (e *Evaluator) EvaluateParameters(parameters []float32) Metrics {
	metrics, err := e.evaluateParameters(context.Background(), parameters)
	if err != nil {
		panic(fmt.Sprint("evaluate parameters: ", err))
	}
	return metrics
}

func (e *Evaluator) evaluateParameters(ctx context.Context, parameters []float32) (Metrics, error) {
	program, targets := e.network.Program, e.examples.Targets
	outputs, err := program.ComputeOutputs(ctx, parameters[:min(len(parameters), program.ParameterCount)], e.examples.Inputs)
	switch {
	case err != nil:
		return Metrics{}, err
	case e.spec.Survival != nil:
		outputs, targets = listIntervalsAtRisk(outputs, targets, program.OutputSize)
		return e.evaluateClassifier(outputs, targets, 1), nil
	case len(e.spec.Classes) > 0:
		return e.evaluateClassifier(outputs, targets, program.OutputSize), nil
	}
	squaredError := 0.0
	for row, target := range targets {
		squaredError += math.Pow(float64(e.spec.Label.Scale)*float64(outputs[row]-target), 2) / float64(len(targets))
	}
	scores := query.Scores{RecordCount: len(targets), Metrics: map[string]float64{query.MetricSquaredError: squaredError}}
	return Metrics{RMSE: math.Sqrt(squaredError), Scores: scores}, nil
}

func (e *Evaluator) evaluateClassifier(outputs, targets []float32, outputSize int) Metrics {
	var predictions []float32
	var details []query.Prediction
	means := map[string]float64{}
	confusion := map[[2]int]float64{}
	rowShare := 1 / float64(len(targets))
	for row, target := range targets {
		probabilities := graph.ComputeProbabilities(outputs[row*outputSize:][:outputSize])
		// Index returns -1 if the logits have overflowed to NaN.
		predicted := max(0, slices.Index(probabilities, slices.Max(probabilities)))
		predictions = append(predictions, float32(predicted))
		confusion[[2]int{int(target), predicted}]++
		details = append(details, query.Prediction{ActualClass: int(target), Probabilities: probabilities})
		means[query.MetricLoss] -= rowShare * math.Log(max(probabilities[int(target)], math.SmallestNonzeroFloat32))
	}
	for cell, count := range confusion {
		means[query.FormatConfusionName(cell[0], cell[1])] = rowShare * count
	}
	metrics := scoreClasses(e.spec.Classes, targets, predictions)
	means[query.MetricAccuracy], metrics.Scores = metrics.Accuracy, query.Scores{RecordCount: len(predictions), Metrics: means, Predictions: details}
	return metrics
}

func scoreClasses(classes []string, targets, predictions []float32) Metrics {
	counts := make([]struct{ actual, predicted, correct float64 }, len(classes))
	for row, target := range targets {
		counts[int(target)].actual++
		counts[int(predictions[row])].predicted++
		if target == predictions[row] {
			counts[int(target)].correct++
		}
	}
	metrics := Metrics{F1ByClass: map[string]float64{}}
	for i, count := range counts {
		metrics.Accuracy += count.correct
		if count.actual > 0 {
			metrics.F1ByClass[classes[i]] = 2 * count.correct / (count.actual + count.predicted)
		}
	}
	metrics.Accuracy /= float64(len(targets))
	return metrics
}
