package query

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// Estimate is a result and the error that privacy noise and rounding give it.
type Estimate struct {
	Value float64 `json:"value"`
	// Margin is the half-width of the 95% interval for the contributors' pooled value.
	// Without privacy it bounds the error of rounding or of bins, and is 0 if that is below the precision of a float32.
	Margin float64 `json:"margin"`
}

// NamedEstimate has a nil Estimate if too few records exist for it.
type NamedEstimate struct {
	Name string `json:"name"`
	*Estimate
}

// String returns the value with the digits that its margin justifies, or "-" for nil.
func (e *Estimate) String() string {
	if e == nil {
		return "-"
	}
	if e.Margin == 0 {
		bitSize := 32
		if e.Value == math.Trunc(e.Value) {
			bitSize = 64
		}
		return strconv.FormatFloat(e.Value, 'f', -1, bitSize)
	}
	decimalCount := max(0, 1-int(math.Floor(math.Log10(e.Margin))))
	return strconv.FormatFloat(e.Value, 'f', decimalCount, 64) + " ± " + strconv.FormatFloat(e.Margin, 'f', decimalCount, 64)
}

// computeRoot maps the ends of the interval, because the root has no derivative at 0.
func (e *Estimate) computeRoot() *Estimate {
	value := max(e.Value, 0)
	root := math.Sqrt(value)
	return &Estimate{root, max(math.Sqrt(value+e.Margin)-root, root-math.Sqrt(max(value-e.Margin, 0)))}
}

// clampEstimate is for a pooled value that cannot be outside r. The interval loses no possible value.
func (r Range) clampEstimate(estimate *Estimate) *Estimate {
	value := r.clampValue(estimate.Value)
	return &Estimate{value, min(estimate.Margin, max(value-r.Min, r.Max-value))}
}

// noisySum is a sum over the contributors, with the variance of its noise and a bound on its rounding error.
type noisySum struct {
	value, variance, roundingError float64
	// adjustment is the part of value that reconcileCounts added.
	adjustment float64
}

// getObserved returns the sum as it was published, whose noise is Gaussian.
func (s noisySum) getObserved() noisySum {
	s.value, s.adjustment = s.value-s.adjustment, 0
	return s
}

// addSums requires independent noise.
func addSums(sums ...noisySum) (total noisySum) {
	for _, sum := range sums {
		total = noisySum{total.value + sum.value, total.variance + sum.variance, total.roundingError + sum.roundingError, total.adjustment + sum.adjustment}
	}
	return total
}

func (s noisySum) scaleSum(factor float64) noisySum {
	return noisySum{factor * s.value, factor * factor * s.variance, math.Abs(factor) * s.roundingError, factor * s.adjustment}
}

func scaleSums(sums []noisySum, factor float64) []noisySum {
	scaled := make([]noisySum, len(sums))
	for i, sum := range sums {
		scaled[i] = sum.scaleSum(factor)
	}
	return scaled
}

func (s noisySum) computeMargin() float64 { return privacy.MarginDeviations * math.Sqrt(s.variance) }

func (s noisySum) estimateCount() Estimate {
	observed, margin := s.getObserved().value, s.computeMargin()
	if s.adjustment == 0 {
		return Estimate{max(s.value, 0), margin}
	}
	return *(&Estimate{s.value, margin}).coverInterval(Range{max(observed-margin, 0), observed + margin})
}

// estimatePart is estimateCount for some of the records that total counts.
func (s noisySum) estimatePart(total noisySum) *Estimate {
	s.value = min(s.value, total.value)
	return new(s.estimateCount())
}

// isSignificant reports whether the sum is positive beyond its margin, so that it can be a denominator.
func (s noisySum) isSignificant() bool {
	return s.getObserved().value > s.computeMargin()+s.roundingError && s.value > 0
}

// propagateNoise returns a function of independent sums, with its margin to first order.
func propagateNoise(function func([]float64) float64, sums ...noisySum) *Estimate {
	const stepDeviations, float32Precision = 1e-3, 0x1p-24
	arguments := make([]float64, len(sums))
	for i, sum := range sums {
		arguments[i] = sum.value
	}
	value := function(arguments)
	computeChange := func(index int, step float64) float64 {
		defer func() { arguments[index] = sums[index].value }()
		arguments[index] += step
		return math.Abs(function(arguments) - value)
	}
	var deviation, roundingError float64
	for i, sum := range sums {
		deviation = math.Hypot(deviation, computeChange(i, stepDeviations*math.Sqrt(sum.variance))/stepDeviations)
		roundingError += computeChange(i, sum.roundingError)
	}
	if roundingError < float32Precision*math.Abs(value) {
		roundingError = 0
	}
	return &Estimate{value, privacy.MarginDeviations*deviation + roundingError}
}

// estimateMean takes the sum of count normalized values. It returns nil unless count is significant.
func (r Range) estimateMean(sum, count noisySum, limit RecordLimit) *Estimate {
	if !count.isSignificant() {
		return nil
	}
	mean := propagateNoise(func(x []float64) float64 { return r.Min + r.getRadius()*(x[0]/x[1]+1) }, sum, count)
	if limit.isBounded() || sum.variance > 0 {
		return noisyRatio{}.addTerm(sum, r.getRadius(), 0).addTerm(count, r.Min+r.getRadius(), 1).widenMargin(r.clampEstimate(mean), r)
	}
	if clamped := r.clampValue(mean.Value); math.Abs(clamped-mean.Value) <= max(mean.Margin, r.getRadius()*sum.roundingError/count.value) {
		mean.Value = clamped
	}
	return mean
}

// estimateProportion returns a function of counts that lies between 0 and 1. The rounding of counts is negligible there.
func estimateProportion(function func([]float64) float64, counts ...noisySum) *Estimate {
	counts = slices.Clone(counts)
	for i := range counts {
		counts[i].roundingError = 0
	}
	return Range{0, 1}.clampEstimate(propagateNoise(function, counts...))
}

// estimateShare returns part / (part + rest), or nil unless the denominator is significant.
func estimateShare(part, rest noisySum) *Estimate {
	if !addSums(part, rest).isSignificant() {
		return nil
	}
	share := estimateProportion(func(x []float64) float64 { return x[0] / (x[0] + x[1]) }, part, rest)
	return noisyRatio{}.addTerm(part, 1, 1).addTerm(rest, 0, 1).widenMargin(share, probabilityRange)
}

// reconcileCounts replaces noisy counts with the nearest ones, in the L2 norm, that are not negative and add up to total.
func reconcileCounts(counts []noisySum, total noisySum) {
	if total.variance == 0 {
		return
	}
	sum, shift := 0.0, math.Inf(-1)
	for i, count := range slices.SortedFunc(slices.Values(counts), func(a, b noisySum) int { return cmp.Compare(b.value, a.value) }) {
		sum += count.value
		shift = max(shift, (sum-total.value)/float64(i+1))
	}
	for i, count := range counts {
		counts[i].value = max(count.value-shift, 0)
		counts[i].adjustment = counts[i].value - count.value
	}
}
