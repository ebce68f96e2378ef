package query

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// MaxCoefficientCount bounds the intercepts and the inputs of a Regression together, so that its vector fits a query.
	MaxCoefficientCount = 175
	// maxOutcome clamps a standardized numeric outcome under a RecordLimit. For a result of NewVariable, it is the end of the range.
	maxOutcome = RangeDeviationCount / 2
	// squaredResidualUnit divides a squared residual under a RecordLimit, so that it takes little of the norm.
	squaredResidualUnit = maxOutcome * maxOutcome
	// maxLogHazard keeps the cumulative hazard of an interval finite. At it, survival is below 1e-64.
	maxLogHazard = 5
)

// Regression asks for the score and the information matrix of a generalized linear model at Start. They give one
// Newton step, and confidence intervals. It covers the eligible records in which none of its columns is missing.
//
// A numeric Outcome selects linear regression, and a binary one logistic regression. With FollowUp, it is the
// discrete-time proportional hazards model, which has the complementary log-log link and an intercept for each interval.
// A RecordLimit clamps a numeric Outcome to three scales around its center, so build that with NewVariable from its range.
type Regression struct {
	RecordLimit
	Outcome    Variable   `json:"outcome"`
	Predictors []Variable `json:"predictors"`
	FollowUp   *FollowUp  `json:"follow_up,omitempty"`
	// Start has the intercepts, followed by the coefficients of the standardized inputs.
	Start []float64 `json:"start"`
	// ScoreGain and InformationGain divide the norm of a vector under a RecordLimit. ChooseGains sets them.
	ScoreGain       float64 `json:"score_gain"`
	InformationGain float64 `json:"information_gain"`
	// PreviousDecrement is the Newton decrement of the unconverged round without noise that gave Start, or 0 if its step was
	// shortened. PreviousChecksum identifies the records of that round. Devices ignore both.
	PreviousDecrement float64 `json:"previous_decrement,omitzero"`
	PreviousChecksum  float64 `json:"previous_checksum,omitzero"`

	// isVersion1 marks a stored result of kindRegressionVersion1. That has no moments, and a RecordLimit clamped its residuals instead of its outcomes.
	isVersion1 bool
	// plannedObservations are the synthetic records of ChooseGains, which precede its change of the centers.
	plannedObservations []observation
}

// observation has one exposure and one outcome for each intercept. An exposure is the share of an interval at risk, and otherwise 1.
type observation struct{ inputs, exposures, outcomes []float64 }

// GetKind implements Definition.
func (r *Regression) GetKind() string { return KindRegression }

func (r *Regression) isLinear() bool { return len(r.Outcome.Categories) == 0 }

func (r *Regression) countIntercepts() int {
	if r.FollowUp == nil {
		return 1
	}
	return len(r.FollowUp.IntervalEnds)
}

// CountCoefficients returns the length that Start must have.
func (r *Regression) CountCoefficients() int {
	count := r.countIntercepts()
	for _, predictor := range r.Predictors {
		count += len(predictor.Centers)
	}
	return count
}

func countTriangle(size int) int { return size * (size + 1) / 2 }

// countInformationValues counts the upper triangle, without the zeros between two intercepts, and the dispersion's sum.
func (r *Regression) countInformationValues() int {
	return countTriangle(r.CountCoefficients()) - countTriangle(r.countIntercepts()-1) + 1
}

// CountValues implements Definition. Without a RecordLimit, the vector ends with the outer product of the device's score,
// 1 if the device has a complete record, and the moments.
func (r *Regression) CountValues() int {
	count := 1 + r.CountCoefficients() + r.countInformationValues()
	if r.isBounded() {
		return count
	}
	return count + countTriangle(r.CountCoefficients()) + 1 + r.countMoments()
}

func (r *Regression) listVariables() []Variable {
	variables := append(slices.Clip(r.Predictors), r.Outcome)
	if r.FollowUp != nil {
		variables = append(variables, Variable{Name: r.FollowUp.TimeColumn})
	}
	return variables
}

// ListColumnNames implements RecordDefinition.
func (r *Regression) ListColumnNames() []string { return listVariableNames(r.listVariables()) }

