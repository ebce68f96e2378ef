package train

import (
	"maps"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// evaluationBatchSize keeps a batch in the L1 cache, and BLAS on one goroutine.
const evaluationBatchSize = 64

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
	examples examples
}

// NewEvaluator prepares the evaluation on a table, which must have every column of s.
func (s *Spec) NewEvaluator(table *Table) *Evaluator {
	var columns [][]float32
	for _, column := range s.listColumns() {
		columns = append(columns, table.ReadField(column.Field)[column.Name])
	}
	return &Evaluator{spec: s, table: table, examples: s.buildExamples(columns)}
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
	return e.EvaluateParameters(model.Parameters), nil
}

// EvaluateParameters scores the parameters of a model that has the evaluator's Spec.
func (e *Evaluator) EvaluateParameters(parameters []float32) Metrics {
	if len(e.spec.Classes) > 0 {
		return e.evaluateClassifier(parameters)
	}
	rowCount, squaredError := len(e.examples.targets), 0.0
	e.forEachOutput(parameters, func(outputs []float32, target float32) {
		squaredError += math.Pow(float64(e.spec.Label.Scale)*float64(outputs[0]-target), 2) / float64(rowCount)
	})
	scores := query.Scores{RecordCount: rowCount, Metrics: map[string]float64{query.MetricSquaredError: squaredError}}
	return Metrics{RMSE: math.Sqrt(squaredError), Scores: scores}
}

func (e *Evaluator) forEachOutput(parameters []float32, handle func(outputs []float32, target float32)) {
	network, rowCount := e.spec.newNetwork(parameters, evaluationBatchSize), len(e.examples.targets)
	for start := 0; start < rowCount; start += evaluationBatchSize {
		outputs := network.computeOutputs(sliceRows(e.examples.inputs, start, min(start+evaluationBatchSize, rowCount)))
		for row := range outputs.Rows {
			handle(getRow(outputs, row), e.examples.targets[start+row])
		}
	}
}

func (e *Evaluator) evaluateClassifier(parameters []float32) Metrics {
	var predictions []float32
	var details []query.Prediction
	means := map[string]float64{}
	confusion := map[[2]int]float64{}
	rowShare := 1 / float64(len(e.examples.targets))
	e.forEachOutput(parameters, func(outputs []float32, target float32) {
		// Index returns -1 if the logits have overflowed to NaN.
		predicted := max(0, slices.Index(outputs, slices.Max(outputs)))
		predictions = append(predictions, float32(predicted))
		confusion[[2]int{int(target), predicted}]++
		applySoftmax(outputs)
		probabilities := make([]float64, len(outputs))
		for i, output := range outputs {
			probabilities[i] = float64(output)
		}
		details = append(details, query.Prediction{ActualClass: int(target), Probabilities: probabilities})
		means[query.MetricLoss] -= rowShare * math.Log(float64(max(outputs[int(target)], math.SmallestNonzeroFloat32)))
	})
	for cell, count := range confusion {
		means[query.FormatConfusionName(cell[0], cell[1])] = rowShare * count
	}
	metrics := scoreClasses(e.spec.Classes, e.examples.targets, predictions)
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
