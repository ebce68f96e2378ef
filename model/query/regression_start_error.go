package query

import (
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// minSignalRatio is the lowest signalRatio at which a numeric input has a slope.
const minSignalRatio = 3

// inputMoments describe a standardized input among the records that carry the information.
type inputMoments struct {
	name      string
	isNumeric bool
	mean      float64
	// signalRatio is the input's variance, in deviations of its noise.
	signalRatio float64
	// isMisscaled marks a number whose moments contradict its center or scale. Its slope per scale can then be of any size.
	isMisscaled bool
}

// isNarrow reports whether the input's lack of variance withholds its interval, or widens it much.
func (m inputMoments) isNarrow() bool { return m.isMisscaled && m.signalRatio <= minSignalRatio+2 }

func (s *newtonStep) measureInputs(information *mat.SymDense, predictors []Variable) {
	for _, predictor := range predictors {
		for range predictor.Scales {
			s.inputs = append(s.inputs, s.measureInput(information, s.interceptCount+len(s.inputs), predictor))
		}
	}
}

func (s *newtonStep) measureInput(information *mat.SymDense, index int, predictor Variable) inputMoments {
	const maxMean, minVariance, maxMeanSquare, noiseDeviationCount, constantStep = 1, 0.3, 2, 2, 0.05
	input := inputMoments{name: predictor.Name, isNumeric: len(predictor.Categories) == 0}
	for i := range s.interceptCount {
		input.mean += information.At(i, index) / s.totalInformation
	}
	meanSquare := information.At(index, index) / s.totalInformation
	// computeSpread returns the input's mean squared distance from a constant, and the deviation of its noise.
	computeSpread := func(constant float64) (spread, noise float64) {
		square := constant * constant
		return meanSquare - 2*constant*input.mean + square, math.Sqrt(s.informationVariance*(1+float64(s.interceptCount)*square*(4+square))) / s.totalInformation
	}
	variance, noise := computeSpread(input.mean)
	_, meanSquareNoise := computeSpread(0)
	input.signalRatio = variance / noise
	input.isMisscaled = input.isNumeric &&
		(math.Abs(input.mean) > maxMean || variance+noiseDeviationCount*noise < minVariance || meanSquare-noiseDeviationCount*meanSquareNoise > maxMeanSquare)
	// In a small cohort the mean is noisy too, so the input must differ from each constant in its range.
	for distance := 0.0; input.isMisscaled && distance <= RangeDeviationCount/2; distance += constantStep {
		spread, noise := computeSpread(math.Copysign(distance, input.mean))
		input.signalRatio = min(input.signalRatio, spread/noise)
	}
	return input
}

// computeStartVariance allows for the part of the start's error that noise hides from the step, in the combination of coefficients
// with the given weights. It returns +Inf if nothing bounds that. unresolvedPart and influence are weights times unresolved and inverse.
func (s *newtonStep) computeStartVariance(weights, unresolvedPart, influence []float64) (variance float64) {
	// Each slope's error may be that of a strong predictor, or the whole effect of the model, which training spreads over collinear columns.
	const minStartDeviation = 0.8
	// confoundingDeviation is the bias of a slope, per standard deviation, that is not adjusted for a narrow column.
	const confoundingDeviation = 0.3
	startDeviation, confoundingShare := max(minStartDeviation, s.slopeNorm), 0.0
	for i, input := range s.inputs {
		index, excessRatio := s.interceptCount+i, input.signalRatio-minSignalRatio
		if input.isNumeric && excessRatio <= 0 && weights[index] != 0 {
			return math.Inf(1)
		}
		// The data fix the prediction at the input's mean, so a slope's error comes with an opposite one of the intercepts.
		startError := startDeviation * (unresolvedPart[index] - input.mean*floats.Sum(unresolvedPart[:s.interceptCount]))
		variance += startError * startError
		if !input.isMisscaled {
			continue
		}
		precision := math.Pow(max(excessRatio, 0), 4)
		confoundingShare = max(confoundingShare, 1/(1+precision))
		// A variance just above the limit may be mostly noise, which then shrinks the step. So the interval grows without bound toward the limit.
		if weights[index] != 0 {
			variance += weights[index] * weights[index] * (s.step[index]*s.step[index] + startDeviation*startDeviation) / precision
		}
	}
	return variance + confoundingShare*confoundingDeviation*confoundingDeviation*s.totalInformation*floats.Dot(weights, influence)
}

// widenStrongCategory moves the outer bound of the noisy interval of a category with a strong effect. The step is linear in the events of that
// category and of the reference, but the coefficient diverges as either runs out of events, or of other outcomes. It returns false if the interval
// reaches that point. firstIndex is that of the predictor's first coefficient, and offset that of the category among those.
func (r *Regression) widenStrongCategory(interval *Interval, s *newtonStep, predictor Variable, firstIndex, offset int) bool {
	// Below minStrongEffect, in log odds or log hazards, a trained start is near enough for a symmetric interval.
	const minStrongEffect, minShare = 1.5, 1e-3
	effect := r.Start[firstIndex+offset] / predictor.Scales[offset]
	if s.inputs == nil || r.isLinear() || len(predictor.Categories) == 0 || math.Abs(effect) < minStrongEffect {
		return true
	}
	shares, referenceLogOdds := make([]float64, len(predictor.Scales)), r.Start[0]
	for i, scale := range predictor.Scales {
		shares[i] = predictor.Centers[i] + scale*s.inputs[firstIndex-s.interceptCount+i].mean
		referenceLogOdds -= r.Start[firstIndex+i] * predictor.Centers[i] / scale
	}
	bound := &interval.Upper
	if effect < 0 {
		bound = &interval.Lower
	}
	// Each of the two categories takes a part of the change in inverse proportion to its share of the information.
	change, share, referenceShare := *bound-effect, max(shares[offset], minShare), max(1-floats.Sum(shares), minShare)
	for _, category := range []struct{ logOdds, change float64 }{
		{referenceLogOdds + effect, change * referenceShare / (share + referenceShare)}, {referenceLogOdds, -change * share / (share + referenceShare)},
	} {
		skewness := 1.0
		if r.FollowUp == nil {
			skewness = -math.Tanh(category.logOdds / 2)
		}
		if relativeChange := skewness * category.change; relativeChange <= -1 {
			return false
		} else if relativeChange < 0 {
			*bound += math.Copysign((relativeChange-math.Log1p(relativeChange))/skewness, effect)
		}
	}
	return true
}
