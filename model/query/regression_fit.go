package query

import (
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat/distuv"
)

// Values of Fit.Family.
const (
	FamilyLinear   = "linear"
	FamilyLogistic = "logistic"
	FamilyHazard   = "hazard"
)

// Fit is the result of a Regression.
type Fit struct {
	Family string `json:"family"`
	// HasConverged is false if Start was too far from the optimum for one step. The estimates and their intervals are then unreliable.
	HasConverged bool `json:"converged"`
	// IsClustered marks standard errors that allow for correlated records within a device.
	IsClustered bool `json:"clustered"`
	// IsSeparated is set if some predictors determine the outcome. Their coefficients have no finite estimate.
	IsSeparated bool `json:"separated,omitzero"`
	// NarrowColumns vary too little, for their center and scale, to exceed the noise. Their intervals are withheld or wide, and widen the others.
	NarrowColumns []string `json:"narrow_columns,omitempty"`
	// NearlySeparated names the strong coefficients that have no interval, because noise cannot exclude their separation.
	NearlySeparated []string `json:"nearly_separated,omitempty"`
	// OutcomeRange is the range to which a RecordLimit clamps a numeric outcome.
	OutcomeRange *Range `json:"outcome_range,omitempty"`
	// Coefficients begin with the intercept, except in FamilyHazard.
	Coefficients []Coefficient `json:"coefficients"`
}

// Coefficient is per unit of its column, or for a category against the first.
// It has only a Name if the columns are collinear or separate the outcomes, or if too few records exist for it.
type Coefficient struct {
	Name string `json:"name"`
	*Interval
	StandardError *float64 `json:"standard_error,omitempty"`
	PValue        *float64 `json:"p_value,omitempty"`
	// Ratio is the odds ratio or the hazard ratio.
	Ratio *Interval `json:"ratio,omitempty"`
}

// newtonStep solves the sums of a Regression, in its standardized units. journal/decisions/inference.md derives its rules.
type newtonStep struct {
	inputScales
	score, step []float64
	// inverse is that of the information matrix, whose eigenvalues are raised to its noise.
	// unresolved projects onto those directions, or without noise onto the collinear ones.
	inverse, unresolved *mat.SymDense
	information         *mat.SymDense
	// scoreProducts is nil under a RecordLimit.
	scoreProducts                      *mat.SymDense
	scoreVariance, informationVariance float64
	// totalInformation is the sum of the intercepts' information.
	totalInformation, dispersion float64
	designEffect                 float64
	interceptCount               int
	// slopeNorm is the L2 norm of the slopes after the step.
	slopeNorm float64
	// clusterCount is the number of devices with a complete record. It is 0 under a RecordLimit.
	clusterCount, previousDecrement float64
	// maxStep is maxExactStep or maxExactHazardStep.
	maxStep float64
	// hasSameRecords is set if the records are known to be those of the previous round.
	isLinear, hasSameRecords bool
	// inputs has an element for each slope if the sums have noise, unless that hides totalInformation.
	inputs []inputMoments
}

const (
	// maxExactDecrement is that of a step of a tenth of a standard error.
	maxExactDecrement = 0.01
	// maxExactStep bounds each coefficient's last step, times its leverage. Under separation, only the decrement vanishes.
	maxExactStep = 0.1
	// maxExactHazardStep replaces it in FamilyHazard. Toward only events, a step is 1 over the cumulative hazard, which is about 10 at maxExactDecrement.
	maxExactHazardStep = 0.02
	// remainderFactor is that of the second order in a Taylor series. maxRemainder bounds that term, in standard errors.
	remainderFactor, maxRemainder = 0.5, 0.5
)

