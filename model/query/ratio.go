package query

import (
	"math"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// noisyRatio is a quotient of two linear combinations of independent sums. Its denominator must be significant.
type noisyRatio struct {
	numerator, denominator noisySum
	covariance             float64
}

func (r noisyRatio) addTerm(sum noisySum, numeratorWeight, denominatorWeight float64) noisyRatio {
	sum = sum.getObserved()
	return noisyRatio{
		addSums(r.numerator, sum.scaleSum(numeratorWeight)), addSums(r.denominator, sum.scaleSum(denominatorWeight)),
		r.covariance + numeratorWeight*denominatorWeight*sum.variance,
	}
}

// acceptsValue is Fieller's test at the 5% level, conditional on the significance of the denominator. A ratio
// is reported only then, which selects rounds with positive noise and so truncates the statistic's distribution.
func (r noisyRatio) acceptsValue(value float64) bool {
	const tailProbability = 0.025
	deviation := math.Sqrt(r.numerator.variance - 2*value*r.covariance + value*value*r.denominator.variance)
	denominatorDeviation := math.Sqrt(r.denominator.variance)
	statistic := (r.numerator.value - value*r.denominator.value) / deviation
	correlation := (r.covariance - value*r.denominator.variance) / (deviation * denominatorDeviation)
	if correlation < 0 {
		statistic = -statistic
	}
	minStatistic := statistic - (r.denominator.value/denominatorDeviation-privacy.MarginDeviations)/math.Abs(correlation)
	return statistic >= -privacy.MarginDeviations && math.Erfc(statistic/math.Sqrt2) > tailProbability*math.Erfc(minStatistic/math.Sqrt2)
}

// findInterval returns the lowest and the highest accepted value within bounds.
func (r noisyRatio) findInterval(bounds Range) Range {
	const scanStepCount, bisectionCount = 32, 20
	center := bounds.clampValue(r.numerator.value / r.denominator.value)
	// The accepted values may have a gap, so a scan from the bound precedes the bisection.
	findEnd := func(end float64) float64 {
		step := (center - end) / scanStepCount
		for i := 1; i < scanStepCount && !r.acceptsValue(end+step); i++ {
			end += step
		}
		for range bisectionCount {
			if step /= 2; !r.acceptsValue(end + step) {
				end += step
			}
		}
		return end
	}
	return Range{findEnd(bounds.Min), findEnd(bounds.Max)}
}

// widenMargin makes estimate cover the ratio's 95% interval, which a margin to first order does not if the denominator is small.
func (r noisyRatio) widenMargin(estimate *Estimate, bounds Range) *Estimate {
	if r.denominator.variance == 0 {
		return estimate
	}
	return estimate.coverInterval(r.findInterval(bounds))
}

func (e *Estimate) coverInterval(interval Range) *Estimate {
	return &Estimate{e.Value, max(e.Margin, e.Value-interval.Min, interval.Max-e.Value)}
}
