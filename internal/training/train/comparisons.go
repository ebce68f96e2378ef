package train

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// CheckCriterion refuses an equality whose value does not denote exactly one value of
// a column of the model. The mistake would otherwise show only after patients have signed.
func (s *Spec) CheckCriterion(criterion protocol.Criterion) error {
	isMissingValue := cells.IsUnknown(criterion.Value) || cells.FindValue(s.MissingValues[criterion.Column], criterion.Value) >= 0
	if s.ReadsNumbers(criterion.Column) && !cells.IsNumber(criterion.Value) && !isMissingValue {
		return fmt.Errorf("%q compares a text, but the model reads a number: use a number, or list the column under categories", criterion)
	}
	isThreshold := s.LabelThreshold != nil && criterion.Column == s.Label.Name
	if criterion.IsOrdering() || isThreshold || !slices.Contains(listNames(s.listColumns()), criterion.Column) {
		return nil
	}
	categories := s.listCategories(criterion.Column)
	if len(categories) == 0 {
		if cells.IsNumber(criterion.Value) && !cells.IsPlainInteger(criterion.Value) {
			return fmt.Errorf("%q compares the spelling of a code, but the model reads a number: use an integer or < <= > >=, or list the column under categories", criterion)
		}
		return nil
	}
	matches := slices.DeleteFunc(slices.Clone(categories), func(category string) bool { return !cells.HasValue(category, criterion.Value) })
	switch {
	case len(matches) > 1:
		return fmt.Errorf("%q does not distinguish the categories %.40q", criterion, matches)
	case len(matches) == 0 && (criterion.Operator == "=" || !cells.IsUnknown(criterion.Value)):
		return fmt.Errorf("%q names none of the column's categories %.40q", criterion, categories)
	}
	return nil
}

// ReadsNumbers reports whether the model reads column, and as numbers.
func (s *Spec) ReadsNumbers(column string) bool {
	if s.LabelThreshold != nil && column == s.Label.Name {
		_, hasRange := s.Ranges[column]
		return hasRange || s.LabelThreshold.IsOrdering()
	}
	return slices.Contains(listNames(s.listColumns()), column) && len(s.listCategories(column)) == 0
}

// HasOtherSpelling reports whether a category such as 01882 is the number of criterion, but not its code.
func (s *Spec) HasOtherSpelling(criterion protocol.Criterion) bool {
	numeric := criterion
	numeric.IsNumeric = true
	return slices.ContainsFunc(s.listCategories(criterion.Column), func(category string) bool {
		return numeric.MatchesCell(category) != criterion.MatchesCell(category)
	})
}

// CheckCategories refuses categories of a statistic that the model's reading of the column can never produce.
func (s *Spec) CheckCategories(column string, categories []string) error {
	known := s.listCategories(column)
	for _, category := range categories {
		number, _ := protocol.ParseCellNumber(category)
		switch {
		case len(known) > 0 && !slices.ContainsFunc(known, func(cell string) bool { return cells.HasValue(cell, category) }):
			return fmt.Errorf("%.40q is not one of the categories %.40q of column %q", category, known, column)
		case len(known) == 0 && strconv.FormatFloat(number, 'f', -1, 64) != category:
			return fmt.Errorf("model reads column %q as a number, so it cannot count the code %.40q: list the column under categories", column, category)
		}
	}
	return nil
}

// CheckNumericColumn refuses a statistic that reads a column as numbers, if the model's reading of it produces text.
func (s *Spec) CheckNumericColumn(column string) error {
	if known := s.listCategories(column); slices.ContainsFunc(known, func(cell string) bool {
		_, isNumber := protocol.ParseCellNumber(cell)
		return !isNumber && !cells.IsMissing(cell)
	}) {
		return fmt.Errorf("model reads column %q as the categories %.40q, so it has no range: name it without one", column, known)
	}
	return nil
}