// ValidateDesign checks all fields but Start and the gains.
func (r *Regression) ValidateDesign() error {
	err := r.Outcome.validateEvent()
	if r.FollowUp != nil {
		err = cmp.Or(err, r.FollowUp.validateIntervals())
	} else if r.isLinear() {
		err = r.Outcome.validateInputs()
	}
	for _, predictor := range r.Predictors {
		err = cmp.Or(err, predictor.validateInputs())
	}
	if count := r.CountCoefficients(); len(r.Predictors) == 0 || count > MaxCoefficientCount {
		return fmt.Errorf("regression has %d predictors and %d coefficients, expected at least 1 and at most %d", len(r.Predictors), count, MaxCoefficientCount)
	}
	return cmp.Or(err, checkDistinctNames("column", r.ListColumnNames()))
}

func (r *Regression) validateFields() error {
	if len(r.Start) != r.CountCoefficients() || !(r.ScoreGain > 0 && r.InformationGain > 0) {
		return cmp.Or(r.ValidateDesign(), errors.New("regression needs a start for each coefficient, and positive gains"))
	}
	return r.ValidateDesign()
}

func (r *Regression) computeScale() float64 { return r.computeVectorScale(maxSquaredRecordNorm) }

// ComputeValues implements RecordDefinition.
func (r *Regression) ComputeValues(cellsByColumn map[string][]string) ([]float64, error) {
	records, _, err := parseCompleteRecords(cellsByColumn, r.listVariables())
	if err != nil {
		return nil, err
	}
	return r.sumRecords(records), nil
}

// sumRecords takes the values of listVariables for each record.
func (r *Regression) sumRecords(records [][]float64) []float64 {
	values := make([]float64, r.CountValues())
	o, terms := r.newObservation(), r.newTerms()
	momentsIndex := len(values) - r.countMoments()
	for _, record := range records {
		if r.FollowUp == nil || record[len(record)-1] >= 0 {
			r.fillObservation(o, record)
			if r.addObservation(values, o, terms); !r.isBounded() {
				addMoments(values[momentsIndex:], o)
			}
		}
	}
	if !r.isBounded() {
		score := values[1:][:len(r.Start)]
		addTriangle(values[momentsIndex-1-countTriangle(len(score)):], score, 1)
		values[momentsIndex-1] = min(values[0], 1)
	}
	return scaleValues(values, r.computeScale()*r.computeRecordWeight(int(values[0])))
}

func (r *Regression) newObservation() observation {
	count := r.countIntercepts()
	values := make([]float64, r.CountCoefficients()+count)
	return observation{exposures: values[:count], outcomes: values[count : 2*count], inputs: values[2*count:]}
}

// fillObservation overwrites o, which is from newObservation.
func (r *Regression) fillObservation(o observation, record []float64) {
	inputs := o.inputs[:0]
	clear(o.exposures)
	clear(o.outcomes)
	for i, predictor := range r.Predictors {
		inputs = predictor.appendInputs(inputs, record[i])
	}
	o.exposures[0], o.outcomes[0] = 1, record[len(r.Predictors)]
	if r.isLinear() {
		o.outcomes[0] = r.Outcome.appendInputs(nil, o.outcomes[0])[0]
	} else if r.FollowUp != nil {
		index, fraction, isEvent := r.FollowUp.locateTime(record[len(record)-1], o.outcomes[0] == 1)
		for i := range index {
			o.exposures[i] = 1
		}
		if o.exposures[index], o.outcomes[0] = fraction, 0; isEvent {
			o.outcomes[index] = 1
		}
	}
}

// recordTerms are the derivatives of a record's log-likelihood by each intercept.
type recordTerms struct {
	residuals, variances []float64
	// scoreBound and informationBound are the largest squared norms that any outcome gives the two parts of the vector.
	scoreBound, informationBound float64
}

func (r *Regression) newTerms() *recordTerms {
	return &recordTerms{residuals: make([]float64, r.countIntercepts()), variances: make([]float64, r.countIntercepts())}
}

