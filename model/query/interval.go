package query

import (
	"fmt"
	"math"
)

// normalQuantile is that of 97.5%.
const normalQuantile = 1.959963984540054

// Interval is an estimate for the population, with its 95% confidence interval. That includes sampling error and privacy noise.
type Interval struct {
	Value float64 `json:"value"`
	Lower float64 `json:"lower"`
	Upper float64 `json:"upper"`
}

// String returns digits that resolve the interval, or "-" for nil.
func (i *Interval) String() string {
	if i == nil {
		return "-"
	}
	digitCount := 3
	if ratio := math.Abs(i.Value) / (i.Upper - i.Lower); ratio > 1 {
		digitCount += int(min(math.Log10(ratio), 6))
	}
	return fmt.Sprintf("%.*g (%.*g to %.*g)", digitCount, i.Value, digitCount, i.Lower, digitCount, i.Upper)
}

// computeExponential saturates, because JSON has no infinity.
func (i *Interval) computeExponential() *Interval {
	compute := func(value float64) float64 { return min(math.Exp(value), math.MaxFloat64) }
	return &Interval{compute(i.Value), compute(i.Lower), compute(i.Upper)}
}
