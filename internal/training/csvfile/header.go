package csvfile

import (
	"slices"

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
		if body := candidate.body; candidate.firstLine < best.firstLine && bestNames.countMatches(candidate.header) > 1 {
			if next, _ := body.scanRow(); next.Line < best.firstLine && len(next.cells) >= countCells(candidate.header) {
				best = candidate
			}
		}
	}
	return best, bestMatchCount
}

// isReorderedHeader reports whether row has several of the header's names, not all in their own columns, and no other number.
// A data row may have a column's name as its value, such as "stroke".
func (t *Table) isReorderedHeader(row Row, names nameSet) bool {
	hasMovedName := false
	for i, cell := range row.cells {
		if name := CollapseName(cell); names[name] {
			hasMovedName = hasMovedName || i >= len(t.header) || CollapseName(t.header[i]) != name
		} else if cells.IsNumber(cell) {
			return false
		}
	}
	return hasMovedName && names.countMatches(row.cells) > 1
}