// fillTerms overwrites t, which is from newTerms.
func (r *Regression) fillTerms(t *recordTerms, o observation) {
	count := len(o.exposures)
	// The maximum of each sum is over all outcomes. For a hazard, it is that of a record which is at risk throughout.
	var maxResidualSum, maxSquaredResidualSum, maxVarianceSum, maxSquaredVarianceSum float64
	offset := floats.Dot(r.Start[count:], o.inputs)
	for i, outcome := range o.outcomes {
		var residualBound, variance float64
		switch predicted := r.Start[i] + offset; {
		case r.isLinear():
			if r.isBounded() {
				outcome = min(max(outcome, -maxOutcome), maxOutcome)
			}
			residualBound, variance = maxOutcome+math.Abs(predicted), 1
			t.residuals[i], t.variances[i] = outcome-predicted, variance
		case r.FollowUp == nil:
			probability := 1 / (1 + math.Exp(-predicted))
			residualBound, variance = max(probability, 1-probability), probability*(1-probability)
			t.residuals[i], t.variances[i] = outcome-probability, variance
		default:
			hazard := math.Exp(min(max(predicted, -100), maxLogHazard))
			eventResidual := hazard / math.Expm1(hazard)
			residualBound, variance = hazard, hazard*eventResidual
			t.residuals[i], t.variances[i] = outcome*eventResidual-(o.exposures[i]-outcome)*hazard, o.exposures[i]*variance
		}
		maxResidualSum, maxSquaredResidualSum = maxResidualSum+residualBound, maxSquaredResidualSum+residualBound*residualBound
		maxVarianceSum, maxSquaredVarianceSum = maxVarianceSum+variance, maxSquaredVarianceSum+variance*variance
	}
	maxDispersion := maxVarianceSum
	if r.FollowUp != nil {
		maxResidualSum, maxSquaredResidualSum = max(maxResidualSum, 1), maxSquaredResidualSum+1
	} else if r.isLinear() {
		maxDispersion = maxSquaredResidualSum / squaredResidualUnit
	}
	var squareSum, fourthPowerSum float64
	for _, input := range o.inputs {
		squareSum, fourthPowerSum = squareSum+input*input, fourthPowerSum+input*input*input*input
	}
	t.scoreBound = maxSquaredResidualSum + maxResidualSum*maxResidualSum*squareSum
	t.informationBound = maxSquaredVarianceSum*(1+squareSum) + maxVarianceSum*maxVarianceSum*(squareSum*squareSum+fourthPowerSum)/2 + maxDispersion*maxDispersion
}

// addObservation weights the record so that it fits recordNorm. The weight does not depend on the outcome, so it does not bias the coefficients, as clipping would.
// It overwrites t.
func (r *Regression) addObservation(values []float64, o observation, t *recordTerms) {
	r.fillTerms(t, o)
	weight := 1.0
	if r.isBounded() {
		weight = min(1, recordNorm/math.Sqrt(r.ScoreGain*r.ScoreGain*t.scoreBound+r.InformationGain*r.InformationGain*t.informationBound))
	}
	values[0]++
	score, information := values[1:][:len(r.Start)], values[1+len(r.Start):]
	scoreWeight, informationWeight := weight*r.ScoreGain, weight*r.InformationGain
	floats.AddScaled(score[:len(t.residuals)], scoreWeight, t.residuals)
	floats.AddScaled(score[len(t.residuals):], scoreWeight*floats.Sum(t.residuals), o.inputs)
	for _, variance := range t.variances {
		information[0] += informationWeight * variance
		floats.AddScaled(information[1:][:len(o.inputs)], informationWeight*variance, o.inputs)
		information = information[1+len(o.inputs):]
	}
	dispersion := floats.Sum(t.variances)
	if addTriangle(information, o.inputs, informationWeight*dispersion); r.isLinear() {
		if dispersion = t.residuals[0] * t.residuals[0]; r.isBounded() {
			dispersion /= squaredResidualUnit
		}
	}
	information[countTriangle(len(o.inputs))] += informationWeight * weight * dispersion
}

// addTriangle adds the upper triangle of factor times the outer product of vector, by rows.
func addTriangle(sums, vector []float64, factor float64) {
	for i, value := range vector {
		floats.AddScaled(sums[:len(vector)-i], factor*value, vector[i:])
		sums = sums[len(vector)-i:]
	}
}
