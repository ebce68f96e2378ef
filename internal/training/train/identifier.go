package train

import (
	"fmt"
	"regexp"
	"slices"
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

// checkNotIdentifier refuses a column of distinct integers that are consecutive, or all of one length of at least 6 digits.
func (v distinctValues) checkNotIdentifier() error {
	const minRowCount, minCode = 20, 100_000
	if v.cellCount < minRowCount || len(v.firstLines) < v.cellCount {
		return nil
	}
	var numbers []int
	for value := range v.firstLines {
		if number, err := strconv.Atoi(value); err == nil && number >= 0 {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) < v.cellCount {
		return nil
	}
	lowest, highest := slices.Min(numbers), slices.Max(numbers)
	if highest-lowest < len(numbers) || lowest >= minCode && len(strconv.Itoa(lowest)) == len(strconv.Itoa(highest)) {
		return fmt.Errorf("column %q has another integer in each row, and may be an identifier: list the model's columns under fields", v.column)
	}
	return nil
}
