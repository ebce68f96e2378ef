package csvfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

var errEncoding = errors.New("not UTF-8 text: save the file as CSV UTF-8")

// Row is a row with at least one non-empty cell.
type Row struct {
	// Line is the number of the row's first line, from 1.
	Line int

	cells []string
	// strayQuoteIndexes are the cells that begin with a quote but are not enclosed in quotes.
	strayQuoteIndexes []int
	// multilineText is the text of a row that has several lines, and otherwise empty.
	multilineText string
}

// ReadCell returns a cell in Unicode NFC, without surrounding white space. Only
// cells that are read are validated, so other columns may hold any text.
func (r Row) ReadCell(index int) (string, error) {
	cell := r.cells[index]
	if isUndecodable(cell) {
		return "", fmt.Errorf("cell %d is %w", index+1, errEncoding)
	}
	if slices.Contains(r.strayQuoteIndexes, index) {
		return "", fmt.Errorf("cell %d is %.40q, whose opening quote has no closing quote at its end", index+1, cell)
	}
	return cell, nil
}

func isUndecodable(cell string) bool {
	return strings.ContainsRune(cell, utf8.RuneError) || strings.ContainsRune(cell, 0)
}

// describeEncoding returns a suffix for an error about cells whose cause may be the encoding.
func describeEncoding(cells []string) string {
	if slices.ContainsFunc(cells, isUndecodable) {
		return fmt.Sprintf(" (the row is %v)", errEncoding)
	}
	return ""
}

// countCells returns the number of cells up to the last non-empty one.
func countCells(cells []string) int {
	count := len(cells)
	for count > 0 && cells[count-1] == "" {
		count--
	}
	return count
}

// scanner splits RFC 4180 text into rows. A cell that is not properly quoted,
// such as `"Mild" pain`, ends at the next separator. encoding/csv cannot do that:
// it rejects the file, or with LazyQuotes appends the following rows to the cell.
type scanner struct {
	text          string
	line          int
	separator     byte
	previousWidth int
	// terminators end a cell, and padding may surround a quoted one.
	terminators, padding string
}

func newScanner(text string, separator byte) *scanner {
	return &scanner{
		text: text, line: 1, separator: separator,
		terminators: string(separator) + "\n", padding: strings.Trim(" \t", string(separator)),
	}
}

// scanRow returns the next non-empty row, or false at the end of the text.
func (s *scanner) scanRow() (Row, bool) {
	for s.text != "" {
		row, text := Row{Line: s.line, cells: make([]string, 0, s.previousWidth)}, s.text
		for hasNextCell := true; hasNextCell; {
			s.scanCell(&row)
			hasNextCell = s.text != "" && s.text[0] == s.separator
			s.text = s.text[min(1, len(s.text)):]
		}
		if s.line > row.Line {
			row.multilineText = text[:len(text)-len(s.text)]
		}
		s.line, s.previousWidth = s.line+1, len(row.cells)
		if countCells(row.cells) > 0 {
			return row, true
		}
	}
	return Row{}, false
}

// scanCell appends the next cell to row, and stops at its terminator.
func (s *scanner) scanCell(row *Row) {
	if quoted, ok := strings.CutPrefix(strings.TrimLeft(s.text, s.padding), `"`); ok {
		if end := findClosingQuote(quoted); end >= 0 {
			if rest := strings.TrimLeft(quoted[end+1:], s.padding); rest == "" || strings.Contains(s.terminators, rest[:1]) {
				row.cells = append(row.cells, strings.TrimSpace(strings.ReplaceAll(quoted[:end], `""`, `"`)))
				s.text, s.line = rest, s.line+strings.Count(quoted[:end], "\n")
				return
			}
		}
		row.strayQuoteIndexes = append(row.strayQuoteIndexes, len(row.cells))
	}
	end := strings.IndexAny(s.text, s.terminators)
	if end < 0 {
		end = len(s.text)
	}
	row.cells, s.text = append(row.cells, strings.TrimSpace(s.text[:end])), s.text[end:]
}

// findClosingQuote returns the index of the first quote that is not doubled, or -1.
func findClosingQuote(text string) int {
	for i := 0; i < len(text); i++ {
		if strings.HasPrefix(text[i:], `""`) {
			i++
		} else if text[i] == '"' {
			return i
		}
	}
	return -1
}
