package csvfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

var totalLabels = []string{"total", "totals", "grand total", "sum"}

// Table is the header and the data rows of a File.
type Table struct {
	// Names has one name for each cell of a row. A column without a name has "".
	Names []string

	// header is nil in a file without one.
	header    []string
	firstLine int
	// body is positioned at the first data row.
	body scanner
	// isSelected is nil unless SelectRows made the table.
	isSelected func(Row) bool
}

// FindColumns returns the index of the column that each of names denotes: the one
// with exactly that name, or else the only one with the same FoldName. Distinct
// names never denote the same column.
func (t *Table) FindColumns(names []string) ([]int, error) {
	exact, folded := map[string][]int{}, map[string][]int{}
	for i, name := range t.Names {
		exact[name] = append(exact[name], i)
		folded[FoldName(name)] = append(folded[FoldName(name)], i)
	}
	indexes, nameByIndex := make([]int, len(names)), map[int]string{}
	for i, name := range names {
		matches := exact[name]
		if len(matches) == 0 {
			matches = folded[FoldName(name)]
		}
		switch {
		case len(matches) == 0 || isUndecodable(name):
			return nil, fmt.Errorf("line %d: no column is named %q%s", t.firstLine, name, describeEncoding(t.header))
		case len(matches) > 1:
			return nil, fmt.Errorf("line %d: more than one column is named %q", t.firstLine, name)
		case nameByIndex[matches[0]] != "":
			return nil, fmt.Errorf("line %d: %q and %q are distinct columns, but the file has only %q", t.firstLine, nameByIndex[matches[0]], name, t.Names[matches[0]])
		}
		indexes[i], nameByIndex[matches[0]] = matches[0], name
	}
	return indexes, nil
}

// ForEachRow calls handle with each data row, which has a cell for each of Names.
// An error of handle is prefixed with the line number.
func (t *Table) ForEachRow(handle func(Row) error) error {
	minWidth, width := len(t.Names), len(t.Names)
	if t.header != nil {
		minWidth = countCells(t.header)
	}
	scanner := t.body
	var structure structureCheck
	for row, ok := scanner.scanRow(); ok; row, ok = scanner.scanRow() {
		// Concatenated exports repeat their header.
		if slices.Equal(row.cells, t.header) {
			continue
		}
		if len(row.cells) < minWidth || countCells(row.cells) > width {
			return fmt.Errorf("line %d: row has %d cells, but line %d has %d (separator %q)", row.Line, len(row.cells), t.firstLine, minWidth, scanner.separator)
		}
		row.cells = append(row.cells, make([]string, max(0, width-len(row.cells)))...)
		if structure.addRow(row); t.isSelected != nil && !t.isSelected(row) {
			continue
		}
		if err := handle(row); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	return structure.checkRows()
}

// structureCheck finds the errors that show only after the last row.
type structureCheck struct {
	last                          Row
	totalRowCount                 int
	strayQuoteLine, multilineLine int
}

func isTotalRow(row Row) bool {
	return slices.Contains(totalLabels, strings.ToLower(strings.TrimSuffix(row.cells[0], ":")))
}

func (c *structureCheck) addRow(row Row) {
	c.last = row
	if isTotalRow(row) {
		c.totalRowCount++
	}
	if slices.ContainsFunc(row.strayQuoteIndexes, func(index int) bool { return strings.Count(row.cells[index], `"`) == 1 }) {
		c.strayQuoteLine = row.Line
	}
	if row.isMultiline {
		c.multilineLine = row.Line
	}
}

func (c *structureCheck) checkRows() error {
	switch {
	case c.last.cells == nil:
		return errors.New("file has a header and no data rows")
	// If other rows begin with "Total" too, it is a value, as in a column of knee replacements.
	case isTotalRow(c.last) && c.totalRowCount == 1:
		return fmt.Errorf("line %d: the last row begins with %q: remove the row of totals", c.last.Line, c.last.cells[0])
	case c.strayQuoteLine != 0 && c.multilineLine != 0:
		return fmt.Errorf("line %d: a quote is not closed, so the quotes that begin on line %d may enclose whole rows: close or remove it", c.strayQuoteLine, c.multilineLine)
	}
	return nil
}
