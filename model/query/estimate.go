package query

import (
	"math"
	"strconv"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// Estimate is a result and the error that privacy noise gives it.
type Estimate struct {
	Value float64 `json:"value"`
	// Margin is the half-width of the 95% interval for the contributors' pooled value. It is 0 without privacy.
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

// noisySum is a sum over the contributors, with the variance of its noise.
type noisySum struct{ value, variance float64 }

// addSum requires independent noise.
func (s noisySum) addSum(other noisySum) noisySum {
	return noisySum{s.value + other.value, s.variance + other.variance}
}

func (s noisySum) estimateCount() Estimate {
	return Estimate{max(s.value, 0), privacy.MarginDeviations * math.Sqrt(s.variance)}
}

// isSignificant reports whether the sum is positive beyond its margin, so that it can be a denominator.
func (s noisySum) isSignificant() bool { return s.value > s.estimateCount().Margin }

// propagateNoise returns a function of independent sums, with its margin to first order.
func propagateNoise(function func([]float64) float64, sums ...noisySum) *Estimate {
	const stepDeviations = 1e-3
	arguments := make([]float64, len(sums))
	for i, sum := range sums {
		arguments[i] = sum.value
	}
	value, deviation := function(arguments), 0.0
	for i, sum := range sums {
		arguments[i] += stepDeviations * math.Sqrt(sum.variance)
		deviation = math.Hypot(deviation, (function(arguments)-value)/stepDeviations)
		arguments[i] = sum.value
	}
	return &Estimate{value, privacy.MarginDeviations * deviation}
}

// estimateMean takes the sum of count normalized values. It returns nil unless count is significant.
func (r Range) estimateMean(sum, count noisySum) *Estimate {
	if !count.isSignificant() {
		return nil
	}
	mean := propagateNoise(func(x []float64) float64 { return r.Min + r.getRadius()*(x[0]/x[1]+1) }, sum, count)
	if mean.Margin > 0 {
		mean.Value = r.clampValue(mean.Value)
	}
	return mean
}

// estimateShare returns part / (part + rest), or nil unless the denominator is significant.
func estimateShare(part, rest noisySum) *Estimate {
	if !part.addSum(rest).isSignificant() {
		return nil
	}
	share := propagateNoise(func(x []float64) float64 { return x[0] / (x[0] + x[1]) }, part, rest)
	share.Value = Range{0, 1}.clampValue(share.Value)
	return share
}
