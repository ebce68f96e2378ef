package train

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/csvfile"
)

// FieldValues are the columns of one data field, by name. A missing value is
// NaN, and a class is its index in Spec.Classes. Callers must not modify them.
type FieldValues = map[string][]float32

// Table holds the columns of a file that a Spec maps to data fields, and no others.
type Table struct {
	// MissingValueCount is the number of missing feature values in the loaded file. Training uses the mean for them.
	MissingValueCount int
	// UnlabeledRowCount is the number of rows that loading skipped because their label is missing.
	UnlabeledRowCount int

	// columns and values hold the features, followed by the label.
	columns []Column
	values  [][]float32
	// recordStarts are the rows at which the column "record" of a beat table changes.
	recordStarts []int
}

func newTable(columns []Column) *Table {
	return &Table{columns: columns, values: make([][]float32, len(columns))}
}

func (t *Table) appendRow(values []float32) {
	for i, value := range values {
		t.values[i] = append(t.values[i], value)
	}
}

// CountRows returns the number of rows.
func (t *Table) CountRows() int { return len(t.values[0]) }

// SliceRows returns the rows from start up to end. The result aliases t.
func (t *Table) SliceRows(start, end int) *Table {
	slice := newTable(t.columns)
	for i, values := range t.values {
		slice.values[i] = values[start:end]
	}
	return slice
}

// SplitRecords returns runs of rowCount consecutive rows, each within one
// record of a beat table. It drops the remainder of each record.
func (t *Table) SplitRecords(rowCount int) []*Table {
	var parts []*Table
	start := 0
	for _, end := range append(slices.Clip(t.recordStarts), t.CountRows()) {
		for ; start+rowCount <= end; start += rowCount {
			parts = append(parts, t.SliceRows(start, start+rowCount))
		}
		start = end
	}
	return parts
}

// ReadField returns the columns of a data field, which are none if the model does not read it.
func (t *Table) ReadField(field string) FieldValues {
	result := FieldValues{}
	for i, column := range t.columns {
		if column.Field == field {
			result[column.Name] = t.values[i]
		}
	}
	return result
}

// LoadFile reads the columns of s from a CSV file. The table has at least one row.
func (s *Spec) LoadFile(path string) (*Table, error) {
	var table *Table
	file, err := csvfile.ReadTable(path)
	if err == nil {
		table, err = s.loadTable(file)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

func (s *Spec) loadTable(file *csvfile.File) (*Table, error) {
	table := newTable(s.listColumns())
	layout, err := findLayout(file, s.Label.Name, s.ColumnOrder)
	if err != nil {
		return nil, err
	}
	indexes := make([]int, len(table.columns))
	for i, column := range table.columns {
		if indexes[i], err = layout.findColumn(column.Name); err != nil {
			return nil, err
		}
	}
	numbers := file.NewNumberParser()
	values, record := make([]float32, len(indexes)), ""
	recordIndex := slices.Index(layout.names, beatRecordColumn)
	err = file.ForEachRow(layout.hasHeader, func(row csvfile.Row) error {
		for i, index := range indexes {
			if values[i], err = s.parseCell(i, row.Cells[index], row.Line, numbers); err != nil {
				return fmt.Errorf("column %q: %w", table.columns[i].Name, err)
			}
		}
		if isNaN(values[len(s.Features)]) {
			table.UnlabeledRowCount++
			return nil
		}
		for _, value := range values {
			if isNaN(value) {
				table.MissingValueCount++
			}
		}
		if recordIndex >= 0 && row.Cells[recordIndex] != record {
			table.recordStarts, record = append(table.recordStarts, table.CountRows()), row.Cells[recordIndex]
		}
		table.appendRow(values)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if table.CountRows() == 0 {
		return nil, fmt.Errorf("no row has a value in the label column %q", s.Label.Name)
	}
	return table, numbers.CheckSeparators()
}

// parseCell parses a cell of the column with the given index in listColumns.
func (s *Spec) parseCell(columnIndex int, cell string, line int, numbers *csvfile.NumberParser) (float32, error) {
	if columnIndex < len(s.Features) || len(s.Classes) == 0 || csvfile.IsMissing(cell) {
		value, err := numbers.ParseCell(cell, line)
		return float32(value), err
	}
	class := slices.Index(s.Classes, normalizeClass(cell))
	if class < 0 {
		return 0, fmt.Errorf("%.40q is not one of the model's classes %.40q", cell, s.Classes[:min(len(s.Classes), 20)])
	}
	return float32(class), nil
}

// normalizeClass makes 1.0 and 1 the same class, and TRUE and true. Codes such as 007 or 250.10 stay text.
func normalizeClass(cell string) string {
	if match := wholeNumberPattern.FindStringSubmatch(cell); match != nil {
		return match[1]
	}
	if strings.EqualFold(cell, "true") || strings.EqualFold(cell, "false") {
		return strings.ToLower(cell)
	}
	return cell
}

var wholeNumberPattern = regexp.MustCompile(`^(-?[0-9]+)[.,]0+$`)

// layout names the cells of a file's rows.
type layout struct {
	names     []string
	hasHeader bool
	firstLine int
}

// findLayout takes the first row as the header if it names the label. Otherwise
// that row must be data, with the columns of columnOrder.
func findLayout(file *csvfile.File, label string, columnOrder []string) (layout, error) {
	row := file.FirstRow
	names, hasNumber := normalizeNames(row.Cells), slices.ContainsFunc(row.Cells, isNumber)
	switch {
	case slices.Contains(names, label):
		return layout{names: names, hasHeader: true, firstLine: row.Line}, nil
	case !hasNumber:
		return layout{}, fmt.Errorf("line %d: the header must be the first row and name the label column %q, but that row is %.40q", row.Line, label, row.Cells[:min(len(row.Cells), 20)])
	case len(columnOrder) == 0:
		return layout{}, fmt.Errorf("line %d: no header names the label column %q: add a header row, or list the names under columns", row.Line, label)
	case len(row.Cells) != len(columnOrder):
		return layout{}, fmt.Errorf("line %d: no header names the label column %q, and the row has %d cells where a file without a header has %d", row.Line, label, len(row.Cells), len(columnOrder))
	}
	return layout{names: columnOrder, firstLine: row.Line}, nil
}

func (l layout) findColumn(name string) (int, error) {
	index := slices.Index(l.names, name)
	if index < 0 {
		return 0, fmt.Errorf("line %d: no column is named %q", l.firstLine, name)
	}
	if slices.Contains(l.names[index+1:], name) {
		return 0, fmt.Errorf("line %d: more than one column is named %q", l.firstLine, name)
	}
	return index, nil
}

func normalizeNames(names []string) []string {
	normalized := make([]string, len(names))
	for i, name := range names {
		normalized[i] = csvfile.NormalizeName(name)
	}
	return normalized
}

func isNumber(cell string) bool {
	_, err := new(csvfile.NumberParser).ParseCell(cell, 1)
	return err == nil && !csvfile.IsMissing(cell)
}
