package csvfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// nameSet holds column names in the form of CollapseName.
type nameSet map[string]bool

func newNameSet(names []string) nameSet {
	set := nameSet{}
	for _, name := range names {
		set[CollapseName(name)] = true
	}
	delete(set, "")
	return set
}

// countMatches returns the number of the set's names that occur in texts.
func (s nameSet) countMatches(texts []string) (count int) {
	for name := range newNameSet(texts) {
		if s[name] {
			count++
		}
	}
	return count
}

// findHeader tries every separator on the first rows. Of the rows with the most expected names it takes
// the widest, and of those the first. An earlier header with rows of its own is no title, and takes precedence.
func (f *File) findHeader(expectedNames []string) (best *Table, bestMatchCount int) {
	expected := newNameSet(expectedNames)
	var candidates []*Table
	for _, separator := range []byte(separators) {
		scanner, dataWidth := newScanner(f.text, separator), 0
		for range maxTitleRowCount + 1 {
			row, ok := scanner.scanRow()
			if !ok {
				break
			}
			candidate := &Table{Names: slices.Clone(row.cells), header: row.cells, firstLine: row.Line, body: *scanner}
			candidates = append(candidates, candidate)
			matchCount, width := expected.countMatches(row.cells), countCells(row.cells)
			isBetter := matchCount > bestMatchCount || best != nil && matchCount == bestMatchCount && width > countCells(best.header)
			// Under another separator, a tab after the only name is trimmed as white space.
			isBetter = isBetter || best != nil && row.Line == best.firstLine && len(best.header) == 1 && len(row.cells) > 1 && matchCount == bestMatchCount
			// Rows of numbers that are as wide as a later row are data, and must not be skipped as its title.
			if isBetter && width > dataWidth {
				best, bestMatchCount = candidate, matchCount
			}
			if slices.ContainsFunc(row.cells, cells.IsNumber) {
				dataWidth = max(dataWidth, width)
			}
		}
	}
	if best == nil {
		return nil, 0
	}
	bestNames := newNameSet(best.header)
	for _, candidate := range candidates {
		// A row of one cell does not show its separator.
		if (len(candidate.header) > 1 || candidate.body.separator == best.body.separator) && candidate.hasRowBefore(best.firstLine, bestNames, expected) {
			best = candidate
		}
	}
	return best, bestMatchCount
}

// findHeaderBelowNumbers returns the table, or nil, of a header with all of expectedNames that findHeader has skipped.
func (f *File) findHeaderBelowNumbers(expectedNames []string) (table *Table, err error) {
	expected := newNameSet(expectedNames)
	for _, separator := range []byte(separators) {
		var numberRows []Row
		scanner := newScanner(f.text, separator)
		for range maxTitleRowCount + 1 {
			if row, _ := scanner.scanRow(); slices.ContainsFunc(row.cells, cells.IsNumber) {
				numberRows = append(numberRows, row)
			} else if table == nil && len(numberRows) > 0 && expected.countMatches(row.cells) == len(expected) {
				table = &Table{Names: slices.Clone(row.cells), header: row.cells, firstLine: row.Line, body: *scanner}
				err = table.checkTitleRows(numberRows)
			}
		}
	}
	return table, err
}

// checkTitleRows takes the rows with a number above the header. One that is at least as wide as the header is a title only if it is
// the only one, has a word where the first record has a digit, and is wider than the header or not adjacent to it.
func (t *Table) checkTitleRows(rows []Row) error {
	body := t.body
	record, _ := body.scanRow()
	rows = slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return countCells(row.cells) < countCells(t.header) })
	for _, row := range rows {
		hasWord := false
		for i, cell := range record.cells[:min(len(record.cells), len(row.cells))] {
			hasWord = hasWord || cells.HasDigit(cell) && isWord(row.cells[i]) && !cells.HasDigit(row.cells[i])
		}
		if !hasWord || len(rows) > 1 || row.Line == t.firstLine-1 && countCells(row.cells) == countCells(t.header) {
			return fmt.Errorf("line %d: the row may be a title or a record: remove it, or move it below the header on line %d", row.Line, t.firstLine)
		}
	}
	return nil
}

// hasRowBefore reports whether a data row follows t's header before line. That needs a value under one of
// several sharedNames, or one word with a digit or an @, such as a number or an identifier, under an expected name.
func (t *Table) hasRowBefore(line int, sharedNames, expected nameSet) bool {
	body := t.body
	next, _ := body.scanRow()
	if t.firstLine >= line || next.Line >= line {
		return false
	}
	sharesNames := sharedNames.countMatches(t.header) > 1
	for i, cell := range next.cells[:min(len(next.cells), len(t.header))] {
		name, isToken := CollapseName(t.header[i]), !strings.Contains(cell, " ") && (cells.HasDigit(cell) || strings.Contains(cell, "@"))
		if sharesNames && sharedNames[name] && cell != "" || expected[name] && isToken && len(next.cells) == len(t.header) && !strings.ContainsAny(cell, separators) {
			return true
		}
	}
	return false
}

var errOtherHeader = errors.New("row is another header: give concatenated files the same columns in the same order")

// isReorderedHeader reports whether row has several of the header's names, not all in their own columns,
// and no other number or missing value. A data row may have a column's name as its value, such as "stroke",
// so one of the names must be in its own column, or most cells must be names.
func (t *Table) isReorderedHeader(row Row, names nameSet) bool {
	hasMovedName, hasUnmovedName := false, false
	for i, cell := range row.cells[:countCells(row.cells)] {
		if name := CollapseName(cell); names[name] {
			isMoved := i >= len(t.header) || CollapseName(t.header[i]) != name
			hasMovedName, hasUnmovedName = hasMovedName || isMoved, hasUnmovedName || !isMoved
		} else if cells.IsNumber(cell) || cells.IsMissing(cell) && (i > 0 || cell != "") {
			return false
		}
	}
	count := names.countMatches(row.cells)
	return hasMovedName && count > 1 && (hasUnmovedName || 2*count > countCells(row.cells))
}
