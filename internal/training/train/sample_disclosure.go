package train

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// minBinaryCellCount is the number of cells from which a column of two values has a rare one if that occurs once.
const minBinaryCellCount = 20

// checkRecurrence refuses one of values, which were inferred from v, that a single row has. It permits
// those that any such column may have: numbers, words such as "unknown", and answers such as "yes".
func (v distinctValues) checkRecurrence(values []string, listKey string) error {
	if len(values) <= 2 && v.cellCount < minBinaryCellCount {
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

// omitDominantRows repeats fitStatistics without the values that the rounding does not hide. The plausible
// range of a column follows from its statistics, so it returns an error if devices would refuse such a value.
func (s *Spec) omitDominantRows(table *Table) (err error) {
	valuesByColumn := map[string][]float32{}
	for i, column := range table.columns {
		valuesByColumn[column.Name] = table.values[i]
	}
	refitColumn := func(column *Column) {
		values := slices.DeleteFunc(slices.Clone(valuesByColumn[column.Name]), isNaN)
		lowest, highest, retained := float64(slices.Min(values)), float64(slices.Max(values)), column.removeDominantValues(values)
		if len(retained) == len(values) {
			return
		}
		column.fitStandardization(retained)
		if plausible := s.implyDeclaration(*column); plausible.Min < plausible.Max && (lowest < plausible.Min || highest > plausible.Max) {
			err = fmt.Errorf("column %q: one row determines the deviation, which every device of the private study would receive: remove the row, or list the column under ranges", column.Name)
		}
	}
	for i := range s.Features {
		refitColumn(&s.Features[i])
	}
	if len(s.Classes) == 0 {
		refitColumn(&s.Label)
	}
	return err
}

// removeDominantValues sorts values, and removes the one furthest from the mean while that lowers the deviation by more than its rounding step.
func (c *Column) removeDominantValues(values []float32) []float32 {
	slices.SortFunc(values, func(a, b float32) int { return cmp.Compare(c.encodeValue(a), c.encodeValue(b)) })
	for len(values) > 1 {
		mean, deviation := c.computeMoments(values)
		others := values[1:]
		if last := len(values) - 1; math.Abs(float64(c.encodeValue(values[last]))-mean) > math.Abs(float64(c.encodeValue(values[0]))-mean) {
			others = values[:last]
		}
		if _, remaining := c.computeMoments(others); deviation-remaining <= deviation*computeRoundingShare(len(values)) {
			break
		}
		values = others
	}
	return values
}
