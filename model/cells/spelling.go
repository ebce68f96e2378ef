package cells

import (
	"fmt"
	"slices"
	"strings"
)

// spelling is a value in the forms that mayEqual compares.
type spelling struct {
	text, folded       string
	isNumber, hasDigit bool
	// truth is the index in answersByTruth, or -1. It is also set for the numbers 0 and 1.
	truth int
}

func newSpelling(text string) spelling {
	number, isNumber := parseEitherNumber(text)
	s := spelling{text: text, folded: FoldSpelling(NormalizeValue(text)), isNumber: isNumber, hasDigit: HasDigit(text)}
	if s.truth = slices.IndexFunc(answersByTruth, func(answers []string) bool { return slices.Contains(answers, s.folded) }); isNumber && (number == 0 || number == 1) {
		s.truth = int(number)
	}
	return s
}

// mayEqual is false for two numbers, because codes such as 01882 and 1882 are distinct.
// Under the operator =, only the letter case or the spelling of yes or no may differ, so m and mg are distinct too.
func (s spelling) mayEqual(other spelling, operator string) bool {
	if s.folded == "" || other.folded == "" || s.isNumber && other.isNumber {
		return false
	}
	isSameAnswer := s.truth >= 0 && s.truth == other.truth
	if operator == "=" {
		return isSameAnswer || strings.EqualFold(NormalizeValue(s.text), NormalizeValue(other.text))
	}
	return isSameAnswer || s.folded == other.folded ||
		!s.hasDigit && !other.hasDigit && (isInitial(s.folded, other.folded) || isInitial(other.folded, s.folded))
}

// SpellingCheck refuses a cell that may be another spelling of a value that meets a comparison.
// Selecting its record would widen the signed terms, and omitting it would bias the result.
type SpellingCheck struct {
	reader   *Reader
	operator string
	matching []spelling
}

// NewSpellingCheck takes the operator and the constant of CompareCell.
func (r *Reader) NewSpellingCheck(operator, constant string) SpellingCheck {
	check := SpellingCheck{reader: r, operator: operator}
	if r.column.Type == TypeText && operator == "=" {
		check.matching = []spelling{newSpelling(constant)}
	}
	valueReader := r.withSeparator(DecimalPoint)
	for _, value := range r.column.Values {
		if result, _ := valueReader.CompareCell(value, operator, constant); result == True { // A listed value is well formed.
			check.matching = append(check.matching, newSpelling(value))
		}
	}
	return check
}

// CheckCell takes a cell for which CompareCell has returned Unknown, and no error.
func (c SpellingCheck) CheckCell(cell string) error {
	if len(c.matching) == 0 {
		return nil
	}
	if value, _ := c.reader.ReadCell(cell); value.State == Missing { // An ambiguous number is compared as it is written.
		return nil
	}
	actual := newSpelling(cell)
	if index := slices.IndexFunc(c.matching, func(value spelling) bool { return actual.mayEqual(value, c.operator) }); index >= 0 {
		return fmt.Errorf("%.40q may be another spelling of %.40q: write it that way, or if they differ, list both as the column's values under terms.columns", cell, c.matching[index].text)
	}
	return nil
}
