package query

import (
	"cmp"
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
	// MetricAUC is the area under the ROC curve. With more than two classes, it is the micro average of one class against the rest.
	MetricAUC = "auc"
)

// Evaluation asks how well the round's parent version predicts the devices' held-out records.
type Evaluation struct {
	RecordLimit
	Metrics []Metric `json:"metrics"`
	// Classes, if there are any, ask for a confusion matrix. They are in the order of the model's outputs.
	Classes []string `json:"classes,omitempty"`
	// IsDetailed selects KindDetailedEvaluation. With Classes, that needs Edges, and Scores.Predictions.
	IsDetailed bool `json:"-"`
	// Edges divide the predicted probabilities into bins, each of which includes its upper edge.
	// With two classes they must include 0.5, because the confusion matrix follows from the bins.
	Edges []float64 `json:"edges,omitempty"`
}

// Metric is a mean over records.
type Metric struct {
	Name string `json:"name"`
	Range
	// IsClamped limits a device's mean to Range even without a RecordLimit. Set it only in a detailed evaluation.
	IsClamped bool `json:"clamped,omitzero"`
}

// Scores are the result of an evaluation on one device. The zero value means that it has no held-out record.
type Scores struct {
	RecordCount int
	// Metrics has the mean over those records of each requested metric. For the confusion matrix of
	// KindEvaluation, it has the share of the records in each cell, under FormatConfusionName. An absent cell is 0.
	Metrics map[string]float64
	// Predictions has one element per record, if the model classifies.
	Predictions []Prediction
	// SplitByColumn is optional. It returns the scores of the records with each distinct cell of a signed column, for Subgroups.
	SplitByColumn func(name string) (map[string]Scores, error)
}

// FormatConfusionName returns the key in Scores.Metrics of the records with the given class indexes.
func FormatConfusionName(actual, predicted int) string {
	return fmt.Sprintf("confusion_%d_%d", actual, predicted)
}

// GetKind implements Definition.
func (e *Evaluation) GetKind() string {
	if e.IsDetailed {
		return KindDetailedEvaluation
	}
	return KindEvaluation
}

// CountValues implements Definition.
func (e *Evaluation) CountValues() int {
	return e.countScalars() + e.countMatrixCells() + 2*e.countBins()
}

// countScalars returns the number of values before the confusion matrix and the histogram: the record count, each
// metric, and in a detailed evaluation each metric's clamped count and a binary classifier's mean prediction.
func (e *Evaluation) countScalars() int {
	switch {
	case e.isDetailedBinary():
		return 2 + 2*len(e.Metrics)
	case e.IsDetailed:
		return 1 + 2*len(e.Metrics)
	}
	return 1 + len(e.Metrics)
}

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
	return cmp.Or(checkDistinctNames("metric", names), e.validateHistogram(names))
}

func (e *Evaluation) computeScale() float64 {
	switch {
	case e.isDetailedBinary():
		return e.computeVectorScale(2 * e.countScalars())
	case e.countBins() > 0:
		return e.computeVectorScale(2*e.countScalars() + 2)
	}
	return e.computeVectorScale(e.countScalars() + min(len(e.Classes), 1))
}

// ComputeValues returns a device's vector.
func (e *Evaluation) ComputeValues(scores Scores) ([]float64, error) {
	if scores.RecordCount <= 0 {
		return make([]float64, e.CountValues()), nil
	}
	recordCount := float64(scores.RecordCount)
	values, clampedCounts := []float64{recordCount}, make([]float64, len(e.Metrics))
	for i, metric := range e.Metrics {
		mean, ok := scores.Metrics[metric.Name]
		if !ok || math.IsNaN(mean) {
			return nil, fmt.Errorf("metric %q is absent or NaN", metric.Name)
		}
		if clamped := metric.clampValue(mean); e.clampsMetric(metric) && mean != clamped {
			mean, clampedCounts[i] = clamped, recordCount
		}
		values = append(values, recordCount*metric.normalizeValue(mean, e.RecordLimit))
	}
	if e.IsDetailed {
		values = append(values, clampedCounts...)
	}
	counts, err := e.countPredictions(scores)
	if err != nil {
		return nil, err
	}
	return scaleValues(append(values, counts...), e.computeScale()*e.computeRecordWeight(scores.RecordCount)), nil
}

func (e *Evaluation) clampsMetric(metric Metric) bool { return e.isBounded() || metric.IsClamped }

func (e *Evaluation) fillReport(report *Report, recordCount noisySum, sums []noisySum) {
	for i, metric := range e.Metrics {
		mean := metric.estimateMean(sums[i], recordCount, e.RecordLimit)
		report.Metrics = append(report.Metrics, NamedEstimate{metric.Name, mean})
		if mean == nil {
			continue
		}
		if metric.Name == MetricSquaredError {
			report.Metrics = append(report.Metrics, NamedEstimate{"rmse", mean.computeRoot()})
		}
		if e.IsDetailed && e.clampsMetric(metric) {
			share := estimateProportion(func(x []float64) float64 { return x[0] / x[1] }, sums[len(e.Metrics)+i], recordCount)
			share = noisyRatio{}.addTerm(sums[len(e.Metrics)+i], 1, 0).addTerm(recordCount, 0, 1).widenMargin(share, probabilityRange)
			report.ClampedShares = append(report.ClampedShares, NamedEstimate{metric.Name, share})
		}
	}
	if len(e.Classes) > 0 {
		e.fillClassification(report, recordCount, sums)
	}
}

// PredictReport returns the report, with its margins, of patientCount patients who each have one of the records in
// scores. noiseDeviation is that of a round, in clip norms.
func (e *Evaluation) PredictReport(scores Scores, patientCount, noiseDeviation float64) (*Report, error) {
	limited := *e
	limited.MaxRecordCount = 1
	return PredictReport(&limited, Assumptions{PatientCount: patientCount, NoiseDeviation: noiseDeviation, Scores: scores}, 1)
}
