package invitation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

var (
	// damagedPattern matches a rounded number, a formula's error, a column that was too narrow, and a date such as 12-Mar.
	damagedPattern = regexp.MustCompile(`(?i)^([0-9]([.,][0-9]+e\+?|e\+)[0-9]+|#\pL[\pL/0_]*[!?]|#+|err:5[0-9]{2}|` +
		`[0-9]{1,2}-` + monthPattern + `|` + monthPattern + `-[0-9]{2})$`)
	// ignoredPattern matches invisible characters, and the decimals of a whole number.
	ignoredPattern = regexp.MustCompile(`\p{Cf}|[.,]00?$`)
	groupPattern   = regexp.MustCompile(`[\pL\pM]+|\pN+`)
)

const monthPattern = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

// identifier is a cell of the registrar's ID column.
type identifier struct {
	text string
	line int
	// groups are its runs of letters and of digits, without what varies between spellings.
	groups []string
}

// identifierSet finds the IDs that may denote one person. Its keys are concatenated groups.
type identifierSet map[string][]identifier

// addIdentifier refuses an ID that identifies nobody, and one that resembles an earlier ID.
// It merges none, because only the registrar knows whether they are one person.
func (s identifierSet) addIdentifier(text string, line int) error {
	folded := norm.NFKD.String(cases.Fold().String(ignoredPattern.ReplaceAllString(text, "")))
	added := identifier{text, line, groupPattern.FindAllString(folded, -1)}
	switch {
	case text == "":
		return errors.New("is empty")
	case damagedPattern.MatchString(text) || cells.IsUnknown(text) || len(added.groups) == 0:
		return fmt.Errorf("is %.40q, which is a missing value or one that a spreadsheet changed: export the column again, as text", text)
	}
	paddedKey := strings.Join(added.groups, "")
	for i, group := range added.groups {
		added.groups[i] = normalizeGroup(group)
	}
	for _, key := range slices.Compact([]string{paddedKey, strings.Join(added.groups, "")}) {
		for _, other := range s[key] {
			switch {
			case other.text == text:
				return fmt.Errorf("is %.40q, as on line %d: remove one of the rows", text, other.line)
			// 1-23 and 12-3 are two IDs, but 123 may be either.
			case len(other.groups) != len(added.groups) || slices.Equal(other.groups, added.groups):
				return fmt.Errorf("is %.40q, which resembles %.40q on line %d: remove one of the rows, or change one ID if they are two people", text, other.text, other.line)
			}
		}
		s[key] = append(s[key], added)
	}
	return nil
}

// normalizeGroup removes leading zeros, and moves accents to the end, because Hòa is also written Hoà.
func normalizeGroup(group string) string {
	var letters, marks []rune
	for _, character := range strings.TrimLeft(group[:len(group)-1], "0") + group[len(group)-1:] {
		if unicode.IsMark(character) {
			marks = append(marks, character)
		} else {
			letters = append(letters, character)
		}
	}
	slices.Sort(marks)
	return string(letters) + string(marks)
}
