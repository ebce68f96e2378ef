package csvfile

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// minLargeSum is the least sum that is unlikely to be a coincidence, as those of counts and indicators are.
const minLargeSum = 100

// isLargeSum reports whether the cell of total at index is at least minLargeSum,
// and the sum of at least minAddendCount numbers other than 0 in that column of rows.
func isLargeSum(total Row, index int, rows iter.Seq[Row], minAddendCount int) bool {
	return slices.ContainsFunc(decimalSeparators, func(separator string) bool {
		remainder, _ := cells.ParseNumber(total.cells[index], separator)
		if remainder < minLargeSum {
			return false
		}
		addendCount, tolerance := 0, 1e-9*remainder
		for row := range rows {
			if index >= len(row.cells) {
				continue
			}
			if value, isNumber := cells.ParseNumber(row.cells[index], separator); isNumber && value != 0 {
				addendCount, remainder = addendCount+1, remainder-value
			}
			if remainder < -tolerance {
				return false
			}
		}
		return addendCount >= minAddendCount && math.Abs(remainder) <= tolerance
	})
}

func countLargeSums(total Row, rows iter.Seq[Row], minAddendCount int) (count int) {
	for index := range total.cells {
		if isLargeSum(total, index, rows, minAddendCount) {
			count++
		}
	}
	return count
}

// checkLastRow refuses a file's last row of column sums, whatever its label. A record can have such a sum too, as the
// dose 300 after three of 100 does. So its first cell must be another sum, or differ in kind from all other first cells.
func (t *Table) checkLastRow(last Row) error {
	if t.header == nil {
		return nil
	}
	earlierRows := func(yield func(Row) bool) {
		t.scanDataRows(func(row Row) bool { return row.Line < last.Line && yield(row) })
	}
	label, minAddendCount := last.cells[0], 3
	if isWord(label) {
		minAddendCount = 2
	}
	sumCount := countLargeSums(last, earlierRows, minAddendCount)
	if sumCount == 0 {
		return nil
	}
	isLabel := label == "" || !hasDigit(label) && !cells.IsUnknown(label)
	for row := range earlierRows {
		isLabel = isLabel && row.cells[0] != "" && (label == "" || hasDigit(row.cells[0]))
	}
	if isLabel || sumCount > 1 && isLargeSum(last, 0, earlierRows, minAddendCount) {
		return fmt.Errorf("line %d: the row has the sums of all earlier rows: remove the row of totals, or if it is a record, move it up", last.Line)
	}
	return nil
}

// hasBlockSums reports whether every row with one of totalLabels has a sum of the rows up to the
// adjacent such row, in one of these layouts: above them, or below them with a row of averages after or before it.
func (t *Table) hasBlockSums() bool {
	totals, blocks := []Row{}, [][]Row{nil}
	for row := range t.scanDataRows {
		if index, _ := t.findTotalLabel(row); index >= 0 {
			totals, blocks = append(totals, row), append(blocks, nil)
		} else {
			blocks[len(totals)] = append(blocks[len(totals)], row)
		}
	}
	layouts := []func(totalIndex int) []Row{
		func(i int) []Row { return blocks[i+1] },
		func(i int) []Row { return blocks[i][min(1, i, len(blocks[i])):] },
		func(i int) []Row { return blocks[i][:max(0, len(blocks[i])-1)] },
	}
	return slices.ContainsFunc(layouts, func(selectRows func(int) []Row) bool {
		hasSeveralAddends := false
		for i, total := range totals {
			rows := slices.Values(selectRows(i))
			if countLargeSums(total, rows, 1) == 0 {
				return false
			}
			hasSeveralAddends = hasSeveralAddends || countLargeSums(total, rows, 2) > 0
		}
		return hasSeveralAddends
	})
}
