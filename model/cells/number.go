package cells

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Decimal separators.
const (
	DecimalPoint = "."
	DecimalComma = ","
)

var ambiguousPattern = regexp.MustCompile(`^[-+\x{2212}]?[1-9][0-9]{0,2}[.,][0-9]{3}$`)

// groupedNumbers match a number with thousands separators, by its decimal separator.
var groupedNumbers = map[string]*regexp.Regexp{
	DecimalPoint: regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}(?:([,'’\p{Zs}])[0-9]{3})+(?:\.[0-9]+)?$`),
	DecimalComma: regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}(?:([.'’\p{Zs}])[0-9]{3})+(?:,[0-9]+)?$`),
}

// ParseNumber accepts a finite decimal number, with an exponent or with thousands separators.
// decimalSeparator is DecimalPoint or DecimalComma.
func ParseNumber(cell, decimalSeparator string) (value float64, isNumber bool) {
	cell = replaceMinusSign(strings.TrimSpace(cell))
	if value, isNumber = parseUngrouped(cell, decimalSeparator); isNumber {
		return value, true
	}
	return parseUngrouped(removeGrouping(cell, decimalSeparator), decimalSeparator)
}

// parseEitherNumber prefers the decimal point.
func parseEitherNumber(cell string) (float64, bool) {
	if number, isNumber := ParseNumber(cell, DecimalPoint); isNumber {
		return number, true
	}
	return ParseNumber(cell, DecimalComma)
}

// IsNumber reports whether cell is a number with either decimal separator.
func IsNumber(cell string) bool {
	_, isNumber := parseEitherNumber(cell)
	return isNumber
}

// IsAmbiguousNumber reports whether the separator in a cell such as 1,000 may separate decimals or thousands.
func IsAmbiguousNumber(cell string) bool {
	cell = strings.TrimSpace(cell)
	return len(cell) > 4 && strings.ContainsAny(cell[len(cell)-4:len(cell)-3], ".,") && ambiguousPattern.MatchString(cell)
}

// HasDigit reports whether cell has an ASCII digit.
func HasDigit(cell string) bool { return strings.ContainsAny(cell, "0123456789") }

// ValidateDecimalSeparator accepts DecimalPoint, DecimalComma and "".
func ValidateDecimalSeparator(separator string) error {
	if separator != "" && separator != DecimalPoint && separator != DecimalComma {
		return fmt.Errorf("decimal_separator is %.40q, expected %q or %q", separator, DecimalPoint, DecimalComma)
	}
	return nil
}

// replaceMinusSign replaces the U+2212 that spreadsheets write for negative numbers in some locales.
func replaceMinusSign(cell string) string { return strings.ReplaceAll(cell, "\u2212", "-") }

// replaceDecimalComma returns 0.5 for 0,5, and any cell that is not a number unchanged.
func replaceDecimalComma(cell string) string {
	if _, isNumber := ParseNumber(cell, DecimalComma); isNumber {
		return strings.Replace(cell, DecimalComma, DecimalPoint, 1)
	}
	return cell
}

func removeGrouping(cell, decimalSeparator string) string {
	if match := groupedNumbers[decimalSeparator].FindStringSubmatch(cell); match != nil {
		return strings.ReplaceAll(cell, match[1], "")
	}
	return cell
}

func parseUngrouped(cell, decimalSeparator string) (float64, bool) {
	// ParseFloat also accepts 0x1p3, 1_000, inf and nan.
	if strings.ContainsAny(cell, "xX_nN") || decimalSeparator != DecimalPoint && strings.Contains(cell, DecimalPoint) {
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Replace(cell, decimalSeparator, DecimalPoint, 1), 64)
	return value, err == nil
}
