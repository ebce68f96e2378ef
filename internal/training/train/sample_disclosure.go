package train

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
)

const (
	// minLargeSampleRowCount is the number of rows, empty cells included, from which a value that occurs once is rare.
	minLargeSampleRowCount = 20
	// maxDeviationRatio is the largest factor by which dominant values may raise the deviation of a column that the others scale.
	// It also bounds the ratio of a stated range's assumed deviation to the scale.
	maxDeviationRatio = 4
	// minScaleValueCount is the number of values from which none determines the deviation by itself.
	minScaleValueCount = 3
)

// checkRecurrence refuses one of values, which were inferred from v, that a single row has. It permits
// those that any such column may have: numbers, words such as "unknown", and answers such as "yes".
func (v distinctValues) checkRecurrence(values []string, listKey string) error {
	if len(values) <= 2 && v.rowCount < minLargeSampleRowCount {
		return nil
	}
	for _, value := range values {
		if cells.IsNumber(value) || cells.IsUnknown(value) || cells.ImplyColumn("", value, false).Values != nil || v.recurring[value] {
			continue
		}
		return fmt.Errorf("line %d: column %q: only one row has %.40q, and every device of the private study would receive it: remove the row, or list all possible values under %s",
			v.findFirstLine(value), v.column, value, listKey)
	}
	return nil
}

// hasStatisticsOf reports whether s has the standardized columns of other, in any order.
func (s *Spec) hasStatisticsOf(other *Spec) bool {
	isFitted := map[Column]bool{}
	for _, column := range s.listColumns() {
		isFitted[column] = true
	}
	return !slices.ContainsFunc(append(slices.Clone(other.listInputs()), other.Label), func(column Column) bool { return !column.IsRaw && !isFitted[column] })
}

// omitDominantRows repeats fitStatistics without the values that the rounding does not hide. It refits every column, and returns the first error.
func (s *Spec) omitDominantRows(table *Table) (err error) {
	valuesByColumn := map[string][]float32{}
	for i, column := range table.columns {
		valuesByColumn[column.Name] = table.values[i]
	}
	for i, feature := range s.Features {
		err = cmp.Or(err, s.refitColumn(&s.Features[i], valuesByColumn[feature.Name]))
	}
	if len(s.Classes) == 0 {
		err = cmp.Or(err, s.refitColumn(&s.Label, valuesByColumn[s.Label.Name]))
	}
	return err
}

// refitColumn takes one value for each row, NaN if it is missing. It returns an error if single rows
// determine the scale of a column without a stated range.
func (s *Spec) refitColumn(column *Column, rowValues []float32) error {
	values := slices.DeleteFunc(slices.Clone(rowValues), isNaN)
	lowest, highest, retained := float64(slices.Min(values)), float64(slices.Max(values)), column.removeDominantValues(values)
	isLargeSample := len(rowValues) >= minLargeSampleRowCount
	hasTooFewValues := isLargeSample && len(retained) < minScaleValueCount
	if bounds, hasRange := s.Ranges[column.Name]; hasRange {
		column.fitRangedStandardization(retained, bounds, hasTooFewValues)
		return nil
	}
	_, deviation := column.computeMoments(values)
	_, retainedDeviation := column.computeMoments(retained)
	refitted := *column
	refitted.fitStandardization(retained)

	// The scale of a constant column fits an indicator, however rare one of its values is.
	isIndicator := column.CategoryNumber > 0 || isBinaryCode(values)
	dependsOnSingleRows := !isIndicator && (deviation > maxDeviationRatio*retainedDeviation || hasTooFewValues)
	// The plausible range follows from the statistics, and devices would refuse a value beyond it.
	plausible := s.implyDeclaration(refitted)
	omitsImplausibleValue := len(retained) < len(values) && plausible.Min < plausible.Max && (lowest < plausible.Min || highest > plausible.Max)
	switch {
	case omitsImplausibleValue || dependsOnSingleRows && isLargeSample:
		return fmt.Errorf("column %q: single rows of sample_data determine its scale, which every device of the private study would receive: list the column under ranges, or under categories", column.Name)
	case !dependsOnSingleRows:
		*column = refitted
	}
	// Otherwise the column keeps the coarse statistics of all rows of a small sample, whose deviation varies that much by chance.
	return nil
}

// fitRangedStandardization takes the result of removeDominantValues, and so cannot show whether that removed any value.
// The scale has a minimum from bounds, which keeps the inputs of such values moderate.
func (c *Column) fitRangedStandardization(retained []float32, bounds query.Range, hasTooFewValues bool) {
	standardization := bounds.AssumeStandardization()
	mean, deviation := c.computeMoments(retained)
	if deviation > 0 && !hasTooFewValues {
		if standardization.Scale /= maxDeviationRatio; deviation >= standardization.Scale {
			c.fitStandardization(retained)
			return
		}
	}
	if !hasTooFewValues {
		standardization.Mean = standardization.Scale * math.Round(mean/standardization.Scale)
	}
	c.setStandardization(standardization)
}

// isBinaryCode reports whether all values are 0 or 1, or all are 1 or 2.
func isBinaryCode(values []float32) bool {
	hasOnlyCodes := func(first float32) bool {
		return !slices.ContainsFunc(values, func(value float32) bool { return value != first && value != first+1 })
	}
	return hasOnlyCodes(0) || hasOnlyCodes(1)
}

// removeDominantValues sorts values, and removes the one furthest from the mean while that lowers
// the deviation by more than its rounding step, or by more than maxDeviationRatio. It retains at least two of several values.
func (c *Column) removeDominantValues(values []float32) []float32 {
	slices.SortFunc(values, func(a, b float32) int { return cmp.Compare(c.encodeValue(a), c.encodeValue(b)) })
	for len(values) >= minScaleValueCount {
		mean, deviation := c.computeMoments(values)
		others := values[1:]
		if last := len(values) - 1; math.Abs(float64(c.encodeValue(values[last]))-mean) > math.Abs(float64(c.encodeValue(values[0]))-mean) {
			others = values[:last]
		}
		if _, remaining := c.computeMoments(others); deviation-remaining <= deviation*min(computeRoundingShare(len(values)), 1-1.0/maxDeviationRatio) {
			break
		}
		values = others
	}
	return values
}