func (r *Regression) solveSums(recordCount noisySum, sums []noisySum) *newtonStep {
	size, interceptCount := len(r.Start), r.countIntercepts()
	s := &newtonStep{
		score: make([]float64, size), step: make([]float64, size), inverse: mat.NewSymDense(size, nil), unresolved: mat.NewSymDense(size, nil),
		scoreVariance: sums[0].scaleSum(1 / r.ScoreGain).variance, informationVariance: sums[0].scaleSum(1 / r.InformationGain).variance,
		designEffect: r.computeDesignEffect(), interceptCount: interceptCount, previousDecrement: r.PreviousDecrement, isLinear: r.isLinear(),
		maxStep: maxExactStep,
	}
	if r.FollowUp != nil {
		s.maxStep = maxExactHazardStep
	}
	readValue := func(gain float64) (value float64) {
		value, sums = sums[0].value/gain, sums[1:]
		return value
	}
	readMatrix := func(gain float64, diagonalSize int) *mat.SymDense {
		matrix := mat.NewSymDense(size, nil)
		for row := range size {
			for column := row; column < size; column = max(column+1, diagonalSize) {
				matrix.SetSym(row, column, readValue(gain))
			}
		}
		return matrix
	}
	for i := range s.score {
		s.score[i] = readValue(r.ScoreGain)
	}
	information, dispersionSum := readMatrix(r.InformationGain, interceptCount), readValue(r.InformationGain)
	if !r.isBounded() {
		s.scoreProducts = readMatrix(r.ScoreGain*r.ScoreGain, 0)
		s.clusterCount = readValue(1)
	}
	s.inputScales = r.measureScales(sums, recordCount.value)
	s.hasSameRecords = s.hasChecksum(r.PreviousChecksum)
	for i := range interceptCount {
		s.totalInformation += information.At(i, i)
	}
	minEigenvalue := math.Sqrt(s.informationVariance * float64(2+size-interceptCount))
	if !(noisySum{value: s.totalInformation, variance: float64(interceptCount) * s.informationVariance}).isSignificant() {
		minEigenvalue = math.Inf(1)
	}
	s.information = information
	s.invertInformation(information, minEigenvalue)
	if s.informationVariance > 0 && !math.IsInf(minEigenvalue, 1) {
		s.measureInputs(information, r.Predictors)
	}
	mat.NewVecDense(size, s.step).MulVec(s.inverse, mat.NewVecDense(size, s.score))
	s.slopeNorm = floats.Norm(floats.AddTo(make([]float64, size), r.Start, s.step)[interceptCount:], 2)
	switch noise := math.Sqrt(s.informationVariance); {
	case !r.isLinear():
		s.dispersion = min(max(dispersionSum, noise)/s.totalInformation, 1)
	case r.isBounded() && r.isVersion1:
		s.dispersion = max(dispersionSum, noise) / s.totalInformation
	case r.isBounded():
		s.dispersion = squaredResidualUnit * max(dispersionSum, noise) / s.totalInformation
	default:
		s.dispersion = max(dispersionSum-floats.Dot(s.score, s.step), 0) / (s.totalInformation - float64(size))
	}
	return s
}

func (s *newtonStep) invertInformation(information *mat.SymDense, minEigenvalue float64) {
	const minRelativeEigenvalue = 1e-11
	var eigen mat.EigenSym
	var vectors mat.Dense
	if !eigen.Factorize(information, true) {
		for i := range s.step {
			s.unresolved.SetSym(i, i, 1)
		}
		return
	}
	eigen.VectorsTo(&vectors)
	for i, value := range eigen.RawValues() {
		isResolved := value > max(minEigenvalue, minRelativeEigenvalue*slices.Max(eigen.RawValues()))
		if isResolved || minEigenvalue > 0 {
			s.inverse.SymRankOne(s.inverse, 1/max(value, minEigenvalue), vectors.ColView(i))
		}
		if !isResolved {
			s.unresolved.SymRankOne(s.unresolved, 1, vectors.ColView(i))
		}
	}
}

// isSeparated reports whether some coefficient diverges.
func (s *newtonStep) isSeparated() bool {
	if s.hasVanishingDecrement() {
		return true
	}
	for i := range s.step {
		if s.hasVanishingResiduals(s.selectCoefficient(i)) {
			return true
		}
	}
	return false
}

func (s *newtonStep) selectCoefficient(index int) *mat.VecDense {
	contrast := mat.NewVecDense(len(s.step), nil)
	contrast.SetVec(index, 1)
	return contrast
}

// computeUnitStep returns the change of contrast that corresponds to a step of 1, times the leverage.
func (s *newtonStep) computeUnitStep(contrast *mat.VecDense) float64 {
	return floats.Norm(floats.DivTo(make([]float64, len(s.step)), contrast.RawVector().Data, s.leverages), 2)
}

func (s *newtonStep) hasLongStepAlong(contrast *mat.VecDense) bool {
	return math.Abs(floats.Dot(contrast.RawVector().Data, s.step)) > s.maxStep*s.computeUnitStep(contrast)
}

