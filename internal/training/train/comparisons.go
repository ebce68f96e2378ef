package train

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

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
