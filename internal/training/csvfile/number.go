package csvfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Decimal separators.
const (
	DecimalPoint = "."
	DecimalComma = ","
)

var (
	missingMarkers = []string{"", "?", "na", "n/a", "#n/a", "nan", "null"}
	// groupedNumbers match a number with thousands separators, by its decimal separator.
	groupedNumbers = map[string]*regexp.Regexp{
		DecimalPoint: regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}(?:([,'’\p{Zs}])[0-9]{3})+(?:\.[0-9]+)?$`),
		DecimalComma: regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}(?:([.'’\p{Zs}])[0-9]{3})+(?:,[0-9]+)?$`),
	}
	otherSeparator = map[string]string{DecimalPoint: DecimalComma, DecimalComma: DecimalPoint}
)

// IsMissing reports whether cell marks a missing value in any file.
func IsMissing(cell string) bool {
	return slices.Contains(missingMarkers, strings.ToLower(cell))
}

// ReplaceMinusSign replaces the U+2212 that spreadsheets write for negative numbers in some locales.
func ReplaceMinusSign(cell string) string { return strings.Replace(cell, "\u2212", "-", 1) }

// IsNumber reports whether cell is a number with either decimal separator.
func IsNumber(cell string) bool {
	_, hasPointSyntax := parseFloat(cell, DecimalPoint)
	_, hasCommaSyntax := parseFloat(cell, DecimalComma)
	return hasPointSyntax || hasCommaSyntax
}

// ParseNumber returns the value of a cell, which may have thousands separators.
// decimalSeparator is DecimalPoint or DecimalComma.
func ParseNumber(cell, decimalSeparator string) (float32, error) {
	value, ok := parseFloat(cell, decimalSeparator)
	switch {
	case !ok && IsNumber(cell):
		return 0, fmt.Errorf("%.40q is not a number with the decimal separator %q", cell, decimalSeparator)
	case !ok:
		return 0, fmt.Errorf("%.40q is not a number: write digits without a unit, leave the cell empty, or list it under missing_values", cell)
	case math.Abs(value) > math.MaxFloat32:
		return 0, fmt.Errorf("%.40q is outside the range of float32", cell)
	}
	return float32(value), nil
}

func parseFloat(cell, decimalSeparator string) (float64, bool) {
	cell = ReplaceMinusSign(cell)
	if value, ok := parseUngrouped(cell, decimalSeparator); ok {
		return value, true
	}
	if match := groupedNumbers[decimalSeparator].FindStringSubmatch(cell); match != nil {
		return parseUngrouped(strings.ReplaceAll(cell, match[1], ""), decimalSeparator)
	}
	return 0, false
}

func parseUngrouped(cell, decimalSeparator string) (float64, bool) {
	// ParseFloat also accepts 0x1p3, 1_000, inf and nan.
	if strings.ContainsAny(cell, "xX_nN") || strings.Contains(cell, otherSeparator[decimalSeparator]) {
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Replace(cell, decimalSeparator, ".", 1), 64)
	return value, err == nil
}