// hasVanishingDecrement reports whether a long step remains although the decrement is small. Each step
// then divides the decrement by e, where one toward a finite optimum would square it. An extreme record that approaches
// saturation does that too, but the residuals of the other records then remain.
func (s *newtonStep) hasVanishingDecrement() bool {
	const minDecrementRatio = 0.2
	// With other records, a part of the step is sampling error, whose residuals do not vanish.
	maxVarianceRatio := 0.5
	if s.hasSameRecords {
		maxVarianceRatio = 0.02
	}
	decrement, step := floats.Dot(s.score, s.step), mat.NewVecDense(len(s.step), s.step)
	return s.hasLongStep() && decrement <= maxExactDecrement && s.previousDecrement > 0 && decrement > minDecrementRatio*s.previousDecrement &&
		(s.scoreProducts == nil || mat.Inner(step, s.scoreProducts, step) < maxVarianceRatio*decrement)
}

// hasVanishingResiduals detects separation where changing contributors keep the decrement up. Along contrast, a long step
// remains, and the squared residuals are far below their expected value, because no record contradicts that step.
func (s *newtonStep) hasVanishingResiduals(contrast *mat.VecDense) bool {
	const maxVarianceRatio = 0.2
	return s.hasStalled() && s.hasLongStepAlong(contrast) && s.hasSmallResiduals(contrast, maxVarianceRatio)
}

// isDiverging reports whether contrast has no finite estimate. It then has a long step, unless it is the difference of two
// categories that diverge together. That has both a large variance and small residuals. A finite contrast often has one of the two.
func (s *newtonStep) isDiverging(contrast *mat.VecDense) bool {
	const maxVarianceRatio, maxStalledVarianceRatio = 0.2, 0.5
	// maxChange is that of contrast in a step whose decrement is maxExactDecrement.
	maxChange := math.Sqrt(mat.Inner(contrast, s.inverse, contrast) * maxExactDecrement)
	if s.hasVanishingDecrement() {
		return s.hasLongStepAlong(contrast) ||
			maxChange > maxExactStep*s.computeUnitStep(contrast) && (!s.canMeasureResiduals() || s.hasSmallResiduals(contrast, maxVarianceRatio))
	}
	return s.hasVanishingResiduals(contrast) ||
		maxChange > s.maxStep*s.computeUnitStep(contrast) && s.hasSmallResiduals(contrast, maxStalledVarianceRatio) && s.isSeparated()
}

func (s *newtonStep) canMeasureResiduals() bool {
	const minClustersPerCoefficient = 5
	return !s.isLinear && s.clusterCount >= minClustersPerCoefficient*float64(len(s.step))
}

// hasSmallResiduals reports whether the sandwich variance of contrast is below maxVarianceRatio times the model's.
func (s *newtonStep) hasSmallResiduals(contrast *mat.VecDense, maxVarianceRatio float64) bool {
	if !s.canMeasureResiduals() {
		return false
	}
	var influence mat.VecDense
	influence.MulVec(s.inverse, contrast)
	return mat.Inner(&influence, s.scoreProducts, &influence) < maxVarianceRatio*mat.Dot(contrast, &influence)
}

// hasStalled reports whether other contributors keep the decrement from falling, and the step's error of the second order is below half a standard error.
func (s *newtonStep) hasStalled() bool {
	const minStalledRatio = 0.5
	decrement := floats.Dot(s.score, s.step)
	return !s.hasSameRecords && s.previousDecrement > 0 && decrement >= minStalledRatio*s.previousDecrement &&
		remainderFactor*decrement/math.Sqrt(s.totalInformation) <= maxRemainder*s.dispersion
}

func (s *newtonStep) hasLongStep() bool {
	return !s.isLinear && floats.Norm(floats.MulTo(make([]float64, len(s.step)), s.step, s.leverages), math.Inf(1)) > s.maxStep
}

// hasInexactCoefficient reports whether the step is too long for some coefficient that is not known to diverge. A few
// records can determine a coefficient, and their error of the second order is then far above that of the mean record.
func (s *newtonStep) hasInexactCoefficient() bool {
	// A coefficient that diverges changes the linear predictor by at least 1 in each step, of which other coefficients can take a part.
	const maxPredictorChange = 0.6
	for i, step := range s.step {
		change := 2 * s.leverages[i] * math.Abs(step)
		isExact := change <= maxPredictorChange && remainderFactor*change*math.Abs(step) <= maxRemainder*math.Sqrt(s.inverse.At(i, i))
		if !s.isLinear && !isExact && !s.hasVanishingResiduals(s.selectCoefficient(i)) {
			return true
		}
	}
	return false
}

