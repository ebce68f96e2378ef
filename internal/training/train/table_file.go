package train

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxCodeDeviation is the number of the sample's standard deviations below its
// mean at which an undeclared -999 in a data file is refused.
const maxCodeDeviation = 6

// LoadSignedFile is LoadFile for a patient's device. signedColumns has the column
// names of each data field in the signed terms. Whatever s holds, no other column
// is read: a model that names one is an error, and so is a file without a header,
// in which the model's ColumnOrder could give a signed name to any column.
func (s *Spec) LoadSignedFile(path string, signedColumns map[string][]string, criteria ...protocol.Criterion) (*Table, error) {
	if err := s.CheckSignedColumns(signedColumns); err != nil {
		return nil, err
	}
	return s.loadFile(path, nil, func(source *csvfile.Table) (*Table, error) { return s.loadTable(source, criteria) })
}

// LoadFile reads the columns of s from the rows of a CSV file that meet all criteria. The table has at least one row.
func (s *Spec) LoadFile(path string, criteria ...protocol.Criterion) (*Table, error) {
	return s.loadFile(path, s.ColumnOrder, func(source *csvfile.Table) (*Table, error) {
		table, err := s.loadTable(s.adaptNames(source), criteria)
		if err != nil {
			return nil, err
		}
		table.recordStarts, err = findRecordStarts(source, table.lines)
		return table, err
	})
}

// adaptNames returns source with the column names in the form of s.Version.
func (s *Spec) adaptNames(source *csvfile.Table) *csvfile.Table {
	if s.Version > 1 {
		return source
	}
	adapted := *source
	adapted.Names = nil
	for _, name := range source.Names {
		adapted.Names = append(adapted.Names, csvfile.CollapseName(name))
	}
	return &adapted
}

func (s *Spec) loadFile(path string, columnOrder []string, load func(*csvfile.Table) (*Table, error)) (_ *Table, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
	}()
	file, err := csvfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	source, err := file.FindTable(listNames(s.listTableColumns()), columnOrder)
	if err != nil {
		return nil, err
	}
	return load(source)
}

// listTableColumns is listColumns with one element for all indicators of a categorical column.
func (s *Spec) listTableColumns() []Column {
	return slices.CompactFunc(s.listColumns(), func(a, b Column) bool { return a.Name == b.Name && a.Field == b.Field })
}

func listNames(columns []Column) []string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	return names
}

