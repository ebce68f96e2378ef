package csvfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// quoteCheck finds quotes that may be text, such as ditto or inch marks, and yet enclose whole rows.
type quoteCheck struct {
	strayQuoteLine, multilineLine int
}

func (c *quoteCheck) addRow(row Row, separator byte) error {
	if slices.ContainsFunc(row.strayQuoteIndexes, func(index int) bool { return strings.Count(row.cells[index], `"`) == 1 }) {
		c.strayQuoteLine = row.Line
	}
	if row.multilineText == "" {
		return nil
	}
	c.multilineLine = row.Line
	if enclosesRow(row, separator) {
		return errors.New("a quote begins a cell of several lines, which resemble rows: remove that quote, or the line breaks in the cell")
	}
	return nil
}

func (c *quoteCheck) checkRows() error {
	if c.strayQuoteLine != 0 && c.multilineLine != 0 {
		return fmt.Errorf("line %d: a quote is not closed, so the quotes that begin on line %d may enclose whole rows: close or remove it", c.strayQuoteLine, c.multilineLine)
	}
	return nil
}

// enclosesRow reports whether the first line of a row and a later one would both be whole rows if the quotes were text.
// If the first has digits outside the quoted cell, the later one must have some in one of those columns, which the rest of an address does not.
func enclosesRow(row Row, separator byte) bool {
	splitLine := func(line string) []string {
		split, _ := newScanner(line, separator).scanRow()
		return split.cells
	}
	firstLine, laterLines, _ := strings.Cut(row.multilineText, "\n")
	first := splitLine(firstLine)
	var digitIndexes []int
	for i, cell := range first[:min(len(first), len(row.cells))] {
		if cells.HasDigit(cell) && !strings.HasPrefix(cell, `"`) {
			digitIndexes = append(digitIndexes, i)
		}
	}
	return len(first) >= len(row.cells) && slices.ContainsFunc(strings.Split(laterLines, "\n"), func(line string) bool {
		later := splitLine(line)
		return len(later) == len(row.cells) && digitIndexes == nil ||
			len(later) >= len(row.cells) && slices.ContainsFunc(digitIndexes, func(i int) bool {
				return cells.HasDigit(later[i]) && cells.IsNumber(later[i]) == cells.IsNumber(first[i])
			})
	})
}
