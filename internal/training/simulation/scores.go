package simulation

import (
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/integrate"
	"gonum.org/v1/gonum/stat"

	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Scores are a model's exact figures on a table, by name. They lack those that are undefined or not finite.
type Scores map[string]float64

const macroF1Name, rmseName = "macro_f1", "rmse"

// ScoreNames has every key of Scores. The first one that a model has describes it best.
var ScoreNames = []string{query.MetricAUC, macroF1Name, query.MetricAccuracy, query.MetricLoss, rmseName}

// ScoreModel evaluates the file of a version.
func ScoreModel(evaluator *train.Evaluator, file []byte) (Scores, error) {
	model, err := tensor.ParseModel(file)
	if err != nil {
		return nil, err
	}
	metrics, err := evaluator.EvaluateModel(model)
	if err != nil {
		return nil, err
	}
	scores := Scores{rmseName: metrics.RMSE}
	if metrics.F1ByClass != nil {
		_, macroF1 := metrics.ComputeSummary()
		scores = Scores{macroF1Name: macroF1, query.MetricAccuracy: metrics.Accuracy, query.MetricLoss: metrics.Scores.Metrics[query.MetricLoss]}
	}
	if predictions := metrics.Scores.Predictions; len(metrics.F1ByClass) == 2 && len(predictions[0].Probabilities) == 2 {
		scores[query.MetricAUC] = computeAUC(predictions)
	}
	maps.DeleteFunc(scores, func(_ string, value float64) bool { return math.IsNaN(value) || math.IsInf(value, 0) })
	return scores, nil
}

func computeAUC(predictions []query.Prediction) float64 {
	probabilities, isPositive := make([]float64, len(predictions)), make([]bool, len(predictions))
	for i, prediction := range predictions {
		probabilities[i], isPositive[i] = prediction.Probabilities[1], prediction.ActualClass == 1
	}
	if slices.ContainsFunc(probabilities, math.IsNaN) {
		return math.NaN()
	}
	stat.SortWeightedLabeled(probabilities, isPositive, nil)
	truePositiveRates, falsePositiveRates, _ := stat.ROC(nil, probabilities, isPositive, nil)
	return integrate.Trapezoidal(falsePositiveRates, truePositiveRates)
}
