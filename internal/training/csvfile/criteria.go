package csvfile

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// SelectRows returns the table of the rows that meet all criteria. It may have none.
// Only the file and the criteria decide that, because eligibility must not depend on a model.
func (t *Table) SelectRows(criteria []protocol.Criterion) (*Table, error) {
	if len(criteria) == 0 {
		return t, nil
	}
	var indexes []int
	var numberColumns []NumberColumn
	for _, criterion := range criteria {
		found, err := t.FindColumns([]string{criterion.Column})
		if err != nil {
			return nil, fmt.Errorf("eligibility criterion %q: %w", criterion, err)
		}
		if limit, isNumber := protocol.ParseCellNumber(criterion.Value); isNumber {
			numberColumns = append(numberColumns, NumberColumn{Index: found[0], Magnitude: math.Abs(limit), IsMissing: IsMissing})
		}
		indexes = append(indexes, found[0])
	}
	decimalSeparator, err := t.FindDecimalSeparator(numberColumns)
	if err != nil {
		return nil, err
	}
	selected := *t
	selected.isSelected = func(row Row) bool {
		for i, criterion := range criteria {
			if cell, err := row.ReadCell(indexes[i]); err != nil || !criterion.MatchesCell(normalizeCell(cell, decimalSeparator, criterion)) {
				return false
			}
		}
		return true
	}
	return &selected, nil
}

// normalizeCell returns the form that criterion.MatchesCell takes.
func normalizeCell(cell, decimalSeparator string, criterion protocol.Criterion) string {
	switch value, isNumber := parseFloat(cell, decimalSeparator); {
	case cell == criterion.Value:
		return cell
	case IsMissing(cell):
		return ""
	case isNumber:
		return strconv.FormatFloat(value, 'g', -1, 64)
	}
	return cell
}

// HasEligibleRow reports whether a row of the file at path meets the criteria of terms.
// It is an error if the file lacks a column that terms name.
func HasEligibleRow(path string, terms *protocol.Terms) (hasRow bool, err error) {
	var columns []string
	for _, field := range terms.Fields {
		columns = slices.Concat(columns, field.Columns)
	}
	// The terms of a study from cluster version 1 list no columns.
	if len(columns) == 0 && len(terms.Criteria) == 0 {
		return true, nil
	} else if len(columns) == 0 {
		columns = []string{terms.Criteria[0].Column}
	}
	file, err := ReadFile(path)
	if err != nil {
		return false, err
	}
	table, err := file.FindTable(columns, nil)
	if err != nil {
		return false, err
	}
	if _, err := table.FindColumns(columns); err != nil {
		return false, err
	}
	if table, err = table.SelectRows(terms.Criteria); err != nil {
		return false, err
	}
	err = table.ForEachRow(func(Row) error {
		hasRow = true
		return nil
	})
	return hasRow, err
}
