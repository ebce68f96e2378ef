// Package cells reads one cell of a patient's records, for features, labels, eligibility criteria
// and statistics. testdata/vectors.json specifies it, for this package and the Python library.
package cells

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

var (
	missingMarkers          = []string{"", "?", "na", "n/a", "#n/a", "nan", "null"}
	unknownPattern          = regexp.MustCompile(`(?i)^(unk|unknown|missing|not (known|reported|recorded|available)|\.|-{2,}|[–—])$`)
	spreadsheetErrorPattern = regexp.MustCompile(`(?i)^(#[a-z/0]+[!?]|err:[0-9]{3})$`)
	// wholeNumberPattern matches an integer without leading zeros, and any decimals that are zero.
	wholeNumberPattern = regexp.MustCompile(`^(0|-?[1-9][0-9]*)(?:[.,]0+)?$`)
	// scientificPattern matches the format %e, which no code has.
	scientificPattern = regexp.MustCompile(`^-?[0-9][.,][0-9]+[eE][+-][0-9]+$`)
)

// CleanText returns text in Unicode NFC, without surrounding white space.
func CleanText(text string) string { return strings.TrimSpace(norm.NFC.String(text)) }

// IsMissing reports whether cell marks a missing value in any data set.
func IsMissing(cell string) bool {
	return slices.Contains(missingMarkers, strings.ToLower(strings.TrimSpace(cell)))
}

// IsSpreadsheetError reports whether cell is the result of a failed formula, such as #VALUE!.
func IsSpreadsheetError(cell string) bool {
	return spreadsheetErrorPattern.MatchString(strings.TrimSpace(cell))
}

// IsUnknown reports whether cell is missing, a spreadsheet error, or a word such as UNK. Such a cell
// is a missing value, unless its column lists it as a category.
func IsUnknown(cell string) bool {
	return IsMissing(cell) || IsSpreadsheetError(cell) || unknownPattern.MatchString(strings.TrimSpace(cell))
}

// NormalizeValue removes the differences that never distinguish two values: the Unicode form,
// surrounding white space, the kind of minus sign, and the case of true and false.
func NormalizeValue(text string) string {
	text = replaceMinusSign(CleanText(text))
	if strings.EqualFold(text, "true") || strings.EqualFold(text, "false") {
		return strings.ToLower(text)
	}
	return text
}

// TrimZeroDecimals returns 1 for 1 and 1.0. It returns any other value unchanged, with false, also 1,000.
func TrimZeroDecimals(value string) (trimmed string, isWholeNumber bool) {
	if match := wholeNumberPattern.FindStringSubmatch(value); match != nil && removeGrouping(value, DecimalPoint) == value {
		return match[1], true
	}
	return value, false
}

// IsPlainInteger reports whether value is an integer in its shortest form, which 01882 and 1.0 are not.
func IsPlainInteger(value string) bool {
	trimmed, isWholeNumber := TrimZeroDecimals(value)
	return isWholeNumber && trimmed == value
}

// FindValue returns the index of the value that cell has, or -1. Codes such as 01882 and 345.10
// are compared exactly. Only a cell such as 1.0 that equals none of values has the value 1,
// because many programs write a column of integers in that form once it has a missing value.
// Likewise 0,5 has the value 0.5, unless the comma may separate thousands.
func FindValue(values []string, cell string) int {
	if index := slices.Index(values, cell); index >= 0 || len(values) == 0 {
		return index
	}
	cell = NormalizeValue(cell)
	trimmed, _ := TrimZeroDecimals(cell)
	if _, hasPointSyntax := ParseNumber(trimmed, DecimalPoint); !hasPointSyntax {
		trimmed = replaceDecimalComma(trimmed)
	}
	trimmedIndex := -1
	for index, value := range values {
		switch NormalizeValue(value) {
		case cell:
			return index
		case trimmed:
			trimmedIndex = index
		}
	}
	return trimmedIndex
}

// HasValue is FindValue for one value.
func HasValue(cell, value string) bool { return FindValue([]string{value}, cell) == 0 }
