package train

import (
	"maps"
	"math"
	"slices"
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
	examples examples
}

// NewEvaluator prepares the evaluation on a table, which must have every column of s.
func (s *Spec) NewEvaluator(table *Table) *Evaluator {
	var columns [][]float32
	for _, column := range s.listColumns() {
		columns = append(columns, table.ReadField(column.Field)[column.Name])
	}
	return &Evaluator{spec: s, examples: s.buildExamples(columns)}
}

// EvaluateParameters scores the parameters of a model that has the evaluator's Spec.
func (e *Evaluator) EvaluateParameters(parameters []float32) Metrics {
	network := e.spec.newNetwork(parameters, evaluationBatchSize)
	rowCount := e.examples.inputs.Rows
	predictions := make([]float32, 0, rowCount)
	for start := 0; start < rowCount; start += evaluationBatchSize {
		outputs := network.computeOutputs(sliceRows(e.examples.inputs, start, min(start+evaluationBatchSize, rowCount)))
		for row := range outputs.Rows {
			if values := getRow(outputs, row); network.isClassifier {
				// Index returns -1 if the logits have overflowed to NaN.
				predictions = append(predictions, float32(max(0, slices.Index(values, slices.Max(values)))))
			} else {
				predictions = append(predictions, values[0])
			}
		}
	}
	if network.isClassifier {
		return scoreClasses(e.spec.Classes, e.examples.targets, predictions)
	}
	var squaredError float64
	for row, target := range e.examples.targets {
		residual := float64(predictions[row] - target)
		squaredError += residual * residual
	}
	return Metrics{RMSE: float64(e.spec.Label.Scale) * math.Sqrt(squaredError/float64(rowCount))}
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
