package train

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/model/query"
)

// ListStatisticsColumns describes each column of the model for federated statistics, without bins.
func (s *Spec) ListStatisticsColumns() []query.Column {
	var columns []query.Column
	for _, column := range s.listTableColumns() {
		described := query.Column{Name: column.Name, Categories: s.listCategories(column.Name)}
		if len(described.Categories) == 0 {
			described.Range = cmp.Or(s.Ranges[column.Name], column.assumeRange())
		}
		columns = append(columns, described)
	}
	return columns
}

// assumeRange is the inverse of Range.AssumeStandardization, rounded outward.
func (c Column) assumeRange() query.Range {
	mean, radius := float64(c.Mean), float64(c.Scale)*query.RangeDeviationCount/2
	unit := math.Pow(10, math.Floor(math.Log10(radius)))
	return query.Range{Min: unit * math.Floor((mean-radius)/unit), Max: unit * math.Ceil((mean+radius)/unit)}
}

// listCategories returns the classes of the label, the categories of a feature, or none for a numeric column.
func (s *Spec) listCategories(name string) []string {
	if name == s.Label.Name {
		return s.Classes
	}
	return s.Categories[name]
}

// formatCells returns the named columns of a table in the form that query.Statistics takes.
func (s *Spec) formatCells(table *Table, names []string) (map[string][]string, error) {
	cellsByColumn, tableNames := map[string][]string{}, listNames(table.columns)
	for _, name := range names {
		index := slices.Index(tableNames, name)
		if index < 0 {
			return nil, fmt.Errorf("model does not read column %q", name)
		}
		cells, categories := make([]string, table.CountRows()), s.listCategories(name)
		for row, value := range table.values[index] {
			switch {
			case isNaN(value):
			case len(categories) > 0:
				cells[row] = categories[int(value)]
			case table.exactValues != nil:
				cells[row] = strconv.FormatFloat(table.exactValues[index][row], 'f', -1, 64)
			default:
				cells[row] = formatNumber(value)
			}
		}
		cellsByColumn[name] = cells
	}
	return cellsByColumn, nil
}
