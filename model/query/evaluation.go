package query

import (
	"errors"
	"fmt"
	"math"
)

// MaxClassCount bounds the classes of a confusion matrix.
const MaxClassCount = 32

// Names of metrics.
const (
	MetricLoss     = "loss"
	MetricAccuracy = "accuracy"
	// MetricSquaredError also gives a report the metric "rmse".
	MetricSquaredError = "squared_error"
)

// Evaluation asks how well the round's parent version predicts the devices' held-out records.
type Evaluation struct {
	RecordLimit
	Metrics []Metric `json:"metrics"`
	// Classes, if there are any, ask for a confusion matrix. They are in the order of the model's outputs.
	Classes []string `json:"classes,omitempty"`
}

// Metric is a mean over records.
type Metric struct {
	Name string `json:"name"`
	Range
}

// Scores are the result of an evaluation on one device. The zero value means that it has no held-out record.
type Scores struct {
	RecordCount int
	// Metrics has the mean over those records of each requested metric. For a confusion matrix, it has
	// the share of the records in each cell, under FormatConfusionName. An absent cell is 0.
	Metrics map[string]float64
}

// FormatConfusionName returns the key in Scores.Metrics of the records with the given class indexes.
func FormatConfusionName(actual, predicted int) string {
	return fmt.Sprintf("confusion_%d_%d", actual, predicted)
}

// GetKind implements Definition.
func (*Evaluation) GetKind() string { return KindEvaluation }

// CountValues implements Definition.
func (e *Evaluation) CountValues() int { return 1 + len(e.Metrics) + len(e.Classes)*len(e.Classes) }

func (e *Evaluation) validateFields() error {
	if len(e.Metrics) == 0 {
		return errors.New("evaluation has no metric")
	}
	if len(e.Classes) > MaxClassCount {
		return fmt.Errorf("evaluation has %d classes, above the limit of %d", len(e.Classes), MaxClassCount)
	}
	var names []string
	for _, metric := range e.Metrics {
		if err := metric.Validate(); err != nil {
			return fmt.Errorf("metric %q: %w", metric.Name, err)
		}
		names = append(names, metric.Name)
	}
	return checkDistinctNames("metric", names)
}

func (e *Evaluation) computeScale() float64 {
	return e.computeVectorScale(1 + len(e.Metrics) + min(len(e.Classes), 1))
}

// ComputeValues returns a device's vector.
func (e *Evaluation) ComputeValues(scores Scores) ([]float64, error) {
	if scores.RecordCount <= 0 {
		return make([]float64, e.CountValues()), nil
	}
	values := []float64{1}
	for _, metric := range e.Metrics {
		mean, ok := scores.Metrics[metric.Name]
		if !ok || math.IsNaN(mean) {
			return nil, fmt.Errorf("metric %q is absent or NaN", metric.Name)
		}
		values = append(values, metric.normalizeValue(mean, e.RecordLimit))
	}
	for actual := range e.Classes {
		for predicted := range e.Classes {
			values = append(values, scores.Metrics[FormatConfusionName(actual, predicted)])
		}
	}
	return scaleValues(values, e.computeScale()*e.computeRecordWeight(scores.RecordCount)*float64(scores.RecordCount)), nil
}

// ClassSummary describes the records of one class. A ratio is nil if its denominator has too few records.
type ClassSummary struct {
	Name      string    `json:"name"`
	Precision *Estimate `json:"precision"`
	Recall    *Estimate `json:"recall"`
	F1        *Estimate `json:"f1"`
	// Predictions is the class's row of the confusion matrix.
	Predictions []NamedEstimate `json:"predictions"`
}

func (e *Evaluation) fillReport(report *Report, recordCount noisySum, sums []noisySum) {
	for i, metric := range e.Metrics {
		mean := metric.estimateMean(sums[i], recordCount)
		report.Metrics = append(report.Metrics, NamedEstimate{metric.Name, mean})
		if metric.Name == MetricSquaredError && mean != nil {
			report.Metrics = append(report.Metrics, NamedEstimate{"rmse", mean.computeRoot()})
		}
	}
	for index := range e.Classes {
		report.Classes = append(report.Classes, e.summarizeClass(index, sums[len(e.Metrics):]))
	}
}

func (e *Evaluation) summarizeClass(index int, matrix []noisySum) ClassSummary {
	summary, size := ClassSummary{Name: e.Classes[index]}, len(e.Classes)
	var falseNegatives, falsePositives noisySum
	for other, name := range e.Classes {
		summary.Predictions = append(summary.Predictions, NamedEstimate{name, new(matrix[index*size+other].estimateCount())})
		if other != index {
			falseNegatives, falsePositives = falseNegatives.addSum(matrix[index*size+other]), falsePositives.addSum(matrix[other*size+index])
		}
	}
	truePositives, misclassified := matrix[index*size+index], falseNegatives.addSum(falsePositives)
	summary.Precision, summary.Recall = estimateShare(truePositives, falsePositives), estimateShare(truePositives, falseNegatives)
	summary.F1 = estimateShare(truePositives, noisySum{misclassified.value / 2, misclassified.variance / 4})
	return summary
}
