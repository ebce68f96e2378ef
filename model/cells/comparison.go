package cells

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Result is that of a comparison.
type Result string

// Values of Result.
const (
	True  Result = "true"
	False Result = "false"
	// Unknown is the result for a cell that is not valid, or that may be another spelling of the compared value.
	Unknown Result = "unknown"
)

// NoValue differs from every valid cell.
const NoValue = "∅"

var (
	// decorationPattern matches what editors and exports add to a value: markup, spaces, invisible characters and quotes.
	decorationPattern = regexp.MustCompile(`</?[a-z]+>|&[a-z]+;|[\pZ\p{Cc}\p{Cf}\p{Pi}\p{Pf}\x{fe00}-\x{fe0f}"'„*_]`)
	// letterCodePattern matches a stage such as IIb, and a genotype or a blood group such as AB.
	letterCodePattern = regexp.MustCompile(`^([ivx]+[abc]?|[abcgt]{2})$`)
	answersByTruth    = [][]string{{"no", "n", "false", "không"}, {"yes", "y", "true", "có"}}
	// conventionalCodes are the numbers that data sets use for a missing value.
	conventionalCodes = []string{
		"-999999", "-99999", "-9999.9", "-9999", "-999.99", "-999.9", "-999", "-99.99", "-99.9", "-99", "999", "999.9", "999.99", "9999", "9999.9", "99999", "999999",
	}
)

func newResult(holds bool) Result {
	if holds {
		return True
	}
	return False
}

// CompareCell returns whether cell is in the relation operator, one of = != < <= > >=, to constant.
func (r *Reader) CompareCell(cell, operator, constant string) (Result, error) {
	value, err := r.ReadCell(cell)
	if r.isAmbiguous(cell) && (err != nil || r.column.Type == TypeText) {
		// Both readings of an ambiguous number are well formed.
		withPoint, _ := r.withSeparator(DecimalPoint).CompareCell(cell, operator, constant)
		if withComma, _ := r.withSeparator(DecimalComma).CompareCell(cell, operator, constant); withPoint != withComma {
			return Unknown, newAmbiguityError(cell)
		}
		return withPoint, nil
	}
	switch {
	case value.State != Valid:
		return Unknown, err
	case r.column.Type == TypeNumber:
		return compareNumber(value.Number, operator, constant), nil
	case r.column.Type == TypeDate:
		return compareNumber(float64(strings.Compare(value.Text, constant)), operator, "0"), nil
	case operator != "=" && operator != "!=":
		if number, isNumber := ParseNumber(value.Text, DecimalPoint); isNumber {
			return compareNumber(number, operator, constant), nil
		}
		return Unknown, nil
	case r.column.Type == TypeCategory:
		return newResult((NormalizeValue(value.Text) == NormalizeValue(constant)) == (operator == "=")), nil
	case findSpelling([]string{constant}, cell, r.column.DecimalSeparator) == 0:
		return newResult(operator == "="), nil
	case mayBeSameValue(value.Text, constant, r.column.DecimalSeparator):
		return Unknown, nil
	}
	return newResult(operator == "!="), nil
}

func compareNumber(number float64, operator, constant string) Result {
	limit, isNumber := ParseNumber(constant, DecimalPoint)
	if operator == "!=" {
		return newResult(!isNumber || number != limit)
	}
	return newResult(isNumber && (number < limit && strings.HasPrefix(operator, "<") ||
		number > limit && strings.HasPrefix(operator, ">") ||
		number == limit && strings.HasSuffix(operator, "=")))
}

// FoldSpelling removes the letter case and the decoration of a value.
func FoldSpelling(text string) string {
	return strings.Trim(decorationPattern.ReplaceAllString(cases.Fold().String(norm.NFKC.String(text)), ""), ".")
}

// mayBeSameValue reports whether only a list of the column's values could show that text differs from constant.
func mayBeSameValue(text, constant, decimalSeparator string) bool {
	number, isNumber := parseEitherNumber(text)
	if withComma, hasComma := ParseNumber(text, DecimalComma); hasComma && decimalSeparator == DecimalComma {
		number = withComma
	}
	folded, foldedConstant := FoldSpelling(text), FoldSpelling(constant)
	switch {
	case folded == foldedConstant || folded == "" || folded == "-":
		return true
	case IsUnknown(constant) || constant == NoValue:
		return false
	case isNumber:
		return !HasDigit(constant) || hasNumber(constant, number)
	case HasDigit(text) || HasDigit(constant):
		return !HasDigit(text) && IsNumber(constant)
	}
	return isInitial(folded, foldedConstant) || isInitial(foldedConstant, folded)
}

// isInitial reports whether letter abbreviates word, as f does female. Both are folded.
func isInitial(letter, word string) bool {
	return utf8.RuneCountInString(letter) == 1 && strings.HasPrefix(word, letter) && !letterCodePattern.MatchString(word)
}

// listAnswers returns an answer such as Yes, and each spelling of its opposite, or nil for another value.
func listAnswers(value string) []string {
	value = NormalizeValue(value)
	index := slices.IndexFunc(answersByTruth, func(answers []string) bool { return slices.Contains(answers, strings.ToLower(value)) })
	if index < 0 {
		return nil
	}
	answers := []string{value}
	for _, opposite := range answersByTruth[1-index] {
		answers = append(answers, opposite, NormalizeValue(strings.ToUpper(opposite)), NormalizeValue(strings.ToUpper(opposite[:1])+opposite[1:]))
	}
	return slices.Compact(slices.Sorted(slices.Values(answers)))
}

// ListConventionalCodes returns the codes such as -999 that are below lowest, and those such as 999 that are above twice highest.
func ListConventionalCodes(lowest, highest float64) []string {
	return slices.DeleteFunc(slices.Clone(conventionalCodes), func(code string) bool {
		number, _ := ParseNumber(code, DecimalPoint)
		return number < 0 && number >= lowest || number > 0 && number <= 2*highest
	})
}

// ImplyColumn returns the declaration of a column of which only a comparison with constant is known.
// It defines the meaning of terms of format 1, so its result must never change.
func ImplyColumn(name, constant string, isNumeric bool) Column {
	column := Column{Name: name, Type: TypeText}
	if number, isNumber := ParseNumber(constant, DecimalPoint); isNumber {
		column.MissingCodes = ListConventionalCodes(2*number, number)
	}
	if isNumeric {
		column.Type = TypeNumber
	} else if column.Values = listAnswers(constant); column.Values != nil {
		column.Type = TypeCategory
	}
	return column
}
