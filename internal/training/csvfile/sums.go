package csvfile

import (
	"iter"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// minLargeSum is the least sum that is unlikely to be a coincidence, as those of counts and indicators are.
const minLargeSum = 100

// measureLargeSum returns 0 unless the cell of total at index is at least minLargeSum, and the sum of at least minAddendCount
// numbers other than 0 in that column of rows. The result is the sum in units of the rounded addends' greatest common
// divisor, such as 3 for 100 + 200. The larger it is, the less likely is a coincidence.
func measureLargeSum(total Row, index int, rows iter.Seq[Row], minAddendCount int) (unitCount float64) {
	for _, separator := range decimalSeparators {
		if sum, _ := cells.ParseNumber(total.cells[index], separator); sum >= minLargeSum {
			if addendCount, divisor := matchAddends(sum, index, rows, separator); addendCount >= minAddendCount {
				return sum / max(1, divisor)
			}
		}
	}
	return 0
}

// matchAddends returns the count and the greatest common divisor of the numbers other than 0 at index, if they add up to sum.
func matchAddends(sum float64, index int, rows iter.Seq[Row], separator string) (addendCount int, divisor float64) {
	remainder, tolerance := sum, 1e-9*sum
	for row := range rows {
		if index >= len(row.cells) {
			continue
		}
		if value, isNumber := cells.ParseNumber(row.cells[index], separator); isNumber && value != 0 {
			addendCount, remainder = addendCount+1, remainder-value
			for other := math.Round(math.Abs(value)); other > 0; {
				divisor, other = other, math.Mod(divisor, other)
			}
		}
		if remainder < -tolerance {
			return 0, 0
		}
	}
	if math.Abs(remainder) <= tolerance {
		return addendCount, divisor
	}
	return 0, 0
}

func countLargeSums(total Row, rows iter.Seq[Row], minAddendCount int) (count int) {
	for index := range total.cells {
		if measureLargeSum(total, index, rows, minAddendCount) > 0 {
			count++
		}
	}
	return count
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
