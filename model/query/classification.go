package query

import (
	"fmt"
	"math"
	"slices"
)

// ClassSummary describes the records of one class. A ratio is nil if its denominator has too few records.
type ClassSummary struct {
	Name      string    `json:"name"`
	Precision *Estimate `json:"precision"`
	Recall    *Estimate `json:"recall"`
	F1        *Estimate `json:"f1"`
	// Predictions is the class's row of the confusion matrix.
	Predictions []NamedEstimate `json:"predictions"`
}

// fillClassification derives every figure from one set of counts, so that the figures agree with each other.
func (e *Evaluation) fillClassification(report *Report, recordCount noisySum, sums []noisySum) {
	scalars, counts := sums[:e.countScalars()-1], sums[e.countScalars()-1:]
	matrix, histogram := counts[:e.countMatrixCells()], counts[e.countMatrixCells():]
	negatives, positives := histogram[:e.countBins()], histogram[e.countBins():]
	reconcile := func(cells []noisySum, factor, cellsPerRecord float64) {
		for i, cell := range cells {
			cells[i] = cell.scaleSum(factor)
		}
		reconcileCounts(cells, recordCount.scaleSum(cellsPerRecord))
	}
	if e.isDetailedBinary() {
		reconcile(histogram, 1/e.computeCellGain(), 1)
		split := slices.Index(e.Edges, 0.5) + 1
		matrix = []noisySum{addSums(negatives[:split]...), addSums(negatives[split:]...), addSums(positives[:split]...), addSums(positives[split:]...)}
	} else if !e.hasAccuracyMetric() {
		otherClassCount := float64(len(e.Classes) - 1)
		reconcile(matrix, 1/e.computeCellGain(), 1)
		reconcile(negatives, otherClassCount, otherClassCount)
		reconcile(positives, 1, 1)
	}
	e.summarizeMatrix(report, matrix)
	if e.IsDetailed {
		report.Metrics = append(report.Metrics, NamedEstimate{MetricAUC, estimateAUC(negatives, positives)})
		report.Calibration = e.listCalibration(negatives, positives)
	}
	if e.isDetailedBinary() {
		report.Metrics = append(report.Metrics,
			NamedEstimate{"mean_predicted", probabilityRange.estimateMean(scalars[len(scalars)-1], recordCount, e.RecordLimit)},
			NamedEstimate{MetricMeanObserved, estimateShare(addSums(positives...), addSums(negatives...))})
	}
}

// hasAccuracyMetric reports whether devices state the accuracy apart from the matrix, with noise of its own.
func (e *Evaluation) hasAccuracyMetric() bool {
	return slices.ContainsFunc(e.Metrics, func(metric Metric) bool { return metric.Name == MetricAccuracy })
}

func (e *Evaluation) summarizeMatrix(report *Report, matrix []noisySum) {
	var correct, incorrect noisySum
	size := len(e.Classes)
	for index, class := range e.Classes {
		summary, truePositives := ClassSummary{Name: class}, matrix[index*size+index]
		var falseNegatives, falsePositives noisySum
		for other, name := range e.Classes {
			summary.Predictions = append(summary.Predictions, NamedEstimate{name, new(matrix[index*size+other].estimateCount())})
			if other != index {
				falseNegatives, falsePositives = addSums(falseNegatives, matrix[index*size+other]), addSums(falsePositives, matrix[other*size+index])
			}
		}
		summary.Precision, summary.Recall = estimateShare(truePositives, falsePositives), estimateShare(truePositives, falseNegatives)
		summary.F1 = estimateShare(truePositives, addSums(falseNegatives, falsePositives).scaleSum(0.5))
		report.Classes, correct, incorrect = append(report.Classes, summary), addSums(correct, truePositives), addSums(incorrect, falseNegatives)
	}
	if !e.hasAccuracyMetric() {
		report.Metrics = append(report.Metrics, NamedEstimate{MetricAccuracy, estimateShare(correct, incorrect)})
	}
}

// estimateAUC counts a pair in one bin as a tie, and its margin allows for any order of those pairs.
// It returns nil unless both halves of the histogram have enough records.
func estimateAUC(negatives, positives []noisySum) *Estimate {
	if !addSums(negatives...).isSignificant() || !addSums(positives...).isSignificant() {
		return nil
	}
	estimateArea := func(tieWeight float64) *Estimate {
		return estimateProportion(func(x []float64) float64 {
			var orderedPairCount, negativeCount, positiveCount float64
			for i, count := range x[len(negatives):] {
				orderedPairCount += count * (negativeCount + tieWeight*x[i])
				negativeCount, positiveCount = negativeCount+x[i], positiveCount+count
			}
			return orderedPairCount / (negativeCount * positiveCount)
		}, slices.Concat(negatives, positives)...)
	}
	area := estimateArea(0.5)
	if negatives[0].variance > 0 {
		area.Margin = max(area.Margin, math.Hypot(computeRankMargin(positives, negatives, area.Value), computeRankMargin(negatives, positives, 1-area.Value)))
	}
	area.Margin += estimateArea(1).Value - area.Value
	return probabilityRange.clampEstimate(area)
}

// computeRankMargin returns the margin that the noise of ranked gives meanRank, its mean quantile in the histogram reference.
func computeRankMargin(ranked, reference []noisySum, meanRank float64) float64 {
	var ratio noisyRatio
	lowerCount, total := 0.0, addSums(reference...).value
	for i, count := range ranked {
		ratio = ratio.addTerm(count, (lowerCount+reference[i].value/2)/total, 1)
		lowerCount += reference[i].value
	}
	return ratio.widenMargin(&Estimate{Value: meanRank}, probabilityRange).Margin
}

// listCalibration merges adjacent bins, until each interval has about a tenth of the predictions and enough of them for the noise.
func (e *Evaluation) listCalibration(negatives, positives []noisySum) (intervals []NamedEstimate) {
	const maxIntervalCount = 10
	countPredictions := func(start, end int) noisySum {
		return addSums(addSums(negatives[start:end]...), addSums(positives[start:end]...))
	}
	edges, binCount, start := slices.Concat([]float64{0}, e.Edges, []float64{1}), len(negatives), 0
	minCount := countPredictions(0, binCount).value / maxIntervalCount
	for end := 1; end <= binCount; end++ {
		count := countPredictions(start, end)
		if end == binCount || count.isSignificant() && count.value >= minCount && countPredictions(end, binCount).isSignificant() {
			share := estimateShare(addSums(positives[start:end]...), addSums(negatives[start:end]...))
			intervals, start = append(intervals, NamedEstimate{fmt.Sprintf("%g to %g", edges[start], edges[end]), share}), end
		}
	}
	return intervals
}