// hasConverged requires, without noise, a step below a tenth of a standard error. With noise, or once other contributors keep the
// decrement from falling, the step's error of the second order must be below half of one. Noise may also explain the whole score.
func (s *newtonStep) hasConverged() bool {
	const noiseLevel = 0.99
	size, decrement := float64(len(s.score)), floats.Dot(s.score, s.step)
	switch {
	case s.inverse.Trace() == 0 || s.isIllConditioned:
		return false
	case s.scoreVariance > 0:
	case decrement <= maxExactDecrement*s.dispersion:
		return !s.hasLongStep() || s.isSeparated()
	default:
		return s.hasStalled() && !s.hasInexactCoefficient()
	}
	noiseDecrement := s.scoreVariance * s.inverse.Trace()
	remainder := remainderFactor * (decrement - noiseDecrement) / math.Sqrt(s.totalInformation)
	return remainder <= maxRemainder*math.Sqrt(s.dispersion+noiseDecrement/size) ||
		floats.Dot(s.score, s.score) <= s.scoreVariance*distuv.ChiSquared{K: size}.Quantile(noiseLevel)
}

// computeVariance returns that of a linear combination of the coefficients, or NaN. clusterCount is 0 for independent records.
func (s *newtonStep) computeVariance(weights []float64, clusterCount float64) float64 {
	contrast, influence, maxUnresolvedShare := mat.NewVecDense(len(weights), weights), new(mat.VecDense), 1e-9
	if s.scoreVariance > 0 {
		maxUnresolvedShare = 0.5
	}
	var unresolvedPart mat.VecDense
	if unresolvedPart.MulVec(s.unresolved, contrast); mat.Dot(contrast, &unresolvedPart) > maxUnresolvedShare*mat.Dot(contrast, contrast) || !(s.totalInformation > 0 && s.dispersion >= 0) {
		return math.NaN()
	}
	influence.MulVec(s.inverse, contrast)
	variance := s.designEffect * s.dispersion * mat.Dot(contrast, influence)
	if s.isDiverging(contrast) {
		return math.NaN()
	}
	if clusterCount > 0 {
		variance = max(variance, mat.Inner(influence, s.scoreProducts, influence)*clusterCount/(clusterCount-1))
	}
	if s.scoreVariance > 0 {
		variance += s.computeStartVariance(weights, unresolvedPart.RawVector().Data, influence.RawVector().Data)
	}
	// The noise of the information multiplies the distance from the start to the optimum, which is the step without its noise.
	inverseNorm := mat.Norm(s.inverse, 2)
	squaredDistance := max(floats.Dot(s.step, s.step)-s.scoreVariance*inverseNorm*inverseNorm, 0)
	return variance + (s.scoreVariance+s.informationVariance*squaredDistance)*mat.Dot(influence, influence)
}

func (r *Regression) getFamily() string {
	switch {
	case r.isLinear():
		return FamilyLinear
	case r.FollowUp == nil:
		return FamilyLogistic
	}
	return FamilyHazard
}

