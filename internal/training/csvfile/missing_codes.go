package csvfile

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// MissingCodes are the codes that a study declares for the missing values of one column.
type MissingCodes struct {
	texts []string
	// numbers has the values of the codes, in a column of measurements.
	numbers []float64
}

// NewMissingCodes takes whether the column has measurements, among which 999.90 is the code 999.9. Other codes are exact.
func NewMissingCodes(texts []string, isMeasurement bool) MissingCodes {
	codes := MissingCodes{texts: texts}
	for _, text := range texts {
		if number, isNumber := parseWithEitherSeparator(text, cells.DecimalPoint); isNumber && isMeasurement {
			codes.numbers = append(codes.numbers, number)
		}
	}
	return codes
}

// MatchesCell reports whether cell is one of the codes.
func (c MissingCodes) MatchesCell(cell, decimalSeparator string) bool {
	if len(c.numbers) > 0 && !slices.Contains(c.texts, cell) {
		if number, isNumber := parseWithEitherSeparator(cell, decimalSeparator); isNumber {
			return slices.Contains(c.numbers, number)
		}
	}
	return cells.FindValue(c.texts, cell) >= 0
}

// parseWithEitherSeparator allows for a code that keeps its spelling in a file with the other decimal separator.
func parseWithEitherSeparator(text, preferredSeparator string) (number float64, isNumber bool) {
	for _, separator := range []string{preferredSeparator, cells.DecimalPoint, cells.DecimalComma} {
		if number, isNumber = cells.ParseNumber(text, separator); isNumber {
			break
		}
	}
	return number, isNumber
}
