package csvfile

import (
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// readTitles sets the rows above the header of t, which is a table of f.
func (f *File) readTitles(t *Table) {
	scanner := newScanner(f.text, t.body.separator)
	for row, ok := scanner.scanRow(); ok && row.Line < t.firstLine; row, ok = scanner.scanRow() {
		t.titles = append(t.titles, row)
	}
}

func (t *Table) isRepeatedHeader(row Row) bool {
	header := t.header[:countCells(t.header)]
	// Where the letter case distinguishes two columns, it does so in every header.
	return slices.EqualFunc(row.cells[:countCells(row.cells)], header, func(cell, name string) bool {
		return cell == name || strings.EqualFold(cell, name) && !slices.Contains(header, cell) && !slices.Contains(t.ExactNames, name)
	})
}

// isRepeatedTitle reports whether row and those that follow have the form of the last titles, and then repeat the header.
func (t *Table) isRepeatedTitle(row Row, following *scanner) bool {
	for start := range t.titles {
		next, rest, titles := row, *following, t.titles[start:]
		for ; len(titles) > 0 && t.resemblesTitle(next, titles[0]); titles = titles[1:] {
			next, _ = rest.scanRow()
		}
		if len(titles) == 0 && t.isRepeatedHeader(next) {
			return true
		}
	}
	return false
}

// resemblesTitle requires the title's own first cell of a row that has the width of a record.
func (t *Table) resemblesTitle(row, title Row) bool {
	count := countCells(title.cells)
	return len(row.cells) == len(title.cells) && countCells(row.cells) == count &&
		(len(row.cells) < t.countRequiredCells() || len(row.cells) > len(t.Names) || count < t.countRequiredCells() && row.cells[0] != "" && row.cells[0] == title.cells[0]) &&
		slices.EqualFunc(row.cells, title.cells, func(a, b string) bool { return cells.IsNumber(a) == cells.IsNumber(b) })
}
