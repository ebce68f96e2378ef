package train

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxCodeDeviation is the number of the sample's standard deviations from its
// mean within which values are expected, in a column without a declared range.
const maxCodeDeviation = 6

// measurementCodePattern is missingCodePattern for a column of measurements, where 999.9 is no diagnosis.
var measurementCodePattern = regexp.MustCompile(`^(-99+|999+)(\.9+)?$`)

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
	// declaresMissingValues is also set by an empty list, which makes a value such as -999 a measurement.
	declaresMissingValues bool
	missingValues         []string
	missingCodes          csvfile.MissingCodes
	// bounds is the declared range, or zero.
	bounds query.Range
	// magnitude is that of csvfile.NumberColumn.
	magnitude float32
	// declaredSeparator is Spec.DecimalSeparator.
	declaredSeparator string
	// possibleCode is the first cell such as -99 that may be a measurement, and hasOtherNegative is the evidence that it is.
	possibleCode     locatedCell
	hasOtherNegative bool
	// largeCode is the largest cell such as 999, and largestOther is the largest value that resembles no code.
	largeCode    locatedCell
	largestOther float64
	// line is that of the cell in parseCell.
	line int
	// threshold is Spec.LabelThreshold for the label.
	threshold *protocol.Criterion
}

type locatedCell struct {
	text  string
	line  int
	value float64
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
			bounds: s.Ranges[column.Name], magnitude: column.getMagnitude(), declaredSeparator: s.DecimalSeparator,
		}
	}
	label := &readers[len(readers)-1]
	label.categories, label.categoriesKey, label.threshold = s.Classes, "classes", s.LabelThreshold
	if label.threshold != nil {
		label.magnitude = cmp.Or(s.LabelMagnitude, float32(max(label.bounds.Max, -label.bounds.Min)))
		threshold := *label.threshold
		_, isNumber := protocol.ParseCellNumber(threshold.Value)
		threshold.IsNumeric, label.threshold = isNumber && !threshold.IsOrdering() && s.ReadsNumbers(label.Name), &threshold
	}
	for i := range readers {
		_, readers[i].declaresMissingValues = s.MissingValues[readers[i].Name]
		readers[i].missingCodes = csvfile.NewMissingCodes(readers[i].missingValues, readers[i].readsNumbers())
	}
	return readers, nil
}

func (r *columnReader) readsNumbers() bool {
	return len(r.categories) == 0 || r.threshold != nil && r.threshold.IsOrdering()
}

// checkCells implements csvfile.Reading.CheckCells. A label that is compared with a text accepts any other, so it only must not be missing.
func checkCells(row csvfile.Row, readers []columnReader, decimalSeparator string) (hasInvalidCell, hasOnlyText bool) {
	hasOnlyText = true
	for i, reader := range readers {
		cell, _ := row.ReadCell(reader.cellIndex) // An unreadable cell counts as missing.
		_, err := reader.parseCell(cell, decimalSeparator)
		hasInvalidCell = hasInvalidCell || err != nil
		hasOnlyText = hasOnlyText && !reader.isMissing(cell, decimalSeparator) && (err != nil || i == len(readers)-1)
	}
	return hasInvalidCell, hasOnlyText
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
		if reader.readsNumbers() {
			column := csvfile.NumberColumn{
				Index: reader.cellIndex, Magnitude: float64(reader.magnitude), MaxMagnitude: max(reader.bounds.Max, -reader.bounds.Min), MissingCodes: reader.missingCodes,
			}
			if reader.threshold != nil {
				limit, _ := protocol.ParseCellNumber(reader.threshold.Value)
				column.ReadsOnlySign = limit == 0
			}
			columns = append(columns, column)
		}
	}
	return columns
}

func (r *columnReader) isMissing(cell, decimalSeparator string) bool {
	return cells.IsMissing(cell) || r.missingCodes.MatchesCell(cell, decimalSeparator)
}

