package query

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// SyntheticRecordCount suffices for FitStart.
const SyntheticRecordCount = 2000

// DrawValues returns, by column name, the numbers or category indexes of synthetic records. The columns are independent, numbers
// are normal with their center and scale, and a category has about the share of its center. Equal arguments give equal values.
func DrawValues(variables []Variable, recordCount int) map[string][]float64 {
	const minCategoryWeight = 0.05
	random, valuesByColumn := rand.New(rand.NewPCG(0, 0)), map[string][]float64{}
	for _, variable := range variables {
		values, weights := make([]float64, recordCount), append([]float64{1 - floats.Sum(variable.Centers)}, variable.Centers...)
		for i, weight := range weights {
			weights[i] = max(weight, minCategoryWeight)
		}
		floats.CumSum(weights, weights)
		for i := range values {
			if len(variable.Categories) == 0 {
				values[i] = variable.Centers[0] + variable.Scales[0]*random.NormFloat64()
			} else {
				index, _ := slices.BinarySearch(weights, random.Float64()*weights[len(weights)-1])
				values[i] = float64(index)
			}
		}
		valuesByColumn[variable.Name] = values
	}
	return valuesByColumn
}

// buildExpectedObservations takes the expected outcome of a record and an intercept: a probability, a hazard, or a number in scales of the outcome.
func (r *Regression) buildExpectedObservations(valuesByColumn map[string][]float64, predictOutcome func(record, intercept int, inputs []float64) float64) []observation {
	observations := make([]observation, len(valuesByColumn[r.Predictors[0].Name]))
	for record := range observations {
		o, atRisk := r.newObservation(), 1.0
		inputs := o.inputs[:0]
		for _, predictor := range r.Predictors {
			inputs = predictor.appendInputs(inputs, valuesByColumn[predictor.Name][record])
		}
		for i := range r.countIntercepts() {
			outcome := atRisk * predictOutcome(record, i, o.inputs)
			o.exposures[i], o.outcomes[i], atRisk = atRisk, outcome, atRisk-outcome
		}
		observations[record] = o
	}
	return observations
}

// drawObservations returns synthetic records whose outcomes are those that Start predicts.
func (r *Regression) drawObservations() []observation {
	return r.buildExpectedObservations(DrawValues(r.Predictors, SyntheticRecordCount), func(record, intercept int, inputs []float64) float64 {
		const typicalResidual = 0.7
		switch predicted := r.Start[intercept] + floats.Dot(r.Start[r.countIntercepts():], inputs); r.getFamily() {
		case FamilyLinear:
			return predicted + typicalResidual*float64(1-2*(record%2))
		case FamilyLogistic:
			return 1 / (1 + math.Exp(-predicted))
		default:
			return -math.Expm1(-math.Exp(predicted))
		}
	})
}

func (r *Regression) sumObservations(observations []observation) []float64 {
	values, terms := make([]float64, r.CountValues()), r.newTerms()
	for _, o := range observations {
		r.addObservation(values, o, terms)
	}
	return values
}

// addStep shortens a step so that it cannot overshoot far. leverages may be nil for ones.
func (r *Regression) addStep(step, leverages []float64) (isShortened bool) {
	const maxChange = 2
	changes, factor := slices.Clone(step), 1.0
	if leverages != nil {
		floats.Mul(changes, leverages)
	}
	if !r.isLinear() {
		factor = min(1, maxChange/floats.Norm(changes, math.Inf(1)))
	}
	floats.AddScaled(r.Start, factor, step)
	return factor < 1
}

// listStepLeverages lowers the leverage of a slope that grows, because the records that it has saturated no longer limit the step.
func (s *newtonStep) listStepLeverages(start []float64) []float64 {
	if s.meanSquares == nil || s.rescaled != nil {
		return nil
	}
	leverages := slices.Clone(s.leverages)
	for i, meanSquare := range s.meanSquares {
		if meanSquare > 0 && start[i]*s.step[i] > 0 && s.totalInformation > 0 {
			leverages[i] *= min(1, math.Sqrt(s.information.At(i, i)/s.totalInformation/meanSquare))
		}
	}
	return leverages
}

// FitStart sets Start to the coefficients that best imitate a trained model of any architecture. valuesByColumn is from DrawValues.
// predictions has, for each record, the outcome's value or probability, or the hazard of each interval. The design must be valid.
func (r *Regression) FitStart(valuesByColumn map[string][]float64, predictions []float64) {
	const maxIterationCount, tolerance = 25, 1e-4
	observations := r.buildExpectedObservations(valuesByColumn, func(record, intercept int, _ []float64) float64 {
		if r.isLinear() {
			return r.Outcome.appendInputs(nil, predictions[record])[0]
		}
		return predictions[record*r.countIntercepts()+intercept]
	})
	r.Start = make([]float64, r.CountCoefficients())
	exact := *r
	exact.RecordLimit, exact.ScoreGain, exact.InformationGain = RecordLimit{}, 1, 1
	for range maxIterationCount {
		sums := make([]noisySum, 0, exact.CountValues())
		for _, value := range exact.sumObservations(observations) {
			sums = append(sums, noisySum{value: value})
		}
		step := exact.solveSums(sums[0], sums[1:]).step
		if r.addStep(step, nil); floats.Norm(step, math.Inf(1)) < tolerance {
			return
		}
	}
	clear(r.Start) // No finite coefficients imitate predictions of 0 and 1.
}

