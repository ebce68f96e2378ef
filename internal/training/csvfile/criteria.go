package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// CellCheck reports whether some, and whether all, of the cells that a model reads could be names instead of values.
type CellCheck func(Row) (hasInvalidCell, hasOnlyText bool)

var errAbsentCell = errors.New("row lacks the cell")

// Exclusions counts the rows that criteria exclude.
type Exclusions struct {
	RowCount int
	// InvalidRowCount is the part of RowCount in which a criterion's cell is missing, undeclared or implausible.
	InvalidRowCount int
	// FirstInvalidLine is the line number of the first such row.
	FirstInvalidLine int
}

// filter holds criteria, and their columns in one table.
type filter struct {
	protocol.Matcher

	table       *Table
	indexes     []int
	headerNames nameSet
	checkCells  CellCheck
	exclusions  Exclusions
}

// SelectRows returns the table of the rows that meet all criteria. It may have none. checkCells may be nil.
func (t *Table) SelectRows(matcher protocol.Matcher, checkCells CellCheck) (*Table, error) {
	f := &filter{Matcher: matcher, table: t, headerNames: newNameSet(t.header), checkCells: checkCells}
	for _, criterion := range matcher.Criteria {
		found, err := t.FindColumns([]string{criterion.Column})
		if err != nil {
			return nil, fmt.Errorf("eligibility criterion %q: %w", criterion, err)
		}
		f.indexes = append(f.indexes, found[0])
	}
	selected := *t
	selected.selectRow, selected.Exclusions = f.selectRow, &f.exclusions
	return &selected, nil
}

func (f *filter) selectRow(row Row) (bool, error) {
	isSelected, err := f.MatchesRecord(func(i int) (string, error) {
		if f.indexes[i] >= len(row.cells) {
			return "", errAbsentCell
		}
		return row.ReadCell(f.indexes[i])
	})
	switch {
	case errors.Is(err, errAbsentCell):
		return true, nil // ForEachRow reports the row's width.
	case !isSelected && err == nil && f.isOtherHeader(row):
		return false, errOtherHeader
	case !isSelected && err == nil:
		f.countExclusion(f.table.padRow(row))
	}
	return isSelected, err
}

func (f *filter) countExclusion(row Row) {
	f.exclusions.RowCount++
	for i, index := range f.indexes {
		cell, _ := row.ReadCell(index) // An unreadable cell counts as missing.
		if result, _ := f.Readers[i].CompareCell(cell, f.Criteria[i].Operator, f.Criteria[i].GetComparedValue()); result != cells.True && result != cells.False {
			f.exclusions.InvalidRowCount++
			f.exclusions.FirstInvalidLine = cmp.Or(f.exclusions.FirstInvalidLine, row.Line)
			return
		}
	}
}

// isOtherHeader takes a row that a criterion excludes, and that therefore gets no other validation.
// If it is a header, the later rows may have an unsigned column in the position of a signed one.
func (f *filter) isOtherHeader(row Row) bool {
	names := f.headerNames
	hasCriterionName := slices.ContainsFunc(f.indexes, func(index int) bool { return index < len(row.cells) && names[CollapseName(row.cells[index])] })
	var hasInvalidCell, hasOnlyText bool
	if f.checkCells != nil {
		hasInvalidCell, hasOnlyText = f.checkCells(f.table.padRow(row))
	}
	for i, index := range f.indexes {
		value, err := f.Readers[i].ReadCell(f.table.padRow(row).cells[index])
		hasInvalidCell = hasInvalidCell || f.Criteria[i].IsOrdering() && (err != nil || value.State == cells.Undeclared)
	}
	// A data row may have a column's name as a value, such as "stroke", but then in a valid cell or an unread one.
	return hasInvalidCell && (hasCriterionName || names.countMatches(row.cells) > 1) || hasOnlyText && !slices.ContainsFunc(row.cells, cells.IsNumber)
}

// RequireExactNames adds the columns with HasExactName to ExactNames.
func (t *Table) RequireExactNames(columns []cells.Column) {
	for _, column := range columns {
		if column.HasExactName {
			t.ExactNames = append(slices.Clip(t.ExactNames), column.Name)
		}
	}
}

// HasEligibleRow reports whether a row of the file at path meets the criteria of terms. No model has a part in that.
// It is an error if the file lacks a column that terms name, or if the answer depends on an ambiguous number.
func HasEligibleRow(path string, terms *protocol.Terms) (hasRow bool, err error) {
	columns := terms.ListColumnNames()
	// The terms of a study from cluster version 1 list no columns.
	if len(columns) == 0 {
		return true, nil
	}
	file, err := ReadFile(path)
	if err != nil {
		return false, err
	}
	table, err := file.FindTable(columns, nil)
	if err != nil {
		return false, err
	}
	table.RequireExactNames(terms.Columns)
	_, columnErr := table.FindColumns((&protocol.Terms{Fields: terms.Fields}).ListColumnNames())
	selected, err := table.SelectRows(protocol.NewMatcher(terms.Criteria, ""), nil)
	if err := cmp.Or(columnErr, err); err != nil {
		return false, err
	}
	var ambiguityErr error
	selectRow := selected.selectRow
	selected.selectRow = func(row Row) (bool, error) {
		isSelected, err := selectRow(row)
		if errors.Is(err, cells.ErrAmbiguousNumber) {
			ambiguityErr, err = cmp.Or(ambiguityErr, fmt.Errorf("line %d: %w", row.Line, err)), nil
		}
		hasRow = hasRow || isSelected
		return isSelected, err
	}
	if err := selected.ForEachRow(func(Row) error { return nil }); err != nil || !hasRow {
		return false, cmp.Or(err, ambiguityErr)
	}
	return true, nil
}
