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
	// selectRow, if set, reports the rows that ForEachRow handles. It also receives rows that lack cells.
	selectRow func(Row) (bool, error)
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
	scanner, minWidth := t.body, t.countRequiredCells()
	var structure structureCheck
	for row, ok := scanner.scanRow(); ok; row, ok = scanner.scanRow() {
		// Concatenated exports repeat their header.
		if t.header != nil && slices.EqualFunc(row.cells[:countCells(row.cells)], t.header[:minWidth], strings.EqualFold) {
			continue
		}
		structure.addRow(row)
		if err := t.handleRow(row, minWidth, handle); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	return structure.checkRows()
}

func (t *Table) countRequiredCells() int {
	if t.header != nil {
		return countCells(t.header)
	}
	return len(t.Names)
}

func (t *Table) handleRow(row Row, minWidth int, handle func(Row) error) error {
	isTooWide := countCells(row.cells) > len(t.Names)
	if t.selectRow != nil && !isTooWide {
		if isSelected, err := t.selectRow(row); !isSelected || err != nil {
			return err
		}
	}
	if isTooWide || len(row.cells) < minWidth {
		return fmt.Errorf("row has %d cells, but line %d has %d (separator %q)", len(row.cells), t.firstLine, minWidth, t.body.separator)
	}
	row.cells = append(row.cells, make([]string, max(0, len(t.Names)-len(row.cells)))...)
	return handle(row)
}

// SelectCompleteRows returns the table without the rows that lack cells.
func (t *Table) SelectCompleteRows() *Table {
	selected, minWidth := *t, t.countRequiredCells()
	selected.selectRow = func(row Row) (bool, error) { return len(row.cells) >= minWidth, nil }
	return &selected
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
