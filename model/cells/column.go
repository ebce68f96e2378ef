package cells

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// Values of Column.Type.
const (
	// TypeNumber has measurements, which are compared by value.
	TypeNumber = "number"
	// TypeCategory has one of Column.Values.
	TypeCategory = "category"
	// TypeText has words or codes that are not listed.
	TypeText = "text"
	// TypeDate has ISO 8601 dates or timestamps, which are compared by their date.
	TypeDate = "date"
)

// ErrAmbiguousNumber means that a cell such as 1.250 has two readings.
var ErrAmbiguousNumber = errors.New("may separate decimals or thousands: remove thousands separators, or declare a decimal_separator")

// Column declares what the cells of one column mean.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
	// Unit is that of the numbers, preferably a UCUM code. Cells do not include it.
	Unit   string   `json:"unit,omitempty"`
	Values []string `json:"values,omitempty"`
	// Min and Max bound the plausible numbers, unless both are 0.
	Min float64 `json:"min"`
	Max float64 `json:"max"`
	// MissingCodes mark a missing value, besides the cells of IsUnknown.
	MissingCodes []string `json:"missing_codes,omitempty"`
	// DecimalSeparator applies to files. If it is empty, a number must have only one plausible reading.
	DecimalSeparator string `json:"decimal_separator,omitempty"`
	// HasExactName means that a header in another letter case or spacing names another column.
	HasExactName bool `json:"has_exact_name,omitempty"`
}

// HasRange reports whether Min and Max apply.
func (c Column) HasRange() bool { return c.Min != 0 || c.Max != 0 }

// IsPlausible reports whether number is in the range, if there is one.
func (c Column) IsPlausible(number float64) bool {
	return !c.HasRange() || c.Min <= number && number <= c.Max
}

// State classifies a cell. Only a valid one meets a criterion or is a label.
type State string

// Values of State.
const (
	Valid   State = "valid"
	Missing State = "missing"
	// Implausible is a number outside the column's range.
	Implausible State = "implausible"
	// Undeclared is a category that is not listed, or a word in a column of numbers.
	Undeclared State = "undeclared"
)

// Value is the meaning of a cell. A valid one has a Number in a column of numbers, and otherwise a Text.
type Value struct {
	State  State
	Number float64
	// Text is spelled as in Column.Values, for a category.
	Text string
}

// Reader reads the cells of one column, each by itself.
type Reader struct {
	column         Column
	missingNumbers []float64
}

// NewReader takes the decimal separator of a source that has a fixed one, or "" for the column's.
func (c Column) NewReader(decimalSeparator string) *Reader {
	c.DecimalSeparator = cmp.Or(decimalSeparator, c.DecimalSeparator)
	reader := &Reader{column: c}
	for _, code := range c.MissingCodes {
		if number, isNumber := parseEitherNumber(code); isNumber {
			reader.missingNumbers = append(reader.missingNumbers, number)
		}
	}
	return reader
}

// ListMissingNumbers returns the values of the missing codes that are numbers.
func (r *Reader) ListMissingNumbers() []float64 { return slices.Clone(r.missingNumbers) }

func (r *Reader) withSeparator(decimalSeparator string) *Reader {
	other := *r
	other.column.DecimalSeparator = decimalSeparator
	return &other
}

func (r *Reader) isAmbiguous(cell string) bool {
	return r.column.Type != TypeDate && r.column.DecimalSeparator == "" && IsAmbiguousNumber(cell)
}

// ReadCell returns an error for a malformed number, such as one with a unit, and for a cell with two meanings.
func (r *Reader) ReadCell(cell string) (Value, error) {
	if !r.isAmbiguous(cell) {
		return r.readWithSeparator(cell, r.column.DecimalSeparator)
	}
	// Both readings of an ambiguous number are well formed.
	withPoint, _ := r.readWithSeparator(cell, DecimalPoint)
	withComma, _ := r.readWithSeparator(cell, DecimalComma)
	switch {
	case withPoint == withComma || withComma.State == Implausible || withComma.State == Undeclared:
		return withPoint, nil
	case withPoint.State == Implausible || withPoint.State == Undeclared:
		return withComma, nil
	}
	return Value{}, newAmbiguityError(cell)
}

func newAmbiguityError(cell string) error {
	return fmt.Errorf("the separator in %.40q %w", cell, ErrAmbiguousNumber)
}

