package train

import (
	"fmt"
	"regexp"
	"strconv"
)

var (
	camelCasePattern = regexp.MustCompile(`([a-z])([A-Z])`)
	// identifierPattern matches the lower-case words of a column name, joined by underscores.
	identifierPattern = regexp.MustCompile(`(^|_)(id|uuid|guid|mrn|ssn|identifier)($|_)|^((p|e|pt|u?subj)id|seqn|index|name|unnamed_0)$|` +
		`^(subject|patient|participant|person|record|row|sample|encounter)_?(id|no|nr|nbr|num|number|code|code_number|key|name)?$`)
)

// isIdentifierName reports whether a column has a name such as id, PatientID or subject#.
func isIdentifierName(name string) bool {
	return identifierPattern.MatchString(joinWords(camelCasePattern.ReplaceAllString(name, "$1 $2")))
}

// integerSummary describes the cells of a column, if all are integers of at least 0.
type integerSummary struct {
	count, lowest, highest uint64
	// length is that of every cell, with its leading zeros, or 0 if they differ.
	length       int
	hasOtherCell bool
}

func (s *integerSummary) addCell(cell string) {
	number, err := strconv.ParseUint(cell, 10, 64)
	if s.count++; s.count == 1 {
		s.lowest, s.length = number, len(cell)
	} else if len(cell) != s.length {
		s.length = 0
	}
	s.lowest, s.highest, s.hasOtherCell = min(s.lowest, number), max(s.highest, number), s.hasOtherCell || err != nil
}

// checkNotIdentifier refuses a column of distinct integers that are consecutive, or all of one length of at least 6 digits.
func (v distinctValues) checkNotIdentifier() error {
	const minRowCount, minLength = 20, 6
	if v.cellCount < minRowCount || len(v.firstLines) < v.cellCount || v.integers.hasOtherCell {
		return nil
	}
	if v.integers.highest-v.integers.lowest < v.integers.count || v.integers.length >= minLength {
		return fmt.Errorf("column %q has another integer in each row, and may be an identifier: list the model's columns under fields", v.column)
	}
	return nil
}
