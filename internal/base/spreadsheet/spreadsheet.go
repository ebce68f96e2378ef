// Package spreadsheet prepares text for CSV files that people open in a spreadsheet.
package spreadsheet

import (
	"regexp"
	"strings"
	"unicode"
)

// ByteOrderMark makes Excel read a file as UTF-8, and not in the system's code page.
const ByteOrderMark = "\uFEFF"

// formulaPattern also matches after a semicolon, where a spreadsheet in many locales begins a cell.
var formulaPattern = regexp.MustCompile(`(^|;)([\pZ"]*[-=+@＝＋－＠])`)

// EscapeCell returns one line that neither a spreadsheet nor a terminal acts on.
func EscapeCell(text string) string {
	text = strings.Map(func(character rune) rune {
		// Joiners are part of the spelling of Persian and Indic names.
		if unicode.IsGraphic(character) || unicode.Is(unicode.Join_Control, character) {
			return character
		}
		return ' '
	}, text)
	return formulaPattern.ReplaceAllString(text, "$1'$2")
}
