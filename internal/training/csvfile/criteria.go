package csvfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Filter holds criteria, and their columns in one table.
type Filter struct {
	table       *Table
	criteria    []protocol.Criterion
	indexes     []int
	headerNames nameSet
}

// NewFilter finds the column of each criterion.
func (t *Table) NewFilter(criteria []protocol.Criterion) (*Filter, error) {
	filter := &Filter{table: t, criteria: criteria, headerNames: newNameSet(t.header)}
	for _, criterion := range criteria {
		found, err := t.FindColumns([]string{criterion.Column})
		if err != nil {
			return nil, fmt.Errorf("eligibility criterion %q: %w", criterion, err)
		}
		filter.indexes = append(filter.indexes, found[0])
	}
	return filter, nil
}

// ListNumberColumns returns known, followed by the other columns that the criteria read as numbers.
func (f *Filter) ListNumberColumns(known []NumberColumn) []NumberColumn {
	for i, index := range f.indexes {
		known = f.table.AddComparedColumn(known, index, f.criteria[i])
	}
	return known
}

// AddComparedColumn adds the column at index to known if criterion orders it, or if the
// result of an equality depends on the reading of a cell such as 1.000. Other columns may hold codes.
func (t *Table) AddComparedColumn(known []NumberColumn, index int, criterion protocol.Criterion) []NumberColumn {
	value, isNumber := protocol.ParseCellNumber(criterion.GetComparedValue())
	if !isNumber {
		return known
	}
	if i := slices.IndexFunc(known, func(column NumberColumn) bool { return column.Index == index }); i >= 0 {
		known[i].ReadsOnlySign = known[i].ReadsOnlySign && value == 0
		return known
	}
	if criterion.IsOrdering() {
		return append(known, NumberColumn{Index: index})
	}
	for row := range t.scanDataRows {
		cell := t.padRow(row).cells[index]
		if IsAmbiguousNumber(cell) && criterion.MatchesCell(cell) != criterion.MatchesLocalCell(cell, cells.DecimalComma) {
			return append(known, NumberColumn{Index: index, Magnitude: max(value, -value)})
		}
	}
	return known
}

// EvaluateCriterion reports whether cell meets criterion. An ordered number with
// a unit or with the other decimal separator is an error, and not merely ineligible.
func EvaluateCriterion(criterion protocol.Criterion, cell, decimalSeparator string) (isMatch bool, err error) {
	if isMatch = criterion.MatchesLocalCell(cell, decimalSeparator); !isMatch && criterion.IsOrdering() && hasDigit(cell) {
		_, err = ParseNumber(cell, decimalSeparator)
	}
	return isMatch, err
}

// Reading is what a model knows about the columns of a table.
type Reading struct {
	DecimalSeparator string
	// MissingCodes are by column index. A missing value meets no criterion.
	MissingCodes map[int]MissingCodes
	// OtherMissingValues apply to the columns that MissingCodes lacks.
	OtherMissingValues []string
	// CheckCells, unless nil, reports whether some, and whether all, of the cells that the model reads could be names instead of values.
	CheckCells func(Row) (hasInvalidCell, hasOnlyText bool)
}

// SelectRows returns the table of the rows that meet all criteria. It may have none.
func (f *Filter) SelectRows(reading Reading) *Table {
	selected, codes := *f.table, map[int]MissingCodes{}
	for i, index := range f.indexes {
		codes[index] = NewMissingCodes(reading.OtherMissingValues, f.criteria[i].IsOrdering())
	}
	maps.Copy(codes, reading.MissingCodes)
	reading.MissingCodes = codes
	selected.selectRow = func(row Row) (bool, error) {
		isSelected, err := f.matchesRow(row, reading)
		if !isSelected && f.isOtherHeader(row, reading) {
			return false, errOtherHeader
		}
		return isSelected, err
	}
	return &selected
}

// isOtherHeader takes a row that a criterion excludes, and that therefore gets no other validation.
// If it is a header, the later rows may have an unsigned column in the position of a signed one.
func (f *Filter) isOtherHeader(row Row, reading Reading) bool {
	names := f.headerNames
	hasCriterionName := slices.ContainsFunc(f.indexes, func(index int) bool { return index < len(row.cells) && names[CollapseName(row.cells[index])] })
	var hasInvalidCell, hasOnlyText bool
	if reading.CheckCells != nil {
		hasInvalidCell, hasOnlyText = reading.CheckCells(f.table.padRow(row))
	}
	for i, index := range f.indexes {
		cell := f.table.padRow(row).cells[index]
		hasInvalidCell = hasInvalidCell || f.criteria[i].IsOrdering() && !cells.IsNumber(cell) && !cells.IsUnknown(cell)
	}
	// A data row may have a column's name as a value, such as "stroke", but then in a valid cell or an unread one.
	return hasInvalidCell && (hasCriterionName || names.countMatches(row.cells) > 1) || hasOnlyText && !slices.ContainsFunc(row.cells, cells.IsNumber)
}

// matchesRow returns no error for a row that one criterion excludes. It may have any other cells, or lack them.
func (f *Filter) matchesRow(row Row, reading Reading) (isMatch bool, rowErr error) {
	for i, criterion := range f.criteria {
		if f.indexes[i] >= len(row.cells) {
			continue
		}
		cell, err := row.ReadCell(f.indexes[i])
		if reading.MissingCodes[f.indexes[i]].MatchesCell(cell, reading.DecimalSeparator) && cell != criterion.GetComparedValue() {
			return false, nil
		}
		if err == nil {
			if isMatch, err = EvaluateCriterion(criterion, cell, reading.DecimalSeparator); !isMatch && err == nil {
				return false, nil
			}
		}
		if err != nil {
			rowErr = fmt.Errorf("eligibility criterion %q: %w", criterion, err)
		}
	}
	return true, rowErr
}

func (f *Filter) hasRow(decimalSeparator string) (hasRow bool, err error) {
	err = f.SelectRows(Reading{DecimalSeparator: decimalSeparator}).ForEachRow(func(Row) error {
		hasRow = true
		return nil
	})
	return hasRow && err == nil, err
}

// HasEligibleRow reports whether a row of the file at path meets the criteria of terms.
// It is an error if the file lacks a column that terms name.
//
// Eligibility must not depend on a model, which holds the study's decimal separator. Where the file
// leaves that open, a row counts if it is eligible in either reading, and each round then selects the right rows.
func HasEligibleRow(path string, terms *protocol.Terms) (bool, error) {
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
	indexes, columnErr := table.FindColumns(columns)
	filter, err := table.NewFilter(terms.Criteria)
	if err := cmp.Or(columnErr, err); err != nil {
		return false, err
	}
	var signedColumns []NumberColumn
	for _, index := range indexes {
		signedColumns = append(signedColumns, NumberColumn{Index: index})
	}
	if separator, err := table.FindDecimalSeparator(filter.ListNumberColumns(signedColumns)); err == nil {
		return filter.hasRow(separator)
	}
	hasPointRow, pointErr := filter.hasRow(cells.DecimalPoint)
	hasCommaRow, commaErr := filter.hasRow(cells.DecimalComma)
	if commaErr != nil {
		return hasPointRow, pointErr
	}
	return hasPointRow || hasCommaRow, nil
}
