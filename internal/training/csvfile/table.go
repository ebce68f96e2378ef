package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// Table is the header and the data rows of a File.
type Table struct {
	// Names has one name for each cell of a row. A column without a name has "".
	Names []string
	// ExactNames denote only a column with the same spelling, because another letter case is known to name another column.
	ExactNames []string
	// Exclusions is set in a result of SelectRows. Each call of ForEachRow adds to it.
	Exclusions *Exclusions

	// header is nil in a file without one.
	header    []string
	firstLine int
	// titles are the rows above the header.
	titles []Row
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
		if len(matches) == 0 && !slices.Contains(t.ExactNames, name) {
			matches = folded[FoldName(name)]
		}
		switch {
		case len(matches) == 0 || isUndecodable(name):
			return nil, &cells.MissingColumnError{Column: name, Err: fmt.Errorf("line %d: no column is named %q%s", t.firstLine, name, describeEncoding(t.header))}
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
	var quotes quoteCheck
	var firstComplete Row
	var lastRows []Row
	totalLabelIndex, fillsUnnamedEnd := -1, t.countRequiredCells() < len(t.Names)
	headerNames, signed := newNameSet(t.header), signedColumns{}
	handleRow := func(row Row) error {
		if t.isReorderedHeader(row, headerNames) {
			return errOtherHeader
		}
		fillsUnnamedEnd = fillsUnnamedEnd && countCells(row.cells) == len(t.Names)
		if err := cmp.Or(t.checkWidth(row, &firstComplete), quotes.addRow(row, t.body.separator)); err != nil {
			return err
		}
		return t.handleSelectedRow(row, handle)
	}
	for row := range t.scanDataRows {
		if lastRows = append(lastRows[max(0, len(lastRows)+1-maxFooterRowCount):], row); totalLabelIndex < 0 {
			totalLabelIndex, _ = t.findTotalLabel(row)
		}
		signed.addRow(row)
		if err := handleRow(row); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	switch {
	case len(lastRows) == 0:
		return &cells.MissingColumnError{Err: errors.New("file has a header and no data rows")}
	case fillsUnnamedEnd:
		return fmt.Errorf("line %d: every row has a value in the last column, which has no name: name it, or put cells that contain %q in quotes", firstComplete.Line, t.body.separator)
	case totalLabelIndex >= 0:
		return cmp.Or(t.checkTotals(totalLabelIndex, signed), t.checkFooter(lastRows, signed), quotes.checkRows())
	}
	return cmp.Or(t.checkFooter(lastRows, signed), quotes.checkRows())
}

// scanDataRows is an iterator. It skips the repeated titles and headers of concatenated exports.
func (t *Table) scanDataRows(yield func(Row) bool) {
	scanner := t.body
	for row, ok := scanner.scanRow(); ok; row, ok = scanner.scanRow() {
		if !t.isRepeatedHeader(row) && !t.isRepeatedTitle(row, &scanner) && !yield(row) {
			return
		}
	}
}

func (t *Table) countRequiredCells() int {
	if t.header != nil {
		return countCells(t.header)
	}
	return len(t.Names)
}

// checkWidth refuses a row in which an unquoted separator may have shifted the cells. Empty cells at its end count too.
// Rows may omit the unnamed columns at the end of the header, but only if all do. It sets firstComplete once.
func (t *Table) checkWidth(row Row, firstComplete *Row) error {
	line, width := t.firstLine, len(t.Names)
	switch {
	case len(row.cells) > width:
	case len(row.cells) < t.countRequiredCells() || len(row.cells) == len(firstComplete.cells):
		return nil
	case firstComplete.cells == nil:
		*firstComplete = row
		return nil
	default:
		line, width = firstComplete.Line, len(firstComplete.cells)
	}
	return fmt.Errorf("row has %d cells, but line %d has %d: put cells that contain %q in quotes, and end all rows and the header alike",
		len(row.cells), line, width, t.body.separator)
}

func (t *Table) handleSelectedRow(row Row, handle func(Row) error) error {
	if t.selectRow != nil {
		if isSelected, err := t.selectRow(row); !isSelected || err != nil {
			return err
		}
	}
	if minWidth := t.countRequiredCells(); len(row.cells) < minWidth {
		return fmt.Errorf("row has %d cells, but line %d has %d (separator %q): complete the row, or remove it", len(row.cells), t.firstLine, minWidth, t.body.separator)
	}
	return handle(t.padRow(row))
}

func (t *Table) padRow(row Row) Row {
	row.cells = append(row.cells, make([]string, max(0, len(t.Names)-len(row.cells)))...)
	return row
}

// SelectCompleteRows returns the table without the rows that lack cells.
func (t *Table) SelectCompleteRows() *Table {
	selected, minWidth := *t, t.countRequiredCells()
	selected.selectRow = func(row Row) (bool, error) { return len(row.cells) >= minWidth, nil }
	return &selected
}
