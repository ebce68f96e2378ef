package protocol

import (
	"fmt"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// Matcher evaluates eligibility criteria on one record at a time.
type Matcher struct {
	Criteria []Criterion
	// Readers has one element for each of Criteria.
	Readers        []*cells.Reader
	spellingChecks []cells.SpellingCheck
}

// NewMatcher takes the decimalSeparator of cells.Column.NewReader.
func NewMatcher(criteria []Criterion, decimalSeparator string) Matcher {
	matcher := Matcher{Criteria: criteria}
	for _, criterion := range criteria {
		reader := criterion.GetDeclaration().NewReader(decimalSeparator)
		matcher.Readers = append(matcher.Readers, reader)
		matcher.spellingChecks = append(matcher.spellingChecks, reader.NewSpellingCheck(criterion.Operator, criterion.GetComparedValue()))
	}
	return matcher
}

// MatchesRecord returns no error for a record that one criterion excludes, whatever its other cells are.
func (m Matcher) MatchesRecord(readCell func(criterionIndex int) (string, error)) (isMatch bool, recordErr error) {
	for i, criterion := range m.Criteria {
		var result cells.Result
		cell, err := readCell(i)
		if err == nil {
			result, err = m.Readers[i].CompareCell(cell, criterion.Operator, criterion.GetComparedValue())
		}
		if err == nil && result == cells.Unknown {
			err = m.spellingChecks[i].CheckCell(cell)
		}
		if err != nil {
			recordErr = fmt.Errorf("eligibility criterion %q: %w", criterion, err)
		} else if result != cells.True {
			return false, nil
		}
	}
	return recordErr == nil, recordErr
}