func (s *Spec) loadTable(source *csvfile.Table, criteria []protocol.Criterion) (*Table, error) {
	eligible, err := source.SelectRows(criteria)
	if err != nil {
		return nil, err
	}
	readers, err := s.newColumnReaders(source)
	if err != nil {
		return nil, err
	}
	decimalSeparator := s.DecimalSeparator
	if decimalSeparator == "" {
		if decimalSeparator, err = source.FindDecimalSeparator(listNumberColumns(readers)); err != nil {
			return nil, err
		}
	}
	table, values := newTable(s.listTableColumns()), make([]float32, len(readers))
	err = forEachCell(eligible, readers, func(columnIndex int, cell string, line int) (err error) {
		values[columnIndex], err = readers[columnIndex].parseCell(cell, decimalSeparator)
		if err == nil && columnIndex == len(values)-1 {
			table.appendLabeledRow(values, line)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if table.CountRows()+table.UnlabeledRowCount == 0 {
		return nil, fmt.Errorf("no row meets the eligibility criteria %q", criteria)
	} else if table.CountRows() == 0 {
		return nil, fmt.Errorf("no row has a value in the label column %q", s.Label.Name)
	}
	return table, nil
}

// appendLabeledRow appends a row of a file unless its label is missing, and counts the missing values.
func (t *Table) appendLabeledRow(values []float32, line int) {
	if isNaN(values[len(values)-1]) {
		t.UnlabeledRowCount++
		return
	}
	for _, value := range values {
		if isNaN(value) {
			t.MissingValueCount++
		}
	}
	t.appendRow(values, line)
}

// findRecordStarts returns the indexes in lines at which the column "record" changes, if source has it.
func findRecordStarts(source *csvfile.Table, lines []int) (starts []int, err error) {
	columnIndex := slices.IndexFunc(source.Names, func(name string) bool { return csvfile.FoldName(name) == beatRecordColumn })
	if columnIndex < 0 {
		return nil, nil
	}
	previous := ""
	err = source.ForEachRow(func(row csvfile.Row) error {
		// The model does not read this column, so an invalid cell counts as empty.
		record, _ := row.ReadCell(columnIndex)
		if rowIndex, isLoaded := slices.BinarySearch(lines, row.Line); isLoaded && record != previous {
			starts, previous = append(starts, rowIndex), record
		}
		return nil
	})
	return starts, err
}

// columnReader converts the cells of one column of a file to the values of a Table.
type columnReader struct {
	// Column has a Scale of 0 while the sample is read.
	Column
	cellIndex int
	// categories are the classes of the label or the categories of a feature, and nil for numbers.
	categories []string
	// categoriesKey is the key of the study file that lists categories.
	categoriesKey string
	// missingValues is nil if the study declares none for the column.
	missingValues []string
	// threshold is Spec.LabelThreshold for the label.
	threshold *protocol.Criterion
}

// newColumnReaders returns a reader for each of listTableColumns.
func (s *Spec) newColumnReaders(source *csvfile.Table) ([]columnReader, error) {
	columns := s.listTableColumns()
	cellIndexes, err := source.FindColumns(listNames(columns))
	if err != nil {
		return nil, err
	}
	readers := make([]columnReader, len(columns))
	for i, column := range columns {
		readers[i] = columnReader{
			Column: column, cellIndex: cellIndexes[i], missingValues: s.MissingValues[column.Name],
			categories: s.Categories[column.Name], categoriesKey: "categories",
		}
	}
	label := &readers[len(readers)-1]
	label.categories, label.categoriesKey, label.threshold = s.Classes, "classes", s.LabelThreshold
	return readers, nil
}

// forEachCell calls handle with the cell of each reader, row by row. columnIndex is an index of readers.
func forEachCell(source *csvfile.Table, readers []columnReader, handle func(columnIndex int, cell string, line int) error) error {
	return source.ForEachRow(func(row csvfile.Row) error {
		for i := range readers {
			cell, err := row.ReadCell(readers[i].cellIndex)
			if err == nil {
				err = handle(i, cell, row.Line)
			}
			if err != nil {
				return fmt.Errorf("column %q: %w", readers[i].Name, err)
			}
		}
		return nil
	})
}

func listNumberColumns(readers []columnReader) []csvfile.NumberColumn {
	var columns []csvfile.NumberColumn
	for _, reader := range readers {
		if len(reader.categories) == 0 || reader.hasNumericThreshold() {
			magnitude := math.Abs(float64(reader.Mean)) + float64(reader.Scale)
			columns = append(columns, csvfile.NumberColumn{Index: reader.cellIndex, Magnitude: magnitude, IsMissing: reader.isMissing})
		}
	}
	return columns
}

func (r *columnReader) isMissing(cell string) bool {
	return csvfile.IsMissing(cell) || len(r.missingValues) > 0 && slices.Contains(r.missingValues, normalizeClass(csvfile.ReplaceMinusSign(cell)))
}

func (r *columnReader) parseCell(cell, decimalSeparator string) (float32, error) {
	if r.threshold != nil && !r.isMissing(cell) {
		return r.compareCell(cell, decimalSeparator)
	}
	// A listed category such as NA takes precedence over the marker of a missing value.
	if len(r.categories) > 0 {
		if index := slices.Index(r.categories, normalizeClass(cell)); index >= 0 {
			return float32(index), nil
		}
	}
	if r.isMissing(cell) {
		return float32(math.NaN()), nil
	}
	if len(r.categories) > 0 {
		return 0, fmt.Errorf("%.40q is not one of the model's %s %.40q", cell, r.categoriesKey, r.categories[:min(len(r.categories), 20)])
	}
	return r.parseNumber(cell, decimalSeparator)
}

func (r *columnReader) hasNumericThreshold() bool {
	return r.threshold != nil && csvfile.IsNumber(r.threshold.Value)
}

// compareCell returns the index in booleanCategories of whether cell meets the threshold.
func (r *columnReader) compareCell(cell, decimalSeparator string) (float32, error) {
	threshold := *r.threshold
	if r.hasNumericThreshold() {
		// Both numbers are rounded to float32, so that equal ones stay equal.
		value, err := r.parseNumber(cell, decimalSeparator)
		limit, limitErr := csvfile.ParseNumber(threshold.Value, csvfile.DecimalPoint)
		if err := cmp.Or(err, limitErr); err != nil {
			return 0, err
		}
		cell, threshold.Value = formatNumber(value), formatNumber(limit)
	}
	if threshold.MatchesCell(cell) {
		return 1, nil
	}
	return 0, nil
}

// formatNumber returns the shortest decimal that rounds to value. That is the file's number, if it has at most 6 digits.
func formatNumber(value float32) string { return strconv.FormatFloat(float64(value), 'g', -1, 32) }

func (r *columnReader) parseNumber(cell, decimalSeparator string) (float32, error) {
	value, err := csvfile.ParseNumber(cell, decimalSeparator)
	isOutlier := r.Scale > 0 && value < min(0, r.Mean-maxCodeDeviation*r.Scale)
	if isOutlier && r.missingValues == nil && missingCodePattern.MatchString(normalizeClass(cell)) {
		return 0, fmt.Errorf("%.40q is far below the values of the sample, and may mark a missing value: leave the cell empty, or list it under missing_values", cell)
	}
	return value, err
}