// ContinueFit sets Start to the estimate in a version's metadata, if that is of the same design.
// With noise, it does so only for a fit that has not converged, because a trained model is the better start.
func (r *Regression) ContinueFit(metadata map[string]string) {
	definition, result, err := parseVersionResult(metadata)
	previous, isRegression := definition.(*Regression)
	haveSameCategories := func(a, b Variable) bool { return a.Name == b.Name && slices.Equal(a.Categories, b.Categories) }
	if err != nil || !isRegression || !reflect.DeepEqual(previous.Outcome, r.Outcome) || !reflect.DeepEqual(previous.FollowUp, r.FollowUp) ||
		!slices.EqualFunc(previous.Predictors, r.Predictors, haveSameCategories) {
		return
	}
	sums := decodeSums(previous, result)
	solved := previous.solveSums(sums[0], sums[1:])
	if solved.scoreVariance > 0 && solved.hasConverged() {
		return
	}
	if solved.scoreVariance == 0 && solved.rescaled == nil && !solved.hasConverged() {
		r.PreviousDecrement, r.PreviousChecksum = floats.Dot(solved.score, solved.step), solved.checksum
		// The decrement rises if cohorts with different optima alternate. Half a step is nearer to both, and quarters it.
		if previous.PreviousDecrement > 0 && r.PreviousDecrement >= previous.PreviousDecrement {
			scaleValues(solved.step, 0.5)
			r.PreviousDecrement /= 4
		}
	}
	if previous.addStep(solved.step, solved.listStepLeverages(previous.Start)) {
		r.PreviousDecrement = 0
	}
	// The step is then inaccurate, and a slope can saturate all predictions.
	if solved.isIllConditioned {
		clear(previous.Start)
	}
	// Only a fit without a RecordLimit keeps the measured scales. With one, the scales set the weights and the noise.
	if r.isBounded() || previous.countMoments() == 0 {
		previous.replacePredictors(r.Predictors)
	} else if solved.rescaled != nil {
		previous.replacePredictors(solved.rescaled)
	}
	r.Predictors, r.Start = previous.Predictors, previous.Start
}

// replacePredictors converts Start to other centers and scales of the same columns.
func (r *Regression) replacePredictors(predictors []Variable) {
	intercepts, slopes := r.Start[:r.countIntercepts()], r.Start[r.countIntercepts():]
	for i, previous := range r.Predictors {
		for j, scale := range previous.Scales {
			floats.AddConst(slopes[0]*(predictors[i].Centers[j]-previous.Centers[j])/scale, intercepts)
			slopes[0], slopes = slopes[0]*predictors[i].Scales[j]/scale, slopes[1:]
		}
	}
	r.Predictors = predictors
}

// ChooseGains completes a valid design, whose Start may be nil for zeros. Under a RecordLimit it centers the predictors on the records
// that carry the information, such as those at high risk of a rare outcome, and gives those records about the full norm.
func (r *Regression) ChooseGains(assumptions Assumptions) {
	const scoreShare, informationShare, maxNoiseRatio, maxHeadroom = 0.8, 0.4, 0.5, 4
	if r.ScoreGain, r.InformationGain = 1, 1; r.Start == nil {
		r.Start = make([]float64, r.CountCoefficients())
	}
	if !r.isBounded() {
		return
	}
	observations, terms := r.drawObservations(), r.newTerms()
	weights, means := make([]float64, len(observations)), make([]float64, len(observations[0].inputs))
	for i, o := range observations {
		r.fillTerms(terms, o)
		weights[i] = floats.Sum(terms.variances) + math.SmallestNonzeroFloat32
		floats.AddScaled(means, weights[i], o.inputs)
	}
	totalWeight, centered, index := floats.Sum(weights), slices.Clone(r.Predictors), 0
	scaleValues(means, 1/totalWeight)
	for i, predictor := range centered {
		centered[i].Centers = floats.MulTo(make([]float64, len(predictor.Scales)), predictor.Scales, means[index:][:len(predictor.Scales)])
		floats.Add(centered[i].Centers, predictor.Centers)
		index += len(predictor.Scales)
	}
	r.replacePredictors(centered)
	scoreBounds, informationBounds := make([]float64, len(observations)), make([]float64, len(observations))
	for i, o := range observations {
		floats.Sub(o.inputs, means)
		r.fillTerms(terms, o)
		scoreBounds[i], informationBounds[i] = terms.scoreBound, terms.informationBound
	}
	computeGain := func(share float64, bounds []float64) float64 {
		sortedWeights := slices.Clone(weights)
		stat.SortWeighted(bounds, sortedWeights)
		return recordNorm * math.Sqrt(share/cmp.Or(stat.Quantile(0.5, stat.Empirical, bounds, sortedWeights), 1))
	}
	r.ScoreGain, r.InformationGain = computeGain(scoreShare, scoreBounds), computeGain(informationShare, informationBounds)
	// Where sampling error exceeds the noise, lower gains give more records their full weight.
	noise, samplingError := assumptions.NoiseDeviation/r.computeScale()/r.ScoreGain, math.Sqrt(assumptions.PatientCount*totalWeight/SyntheticRecordCount)
	headroom := float64(maxHeadroom)
	if noise > 0 {
		headroom = min(max(maxNoiseRatio*samplingError/noise, 1), maxHeadroom)
	}
	r.ScoreGain, r.InformationGain = r.ScoreGain/headroom, r.InformationGain/headroom
	r.plannedObservations = observations
}

func (r *Regression) predictValues(Assumptions) ([]float64, error) {
	observations := r.plannedObservations
	if observations == nil {
		observations = r.drawObservations()
	}
	return scaleValues(r.sumObservations(observations), r.computeScale()/SyntheticRecordCount), nil
}
