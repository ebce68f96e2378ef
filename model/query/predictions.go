package query

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Prediction is a classifier's output for one record.
type Prediction struct {
	// ActualClass is an index in Probabilities.
	ActualClass   int
	Probabilities []float64
}

var probabilityRange = Range{0, 1}

func (e *Evaluation) isDetailedBinary() bool { return e.IsDetailed && len(e.Classes) == 2 }

func (e *Evaluation) countMatrixCells() int {
	if e.isDetailedBinary() {
		return 0
	}
	return len(e.Classes) * len(e.Classes)
}

// countBins returns the length of each half of the histogram: first the false predictions, and then the true ones.
func (e *Evaluation) countBins() int {
	if !e.IsDetailed || len(e.Classes) == 0 {
		return 0
	}
	return len(e.Edges) + 1
}

// computeCellGain returns the factor of the counts that the confusion matrix follows from. It gives them as much of
// the vector's norm as all scalars have, because a figure from many cells has the noise of each.
func (e *Evaluation) computeCellGain() float64 {
	if !e.IsDetailed || !e.isBounded() {
		return 1
	}
	return math.Sqrt(float64(e.countScalars()))
}

func (e *Evaluation) validateHistogram(metricNames []string) error {
	switch edgeCount := len(e.Edges); {
	case e.countBins() == 0 && edgeCount == 0:
	case !e.IsDetailed || len(e.Classes) < 2:
		return errors.New("edges require a detailed evaluation of at least 2 classes")
	case edgeCount == 0 || edgeCount >= MaxBinCount || !slices.IsSorted(e.Edges) || !(e.Edges[0] > 0 && e.Edges[edgeCount-1] < 1):
		return fmt.Errorf("evaluation has %d edges, expected 1 to %d in ascending order, between 0 and 1", edgeCount, MaxBinCount-1)
	case e.isDetailedBinary() && !slices.Contains(e.Edges, 0.5):
		return errors.New("edges lack 0.5, which the confusion matrix of 2 classes needs")
	case slices.Contains(metricNames, MetricAccuracy) || slices.Contains(metricNames, MetricAUC):
		return fmt.Errorf("%s and %s follow from the classes, and cannot be metrics too", MetricAccuracy, MetricAUC)
	}
	return nil
}

func (s Scores) checkPredictions(classCount int) error {
	isInvalid := func(p Prediction) bool {
		return len(p.Probabilities) != classCount || p.ActualClass < 0 || p.ActualClass >= classCount ||
			!(slices.Min(p.Probabilities) >= 0 && slices.Max(p.Probabilities) <= 1)
	}
	if len(s.Predictions) != s.RecordCount || slices.ContainsFunc(s.Predictions, isInvalid) {
		return fmt.Errorf("predictions must have, for each record, a class index below %d and as many probabilities from 0 to 1", classCount)
	}
	return nil
}

// countPredictions returns the values that follow those of the metrics.
func (e *Evaluation) countPredictions(scores Scores) ([]float64, error) {
	size := len(e.Classes)
	matrix, histogram := make([]float64, size*size), make([]float64, 2*e.countBins())
	if e.countBins() == 0 {
		for i := range matrix {
			matrix[i] = float64(scores.RecordCount) * scores.Metrics[FormatConfusionName(i/size, i%size)]
		}
		return matrix, nil
	}
	if err := scores.checkPredictions(size); err != nil {
		return nil, err
	}
	var normalizedSum float64
	for _, p := range scores.Predictions {
		matrix[p.ActualClass*size+slices.Index(p.Probabilities, slices.Max(p.Probabilities))]++
		normalizedSum += probabilityRange.normalizeValue(p.Probabilities[1], e.RecordLimit)
		for class, probability := range p.Probabilities {
			switch bin, _ := slices.BinarySearch(e.Edges, probability); {
			case size == 2 && class == 0:
			case class == p.ActualClass:
				histogram[e.countBins()+bin]++
			default:
				histogram[bin] += 1 / float64(size-1)
			}
		}
	}
	if e.isDetailedBinary() {
		return append([]float64{normalizedSum}, scaleValues(histogram, e.computeCellGain())...), nil
	}
	return append(scaleValues(matrix, e.computeCellGain()), histogram...), nil
}
