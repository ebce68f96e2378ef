package train

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxCodeDeviation is the number of the sample's standard deviations below its
// mean at which an undeclared -999 in a data file is refused.
const maxCodeDeviation = 6

// oppositeAnswers maps the value of a label such as "relapse = Yes" to the only other value of its column.
var oppositeAnswers = map[string]string{"yes": "no", "no": "yes", "y": "n", "true": "false", "false": "true", "có": "không", "không": "có"}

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
		if len(reader.categories) == 0 || reader.threshold != nil && reader.threshold.IsOrdering() {
			magnitude := math.Abs(float64(reader.Mean)) + float64(reader.Scale)
			columns = append(columns, csvfile.NumberColumn{Index: reader.cellIndex, Magnitude: magnitude, IsMissing: reader.isMissing})
		}
	}
	return columns
}

func (r *columnReader) isMissing(cell string) bool {
	return cells.IsMissing(cell) || cells.FindValue(r.missingValues, cell) >= 0
}

func (r *columnReader) parseCell(cell, decimalSeparator string) (float32, error) {
	if r.threshold != nil && !r.isMissing(cell) {
		return r.compareCell(cell, decimalSeparator)
	}
	// A listed category such as NA takes precedence over the marker of a missing value.
	if index := cells.FindValue(r.categories, cell); index >= 0 {
		return float32(index), nil
	}
	if r.isMissing(cell) {
		return float32(math.NaN()), nil
	}
	if len(r.categories) > 0 {
		return 0, fmt.Errorf("%.40q is not one of the model's %s %.40q", cell, r.categoriesKey, r.categories[:min(len(r.categories), 20)])
	}
	return r.parseNumber(cell, decimalSeparator)
}

// compareCell returns the index in booleanCategories of whether cell meets the threshold, or NaN if that is unknown.
func (r *columnReader) compareCell(cell, decimalSeparator string) (float32, error) {
	if !cells.HasValue(cell, r.threshold.Value) {
		if cells.IsUnknown(cell) {
			return float32(math.NaN()), nil
		}
		if err := r.checkComparable(cell, decimalSeparator); err != nil {
			return 0, err
		}
	}
	if cells.CompareValue(cell, r.threshold.Operator, r.threshold.Value, decimalSeparator) {
		return 1, nil
	}
	return 0, nil
}

// checkComparable refuses a cell that differs from the threshold's value, but may mean the same or be missing.
func (r *columnReader) checkComparable(cell, decimalSeparator string) error {
	value := r.threshold.Value
	opposite, isAnswer := oppositeAnswers[strings.ToLower(value)]
	switch {
	case r.threshold.IsOrdering():
		_, err := r.parseNumber(cell, decimalSeparator)
		return err
	case foldSpelling(cell) == foldSpelling(value):
		return fmt.Errorf("%.40q resembles the label's value %.40q: use one spelling, or list all values under classes", cell, value)
	case isAnswer && foldSpelling(cell) != opposite:
		return fmt.Errorf("%.40q is neither %q nor %q: correct it, or list it under missing_values", cell, value, opposite)
	case cells.IsNumber(value) && lacksDigit(cell) || r.missingValues == nil && isMissingCode(cell):
		return fmt.Errorf("%.40q may mark a missing value: leave the cell empty, or list it under missing_values", cell)
	}
	return nil
}

func isMissingCode(cell string) bool {
	trimmed, _ := cells.TrimZeroDecimals(cells.NormalizeValue(cell))
	return missingCodePattern.MatchString(trimmed)
}

// formatNumber returns the shortest decimal that rounds to value. That is the file's number, if it has at most 6 digits.
func formatNumber(value float32) string { return strconv.FormatFloat(float64(value), 'f', -1, 32) }

func (r *columnReader) parseNumber(cell, decimalSeparator string) (float32, error) {
	value, err := csvfile.ParseNumber(cell, decimalSeparator)
	isOutlier := r.Scale > 0 && value < min(0, r.Mean-maxCodeDeviation*r.Scale)
	if isOutlier && r.missingValues == nil && isMissingCode(cell) {
		return 0, fmt.Errorf("%.40q is far below the values of the sample, and may mark a missing value: leave the cell empty, or list it under missing_values", cell)
	}
	return value, err
}
