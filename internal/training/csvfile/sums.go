package csvfile

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// minLargeSum is the least sum that is unlikely to be a coincidence, as those of counts and indicators are.
const minLargeSum = 100

// sumTolerance is the relative rounding error of a sum.
const sumTolerance = 1e-9

// signedColumns has the indexes of the columns with a negative number, whose partial sums can exceed the total.
type signedColumns map[int]bool

func (s signedColumns) addRow(row Row) {
	for index, cell := range row.cells {
		if cell = strings.TrimSpace(cell); strings.HasPrefix(cell, "-") || strings.HasPrefix(cell, "\u2212") {
			s[index] = s[index] || cells.HasDigit(cell)
		}
	}
}

// sumCandidate is a cell that may be the sum of its column, with one of decimalSeparators.
type sumCandidate struct {
	sumKey

	sum, remainder float64
	isSigned       bool
	// addendCount and divisor are the count and the greatest common divisor of the column's rounded numbers other than 0.
	addendCount int
	divisor     float64
}

// subtractRow reports whether the cell is now known to be no sum: unsigned addends exceed it, or a signed one equals it, as a code such as -999 does.
func (c *sumCandidate) subtractRow(row Row) (isExcluded bool) {
	if c.columnIndex >= len(row.cells) {
		return false
	}
	if value, isNumber := cells.ParseNumber(row.cells[c.columnIndex], c.decimalSeparator); isNumber && value != 0 {
		if c.isSigned && value == c.sum {
			return true
		}
		c.addendCount, c.remainder = c.addendCount+1, c.remainder-value
		for other := math.Round(math.Abs(value)); other > 0; {
			c.divisor, other = other, math.Mod(c.divisor, other)
		}
	}
	return !c.isSigned && c.remainder < -sumTolerance*c.sum
}

// measureLargeSums scans rows at most once. Its result has the index of each cell of total whose magnitude is at least minLargeSum.
// The value is 0 unless the cell is the sum of at least minAddendCount numbers other than 0 in that column. Then it is the sum in
// units of the addends' greatest common divisor, such as 3 for 100 + 200. The larger it is, the less likely is a coincidence.
func measureLargeSums(total Row, rows iter.Seq[Row], minAddendCount int, signed signedColumns) (unitCounts map[int]float64) {
	unitCounts = map[int]float64{}
	var candidates []*sumCandidate
	for index, cell := range total.cells {
		for _, separator := range decimalSeparators {
			if sum, _ := cells.ParseNumber(cell, separator); sum >= minLargeSum || signed[index] && sum <= -minLargeSum {
				unitCounts[index] = 0
				candidates = append(candidates, &sumCandidate{sumKey: sumKey{index, separator}, sum: sum, remainder: sum, isSigned: signed[index]})
			}
		}
	}
	for row := range rows {
		if candidates = slices.DeleteFunc(candidates, func(candidate *sumCandidate) bool { return candidate.subtractRow(row) }); len(candidates) == 0 {
			break
		}
	}
	for _, candidate := range candidates {
		if unitCounts[candidate.columnIndex] == 0 && candidate.addendCount >= minAddendCount && math.Abs(candidate.remainder) <= sumTolerance*math.Abs(candidate.sum) {
			unitCounts[candidate.columnIndex] = math.Abs(candidate.sum) / max(1, candidate.divisor)
		}
	}
	return unitCounts
}

func countLargeSums(total Row, rows iter.Seq[Row], minAddendCount int, signed signedColumns) int {
	return countSums(measureLargeSums(total, rows, minAddendCount, signed), 0)
}

// countSums counts the sums among unitCounts that have at least minUnitCount units.
func countSums(unitCounts map[int]float64, minUnitCount float64) (count int) {
	for _, unitCount := range unitCounts {
		if unitCount > 0 && unitCount >= minUnitCount {
			count++
		}
	}
	return count
}

// hasBlockSums reports whether every row with one of totalLabels has a sum of the rows up to the
// adjacent such row, in one of these layouts: above them, or below them with a row of averages after or before it.
func (t *Table) hasBlockSums(signed signedColumns) bool {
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
			if countLargeSums(total, rows, 1, signed) == 0 {
				return false
			}
			hasSeveralAddends = hasSeveralAddends || countLargeSums(total, rows, 2, signed) > 0
		}
		return hasSeveralAddends
	})
}
