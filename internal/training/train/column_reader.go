package train

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// columnReader converts the cells of one column of a file to the values of a Table.
type columnReader struct {
	*cells.Reader

	declaration cells.Column
	cellIndex   int
	// categories are the classes of the label or the categories of a feature, and nil for numbers.
	categories []string
	// threshold is Spec.LabelThreshold for the label.
	threshold *protocol.Criterion
}

// newColumnReaders returns a reader for each of listTableColumns. It takes the decimalSeparator of cells.Column.NewReader.
func (s *Spec) newColumnReaders(source *csvfile.Table, decimalSeparator string) ([]columnReader, error) {
	readers, err := s.newReadersOfColumns(source, s.listTableColumns(), decimalSeparator)
	if err == nil {
		readers[len(readers)-1].threshold = s.LabelThreshold
	}
	return readers, err
}

func (s *Spec) newReadersOfColumns(source *csvfile.Table, columns []Column, decimalSeparator string) ([]columnReader, error) {
	cellIndexes, err := source.FindColumns(listNames(columns))
	if err != nil {
		return nil, err
	}
	readers := make([]columnReader, len(columns))
	for i, column := range columns {
		if readers[i], err = s.newColumnReader(column, decimalSeparator); err != nil {
			return nil, err
		}
		readers[i].cellIndex = cellIndexes[i]
	}
	return readers, nil
}

func (s *Spec) newColumnReader(column Column, decimalSeparator string) (columnReader, error) {
	declaration := s.getDeclaration(column)
	return columnReader{Reader: declaration.NewReader(decimalSeparator), declaration: declaration, categories: s.listCategories(column.Name)}, s.checkDeclaration(declaration)
}

// checkCells implements csvfile.CellCheck. A label that is compared with a text accepts any other, so it only must not be missing.
func checkCells(row csvfile.Row, readers []columnReader) (hasInvalidCell, hasOnlyText bool) {
	hasOnlyText = true
	for i, reader := range readers {
		cell, _ := row.ReadCell(reader.cellIndex) // An unreadable cell counts as missing.
		value, err := reader.ReadCell(cell)
		isInvalid := err != nil || value.State == cells.Undeclared
		hasInvalidCell = hasInvalidCell || isInvalid
		hasOnlyText = hasOnlyText && value.State != cells.Missing && (isInvalid || i == len(readers)-1)
	}
	return hasInvalidCell, hasOnlyText
}

// parseCell returns a number or the index of a category, or NaN unless the state is valid.
func (r *columnReader) parseCell(cell string) (float64, cells.State, error) {
	value, err := r.ReadCell(cell)
	switch {
	case r.threshold != nil && (err != nil || value.State == cells.Valid):
		result, err := r.CompareCell(cell, r.threshold.Operator, r.threshold.Value)
		if result == cells.Unknown {
			return math.NaN(), cells.Undeclared, err
		}
		return float64(slices.Index(booleanCategories, string(result))), cells.Valid, nil
	case value.State != cells.Valid:
		return math.NaN(), value.State, err
	case len(r.categories) > 0:
		return float64(cells.FindValue(r.categories, value.Text)), cells.Valid, nil
	}
	return value.Number, cells.Valid, nil
}

func (r *columnReader) newUndeclaredError(cell string) error {
	switch values := r.declaration.Values; r.declaration.Type {
	case cells.TypeNumber:
		return cells.NewNumberError(cell)
	case cells.TypeCategory:
		return fmt.Errorf("%.40q is not one of the declared values %.40q", cell, values[:min(len(values), 20)])
	}
	return fmt.Errorf("%.40q may be another spelling of the label's value %.40q: use one spelling, or list the column's values under terms.columns", cell, r.threshold.Value)
}

// readRow is parseCell for the reader's cell. An undeclared cell is an error, because leaving out one spelling would bias the rest.
func (r *columnReader) readRow(row csvfile.Row) (value float64, state cells.State, err error) {
	cell, err := row.ReadCell(r.cellIndex)
	if err == nil {
		value, state, err = r.parseCell(cell)
	}
	if err == nil && state == cells.Undeclared {
		err = r.newUndeclaredError(cell)
	}
	if err != nil {
		err = fmt.Errorf("column %q: %w", r.declaration.Name, err)
	}
	return value, state, err
}

// appendFileRow appends row unless it lacks a label.
func (t *Table) appendFileRow(row csvfile.Row, readers []columnReader, values []float64) error {
	missingCount, implausibleCount := 0, 0
	for i := range readers {
		value, state, err := readers[i].readRow(row)
		switch values[i] = value; {
		case err != nil:
			return err
		case state == cells.Missing:
			missingCount++
		case state == cells.Implausible:
			implausibleCount++
		}
	}
	if math.IsNaN(values[len(values)-1]) {
		t.UnlabeledRowCount++
		return nil
	}
	t.MissingValueCount += missingCount + implausibleCount
	t.ImplausibleValueCount += implausibleCount
	t.appendExactRow(values, row.Line)
	return nil
}

// formatNumber returns the shortest decimal that rounds to value. That is the file's number, if it has at most 6 digits.
func formatNumber(value float32) string { return strconv.FormatFloat(float64(value), 'f', -1, 32) }