func (r *Regression) fillReport(report *Report, recordCount noisySum, sums []noisySum) {
	solved, clusterCount := r.solveSums(recordCount, sums), 0.0
	fit := &Fit{Family: r.getFamily(), IsClustered: solved.clusterCount > 1 && recordCount.value > solved.clusterCount, IsSeparated: solved.isSeparated()}
	// One step solves least squares from any start.
	fit.HasConverged, report.Fit = solved.hasConverged() || r.isLinear() && !r.isBounded() && !fit.IsClustered && !solved.isIllConditioned, fit
	if fit.IsClustered {
		clusterCount = solved.clusterCount
	}
	var distribution interface {
		Quantile(probability float64) float64
		CDF(value float64) float64
	} = distuv.UnitNormal
	unit, origin := 1.0, 0.0
	if r.isLinear() {
		unit, origin = r.Outcome.Scales[0], r.Outcome.Centers[0]
		distribution = distuv.StudentsT{Sigma: 1, Nu: max(recordCount.value-float64(len(r.Start)), 1)}
		if r.isBounded() && !r.isVersion1 {
			fit.OutcomeRange = &Range{origin - maxOutcome*unit, origin + maxOutcome*unit}
		}
	}
	for _, input := range solved.inputs {
		if input.isNarrow() {
			fit.NarrowColumns = append(fit.NarrowColumns, input.name)
		}
	}
	estimates := floats.AddTo(make([]float64, len(r.Start)), r.Start, solved.step)
	estimateCoefficient := func(name string, weights []float64, offset float64) Coefficient {
		value, deviation := offset+unit*floats.Dot(weights, estimates), unit*math.Sqrt(solved.computeVariance(weights, clusterCount))
		if !(deviation < math.MaxFloat32 && math.Abs(value) < math.MaxFloat32) {
			return Coefficient{Name: name}
		}
		margin, statistic := distribution.Quantile(0.975)*deviation, math.Abs(value)/max(deviation, math.SmallestNonzeroFloat32)
		return Coefficient{Name: name, Interval: &Interval{value, value - margin, value + margin}, StandardError: &deviation, PValue: new(2 * distribution.CDF(-statistic))}
	}
	interceptWeights, index := make([]float64, len(r.Start)), r.countIntercepts()
	for _, predictor := range r.Predictors {
		for i, scale := range predictor.Scales {
			name, weights := predictor.Name, make([]float64, len(r.Start))
			if len(predictor.Categories) > 0 {
				name = fmt.Sprintf("%s: %s vs %s", name, predictor.Categories[i+1], predictor.Categories[0])
			}
			weights[index], interceptWeights[index], index = 1/scale, -predictor.Centers[i]/scale, index+1
			coefficient := estimateCoefficient(name, weights, 0)
			if coefficient.Interval != nil && !r.widenStrongCategory(coefficient.Interval, solved, predictor, index-1-i, i) {
				coefficient, fit.NearlySeparated = Coefficient{Name: name}, append(fit.NearlySeparated, name)
			}
			if coefficient.Interval != nil && !r.isLinear() {
				coefficient.Ratio = coefficient.computeExponential()
			}
			fit.Coefficients = append(fit.Coefficients, coefficient)
		}
	}
	if interceptWeights[0] = 1; r.FollowUp == nil {
		fit.Coefficients = slices.Insert(fit.Coefficients, 0, estimateCoefficient("(intercept)", interceptWeights, origin))
	}
}

func (f *Fit) listNotes() (notes []string) {
	if !f.HasConverged {
		notes = append(notes, "The fit has NOT converged, so these estimates and intervals are unreliable. The same query, as the next version, continues it. "+
			"A fit never converges if its predictors separate all outcomes.")
	} else {
		notes = append(notes, "The fit has converged.")
	}
	if f.IsSeparated {
		notes = append(notes, "Some predictors separate the outcomes, as a category without an event does. Their coefficients have no finite estimate.")
	}
	for _, name := range f.NarrowColumns {
		notes = append(notes, fmt.Sprintf("The column %q fills too little of its range for the noise, so intervals are withheld or wide. "+
			"Give its usual values as --column NAME=MIN:MAX, which clamps nothing.", name))
	}
	for _, name := range f.NearlySeparated {
		notes = append(notes, fmt.Sprintf("The effect of %q is strong, but has no interval: within the noise, a category may have no events, or only events.", name))
	}
	if f.OutcomeRange != nil {
		notes = append(notes, fmt.Sprintf("The outcome is clamped to the range %.6g to %.6g.", f.OutcomeRange.Min, f.OutcomeRange.Max))
	}
	notes = append(notes, "Coefficients are per unit of their column, adjusted for the others, and from the records without a missing value.")
	if f.IsClustered {
		notes = append(notes, "Each standard error is the larger of the model's and the one clustered by device.")
	}
	return notes
}

// getShownInterval returns the figure that a paper reports, and its name.
func (f *Fit) getShownInterval(coefficient Coefficient) (string, *Interval) {
	switch {
	case f.Family == FamilyHazard:
		return "hazard ratio: " + coefficient.Name, coefficient.Ratio
	case f.Family == FamilyLogistic && coefficient != f.Coefficients[0]:
		return "odds ratio: " + coefficient.Name, coefficient.Ratio
	}
	return "coefficient: " + coefficient.Name, coefficient.Interval
}
