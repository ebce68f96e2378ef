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

// alphanumericPatterns match random codes of one letter case, some of which have no digit.
var alphanumericPatterns = []*regexp.Regexp{regexp.MustCompile(`^\d*[A-Z][\dA-Z-]*$`), regexp.MustCompile(`^\d*[a-z][\da-z-]*$`)}

// serialPattern matches a serial number with a prefix or a check letter, such as P1001. Every ID of that form has digits.
var serialPattern = regexp.MustCompile(`^[\pL-]*\d[\d-]+\pL?$`)

// hasFormOf reports whether id has the length and the letter case of the random alphanumeric code.
func (id identifier) hasFormOf(code identifier) bool {
	return len(id.text) == len(code.text) && !serialPattern.MatchString(code.text) && slices.ContainsFunc(alphanumericPatterns, func(pattern *regexp.Regexp) bool {
		return pattern.MatchString(id.text) && pattern.MatchString(code.text)
	})
}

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
		if id.isText() && !slices.ContainsFunc(codes, id.hasFormOf) && (!hasUserNames || strings.Contains(id.text, " ")) {
			return fmt.Errorf("line %d: column %q is %.40q, but other rows have IDs such as %.40q: remove the row, or move it between other rows if it is a patient",
				id.line, keyColumn, id.text, codes[0].text)
		}
	}
	return nil
}