// findCategory returns the index of the cell's category, or -1. A cell such as 1,000 must have the same one in each possible reading.
func (r *columnReader) findCategory(cell string) (int, error) {
	if len(r.categories) == 0 || slices.Contains(r.categories, cell) || !csvfile.IsAmbiguousNumber(cell) {
		return cells.FindValue(r.categories, cell), nil
	}
	findIndex := func(separator string) int {
		return slices.IndexFunc(r.categories, func(category string) bool {
			return cells.CompareValue(cell, "=", category, cmp.Or(r.declaredSeparator, separator))
		})
	}
	withPoint, withComma := findIndex(cells.DecimalPoint), findIndex(cells.DecimalComma)
	if withPoint != withComma && min(withPoint, withComma) >= 0 {
		return 0, fmt.Errorf("%.40q may be %.40q or %.40q: remove the separator, or set the model's decimal_separator", cell, r.categories[withPoint], r.categories[withComma])
	}
	return max(withPoint, withComma), nil
}

func (r *columnReader) parseCell(cell, decimalSeparator string) (float64, error) {
	if r.threshold != nil && !r.isMissing(cell, decimalSeparator) {
		return r.compareCell(cell, decimalSeparator)
	}
	// A listed category such as NA takes precedence over the marker of a missing value.
	if index, err := r.findCategory(cell); index >= 0 {
		return float64(index), err
	}
	if r.isMissing(cell, decimalSeparator) {
		return math.NaN(), nil
	}
	if len(r.categories) > 0 {
		return 0, fmt.Errorf("%.40q is not one of the model's %s %.40q", cell, r.categoriesKey, r.categories[:min(len(r.categories), 20)])
	}
	return r.parseNumber(cell, decimalSeparator)
}

// compareCell returns the index in booleanCategories of whether cell meets the threshold, or NaN if that is unknown.
func (r *columnReader) compareCell(cell, decimalSeparator string) (float64, error) {
	equality := *r.threshold
	if equality.Operator = "="; !cells.HasValue(cell, equality.Value) && (r.threshold.IsOrdering() || !equality.MatchesLocalCell(cell, decimalSeparator)) {
		if cells.IsUnknown(cell) {
			return math.NaN(), nil
		}
		if err := r.checkComparable(cell, decimalSeparator); err != nil {
			return 0, err
		}
	}
	if r.threshold.MatchesLocalCell(cell, decimalSeparator) {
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
	case cells.IsNumber(value) && lacksDigit(cell) || !r.declaresMissingValues && isMissingCode(cell):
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

func (r *columnReader) parseNumber(cell, decimalSeparator string) (float64, error) {
	value, err := csvfile.ParseNumber(cell, decimalSeparator)
	if err != nil || r.Scale == 0 || r.declaresMissingValues {
		return value, err
	}
	hasRange, lowest := r.bounds != query.Range{}, r.Mean-maxCodeDeviation*r.Scale
	if hasRange {
		lowest = float32(r.bounds.Min)
	}
	switch {
	case math.Abs(value) < 99 || !measurementCodePattern.MatchString(formatNumber(float32(value))):
		r.hasOtherNegative, r.largestOther = r.hasOtherNegative || value < 0, max(r.largestOther, value)
	case value > 0:
		if value > r.largeCode.value {
			r.largeCode = locatedCell{cell, r.line, value}
		}
	case float32(value) < lowest:
		return 0, newUndeclaredCodeError(cell, value)
	case !hasRange && r.Mean >= 0:
		r.possibleCode = cmp.Or(r.possibleCode, locatedCell{cell, r.line, value})
	}
	return value, nil
}

// checkPossibleCode refuses a column whose only negative values resemble codes, or in which one such as 999
// is more than twice every other value and every expected one. It follows the last parseCell.
func (r *columnReader) checkPossibleCode() error {
	highest := float64(r.Mean + maxCodeDeviation*r.Scale)
	if r.bounds != (query.Range{}) {
		highest = r.bounds.Max
	} else if r.threshold != nil {
		highest = cmp.Or(maxCodeDeviation*float64(r.magnitude), math.Inf(1))
	}
	code := r.possibleCode
	if r.largeCode.value > 2*max(highest, r.largestOther) {
		code = r.largeCode
	} else if code.text == "" || r.hasOtherNegative {
		return nil
	}
	return fmt.Errorf("line %d: column %q: %w", code.line, r.Name, newUndeclaredCodeError(code.text, code.value))
}

func newUndeclaredCodeError(cell string, value float64) error {
	direction := "below"
	if value > 0 {
		direction = "above"
	}
	return fmt.Errorf("%.40q is far %s the expected values, and may mark a missing value: leave the cell empty, or list it under missing_values", cell, direction)
}
