package invitation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// userNamePattern matches IDs such as lan92, beside which one without a digit is ordinary.
var userNamePattern = regexp.MustCompile(`^\pL\p{Ll}[^@]*$`)

func isCodeCharacter(character rune) bool { return unicode.IsDigit(character) || character == '@' }

// isText reports whether the ID consists of words. A code has a digit or an @, and at most one prefix in capitals, as in "BN 12".
func (id identifier) isText() bool {
	words := slices.DeleteFunc(strings.Fields(id.text), func(field string) bool {
		return strings.ContainsFunc(field, isCodeCharacter) || !strings.ContainsFunc(field, unicode.IsLetter)
	})
	return !strings.ContainsFunc(id.text, isCodeCharacter) || len(words) > 1 || len(words) == 1 && strings.ContainsFunc(words[0], unicode.IsLower)
}

// checkLabelRows refuses a list of codes that begins or ends with text, such as a second header, units or a footer.
func checkLabelRows(ids []identifier, keyColumn string) error {
	codes := slices.DeleteFunc(slices.Clone(ids), identifier.isText)
	if len(codes) < max(2, len(ids)-len(codes)) {
		return nil
	}
	hasUserNames := slices.ContainsFunc(codes, func(id identifier) bool { return userNamePattern.MatchString(id.text) })
	for _, id := range []identifier{ids[0], ids[len(ids)-1]} {
		if id.isText() && (!hasUserNames || strings.Contains(id.text, " ")) {
			return fmt.Errorf("line %d: column %q is %.40q, but other rows have IDs such as %.40q: remove the row, or move it between other rows if it is a patient",
				id.line, keyColumn, id.text, codes[0].text)
		}
	}
	return nil
}