func (r *Reader) readWithSeparator(cell, decimalSeparator string) (Value, error) {
	column := &r.column
	if column.Type == TypeNumber {
		if number, isNumber := parseEitherNumber(cell); isNumber {
			return r.readNumber(cell, number, decimalSeparator)
		}
	}
	// A listed category such as NA takes precedence over the marker of a missing value.
	switch index := findSpelling(column.Values, cell, decimalSeparator); {
	case index >= 0:
		return Value{State: Valid, Text: column.Values[index]}, nil
	case IsUnknown(cell) || findSpelling(column.MissingCodes, cell, decimalSeparator) >= 0:
		return Value{State: Missing}, nil
	case column.Type == TypeDate:
		return readDate(cell)
	case column.Type == TypeText:
		return Value{State: Valid, Text: NormalizeValue(cell)}, nil
	case column.Type == TypeNumber && HasDigit(cell):
		return Value{}, NewNumberError(cell)
	}
	return Value{State: Undeclared}, nil
}

// NewNumberError describes a cell that should be a number.
func NewNumberError(cell string) error {
	return fmt.Errorf("%.40q is not a number: write digits without a unit, leave the cell empty, or list it under missing_values", cell)
}

// readNumber takes the result of parseEitherNumber. A missing code may keep its spelling in a file with the other separator.
func (r *Reader) readNumber(cell string, number float64, decimalSeparator string) (Value, error) {
	hasSeparator := true
	if decimalSeparator != "" {
		var declared float64
		if declared, hasSeparator = ParseNumber(cell, decimalSeparator); hasSeparator {
			number = declared
		}
	}
	switch {
	case slices.Contains(r.missingNumbers, number):
		return Value{State: Missing}, nil
	case !hasSeparator:
		return Value{}, fmt.Errorf("%.40q is not a number with the decimal separator %q", cell, decimalSeparator)
	case !r.column.IsPlausible(number) || math.Abs(number) > math.MaxFloat32:
		return Value{State: Implausible}, nil
	}
	return Value{State: Valid, Number: number}, nil
}

// findSpelling is FindValue for a cell that may also have thousands separators, or the format %e.
func findSpelling(values []string, cell, decimalSeparator string) int {
	if index := slices.Index(values, strings.TrimSpace(cell)); index >= 0 || len(values) == 0 {
		return index
	}
	cell = NormalizeValue(cell)
	for _, separator := range []string{DecimalPoint, DecimalComma} {
		number, isNumber := ParseNumber(cell, separator)
		switch {
		case !isNumber || separator != cmp.Or(decimalSeparator, separator):
		case scientificPattern.MatchString(cell):
			return slices.IndexFunc(values, func(value string) bool { return hasNumber(value, number) })
		default:
			return FindValue(values, strings.Replace(removeGrouping(cell, separator), separator, DecimalPoint, 1))
		}
	}
	return FindValue(values, cell)
}

func hasNumber(text string, expected float64) bool {
	number, isNumber := ParseNumber(text, DecimalPoint)
	return isNumber && number == expected
}

// ClearMissingCells returns a copy of cells, which have a decimal point, in which the missing and the implausible ones are empty.
func (c Column) ClearMissingCells(cells []string) ([]string, error) {
	reader, cleared := c.NewReader(DecimalPoint), slices.Clone(cells)
	for i, cell := range cells {
		value, err := reader.ReadCell(cell)
		if err != nil {
			return nil, fmt.Errorf("column %q: %w", c.Name, err)
		}
		// Without a list of values, a word such as "unknown" may still be a category of a statistic.
		if value.State == Implausible || value.State == Missing && (c.Type != TypeText || !IsUnknown(cell)) {
			cleared[i] = ""
		}
	}
	return cleared, nil
}

// FindColumn returns the declaration with the given name, among columns that are sorted by name.
func FindColumn(columns []Column, name string) (Column, bool) {
	if i, found := slices.BinarySearchFunc(columns, name, func(c Column, name string) int { return cmp.Compare(c.Name, name) }); found {
		return columns[i], true
	}
	return Column{}, false
}

// SortColumns sorts by name.
func SortColumns(columns []Column) {
	slices.SortFunc(columns, func(a, b Column) int { return cmp.Compare(a.Name, b.Name) })
}
