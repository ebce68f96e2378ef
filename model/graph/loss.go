package graph

import (
	"fmt"
	"math"
	"slices"
)

// Loss names the function that training minimizes.
type Loss string

const (
	// CrossEntropy takes one logit per class, or for two classes the single log odds of the second. The target is the index of a class.
	CrossEntropy Loss = "cross_entropy"
	// SquaredError is half the sum of the squared differences, with one target per output.
	SquaredError Loss = "squared_error"
	// Survival takes the log odds of an event in each interval, given none before it. The targets are the number of
	// intervals without an event, and 1 if an event ended the next one, or 0 if the row is censored.
	// The number of a censored row may have a fraction, which weights the interval in which its follow-up ended.
	Survival Loss = "survival"
)

func (l Loss) validate() error {
	if !slices.Contains([]Loss{"", CrossEntropy, SquaredError, Survival}, l) {
		return fmt.Errorf("loss is %.40q, expected %s, %s or %s", l, CrossEntropy, SquaredError, Survival)
	}
	return nil
}

// GetTargetSize returns the number of targets per row.
func (p *Program) GetTargetSize() int {
	switch p.Loss {
	case CrossEntropy:
		return 1
	case Survival:
		return 2
	default:
		return p.OutputSize
	}
}

func isIndexBelow(value float32, limit int) bool {
	return value >= 0 && value < float32(limit) && value == float32(int(value))
}

func areSurvivalTargets(survivedCount, event float32, intervalCount int) bool {
	return event == 1 && isIndexBelow(survivedCount, intervalCount) || event == 0 && survivedCount >= 0 && survivedCount <= float32(intervalCount)
}

// validateTargets names no value, because targets are patient data.
func (p *Program) validateTargets(targets []float32) error {
	for row := range len(targets) / p.GetTargetSize() {
		switch target := getRow(targets, row, p.GetTargetSize()); {
		case p.Loss == CrossEntropy && !isIndexBelow(target[0], max(p.OutputSize, 2)):
			return fmt.Errorf("target of row %d is not the index of one of %d classes", row, max(p.OutputSize, 2))
		case p.Loss == Survival && !areSurvivalTargets(target[0], target[1], p.OutputSize):
			return fmt.Errorf("targets of row %d are not a count within %d intervals, and an event of 0 or 1", row, p.OutputSize)
		}
	}
	return nil
}

// computeLoss returns one row's loss, and sets gradient to factor times its derivative.
func (p *Program) computeLoss(outputs, targets, gradient []float32, factor float64) (loss float64) {
	clear(gradient)
	switch {
	case p.Loss == SquaredError:
		for i, output := range outputs {
			difference := float64(output - targets[i])
			loss, gradient[i] = loss+difference*difference/2, float32(factor*difference)
		}
	case p.Loss == Survival:
		eventIndex := int(targets[0])
		for i := range eventIndex + int(targets[1]) {
			loss += computeBinaryLoss(outputs[i], i == eventIndex, &gradient[i], factor)
		}
		if fraction := float64(targets[0]) - float64(eventIndex); fraction > 0 {
			loss += fraction * computeBinaryLoss(outputs[eventIndex], false, &gradient[eventIndex], fraction*factor)
		}
	case len(outputs) == 1:
		return computeBinaryLoss(outputs[0], targets[0] == 1, &gradient[0], factor)
	default:
		class, logTotal := int(targets[0]), computeLogSumExp(outputs)
		for i, output := range outputs {
			gradient[i] = float32(factor * math.Exp(float64(output)-logTotal))
		}
		loss = logTotal - float64(outputs[class])
		gradient[class] = float32(factor * math.Expm1(-loss))
	}
	return loss
}

func computeBinaryLoss(logOdds float32, isEvent bool, gradient *float32, factor float64) float64 {
	if isEvent {
		logOdds, factor = -logOdds, -factor
	}
	loss, derivative := computeSoftplus(logOdds)
	*gradient = float32(factor * float64(derivative))
	return float64(loss)
}

func computeLogSumExp(logits []float32) float64 {
	total, largest := 0.0, slices.Max(logits)
	for _, logit := range logits {
		total += math.Exp(float64(logit - largest))
	}
	return float64(largest) + math.Log(total)
}

// ComputeProbabilities returns the probability of each class from one row's outputs under CrossEntropy.
// For one output under Survival, the second is the hazard of its interval.
func ComputeProbabilities(outputs []float32) []float64 {
	if len(outputs) == 1 {
		outputs = []float32{0, outputs[0]}
	}
	probabilities, logTotal := make([]float64, len(outputs)), computeLogSumExp(outputs)
	for i, output := range outputs {
		probabilities[i] = math.Exp(float64(output) - logTotal)
	}
	return probabilities
}
