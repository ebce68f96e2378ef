package train

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
)

// fitStatistics sets the mean and the scale of the features, and of a numeric label.
func (s *Spec) fitStatistics(table *Table, missingCodes map[string][]string) error {
	valuesByColumn := map[string][]float32{}
	for i, column := range table.columns {
		values := slices.DeleteFunc(slices.Clone(table.values[i]), isNaN)
		if len(values) == 0 {
			return fmt.Errorf("column %q has no values: remove it, or leave it out of fields", column.Name)
		}
		if _, isDeclared := missingCodes[column.Name]; !isDeclared {
			if code, ok := findMissingCode(values); ok {
				return fmt.Errorf("column %q: %s is far from all other values, and may mark a missing value: list it under missing_values, or set missing_values: [] if it is a measurement", column.Name, code)
			}
		}
		valuesByColumn[column.Name] = values
	}
	for i, feature := range s.Features {
		s.Features[i].fitStandardization(valuesByColumn[feature.Name])
	}
	if s.Label.Scale = 1; len(s.Classes) == 0 {
		s.Label.fitStandardization(valuesByColumn[s.Label.Name])
	}
	return nil
}

// findMissingCode returns a value such as -999 that is the only negative one, or
// is further from the other values than those are from each other.
func findMissingCode(values []float32) (string, bool) {
	isCode := func(value float32) bool { return isConventionalCode(formatNumber(value)) }
	distinct := slices.Compact(slices.Sorted(slices.Values(values)))
	others := slices.DeleteFunc(slices.Clone(distinct), isCode)
	if len(others) == 0 {
		return "", false
	}
	lowest, highest := others[0], others[len(others)-1]
	for _, extreme := range []float32{distinct[0], distinct[len(distinct)-1]} {
		if max(lowest-extreme, extreme-highest) > highest-lowest || extreme < 0 && lowest >= 0 {
			return formatNumber(extreme), true
		}
	}
	return "", false
}

// fitStandardization takes the values that are not missing. Every device receives the result, so it is rounded:
// to about an eighth of the deviation, and in a small sample, where one row has more effect, to up to twice it.
func (c *Column) fitStandardization(values []float32) {
	mean, deviation := c.computeMoments(values)
	if deviation == 0 {
		deviation = cmp.Or(math.Abs(mean)/2, 1)
	}
	step := math.Exp2(math.Round(math.Log2(deviation * computeRoundingShare(len(values)))))
	if c.CategoryNumber > 0 {
		step = min(step, 0.5)
	}
	roundValue := func(value float64) float32 {
		return float32(min(max(step*math.Round(value/step), -math.MaxFloat32), math.MaxFloat32))
	}
	c.Mean, c.Scale = roundValue(mean), cmp.Or(roundValue(max(deviation, step)), 1)
}

// computeRoundingShare returns the rounding step of the statistics of rowCount rows, in deviations.
func computeRoundingShare(rowCount int) float64 { return min(max(16/float64(rowCount), 0.125), 2) }

// computeMoments returns the mean and the deviation of the encoded values. The deviation of equal values is exactly 0.
func (c *Column) computeMoments(values []float32) (mean, deviation float64) {
	encoded := make([]float64, len(values))
	for i, value := range values {
		encoded[i] = float64(c.encodeValue(value))
	}
	if mean, deviation = stat.PopMeanStdDev(encoded, nil); slices.Min(encoded) == slices.Max(encoded) {
		return mean, 0
	}
	return mean, deviation
}
