package csvfile

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

const (
	// maxFooterRowCount allows for a sum, mean, median, standard deviation, minimum and maximum.
	maxFooterRowCount = 6
	// minConclusiveUnitCount is the least result of measureLargeSums that identifies a row of totals without other evidence.
	minConclusiveUnitCount = 1000
	// maxMismatchesPerSum is how many large numbers that are not sums, such as means, a row of totals usually has for each sum.
	maxMismatchesPerSum = 5
)

// checkFooter refuses a row of column sums among lastRows, whatever its label. A record can have such a sum too, as the
// dose 300 after three of 100 does. So the sums must be conclusive, or the labels must differ in kind from all earlier first cells.
func (t *Table) checkFooter(lastRows []Row, signed signedColumns) error {
	if t.header == nil {
		return nil
	}
	for start, first := range slices.Backward(lastRows) {
		records := func(yield func(Row) bool) {
			t.scanDataRows(func(row Row) bool { return row.Line < first.Line && yield(row) })
		}
		footer, index, minAddendCount := lastRows[start:], -1, 3
		if len(footer) == 1 && isWord(first.cells[0]) {
			minAddendCount = 2
		}
		if (len(footer) == 1 || isWord(first.cells[0])) && hasConclusiveSums(footer, records, signed) {
			index = 0
		} else if !slices.ContainsFunc(footer, func(row Row) bool { return !isFooterLabel(row.cells[0], records) }) {
			sums := sumColumns(records)
			index = slices.IndexFunc(footer, func(row Row) bool {
				return countLargeSums(row, records, minAddendCount, signed) > 0 || sums.matchesRow(row)
			})
		}
		if index >= 0 {
			return fmt.Errorf("line %d: the row has the sums of the rows above: remove the row of totals, or if it is a record, move it up", footer[index].Line)
		}
	}
	return nil
}

func sumColumns(rows iter.Seq[Row]) *columnSums {
	sums := &columnSums{minAddendCount: 2}
	for row := range rows {
		sums.addRow(row)
	}
	return sums
}

// hasConclusiveSums reports whether the first row of footer has one sum of records with minConclusiveUnitCount, two
// with a unit count of minLargeSum, or a large sum in its first cell and in another one.
// Each large number in each examined row may match by coincidence, so both thresholds grow in proportion beyond maxMismatchesPerSum.
func hasConclusiveSums(footer []Row, records iter.Seq[Row], signed signedColumns) bool {
	// A sum of signed numbers matches by coincidence more often, and takes a whole scan.
	if len(signed) > 0 && !isUniqueWord(footer[0].cells[0], records) {
		signed = nil
	}
	unitCounts := measureLargeSums(footer[0], records, 3, signed)
	sumCount, preciseCount := countSums(unitCounts, 0), countSums(unitCounts, minLargeSum)
	mismatchCount := (len(unitCounts) - sumCount) * len(footer)
	scale := max(1, float64(mismatchCount)/float64(maxMismatchesPerSum*max(1, preciseCount)))
	return countSums(unitCounts, scale*minConclusiveUnitCount) > 0 || countSums(unitCounts, scale*minLargeSum) > 1 || unitCounts[0] > 0 && sumCount > 1
}

// isUniqueWord reports whether label is a word without digits that is the first cell of none of records.
func isUniqueWord(label string, records iter.Seq[Row]) bool {
	if !isWord(label) || cells.HasDigit(label) {
		return false
	}
	for row := range records {
		if row.cells[0] == label {
			return false
		}
	}
	return true
}

// isFooterLabel reports whether label differs in kind from the first cell of each of records.
func isFooterLabel(label string, records iter.Seq[Row]) bool {
	var resemblesLabel func(cell string) bool
	switch {
	case label == "":
		resemblesLabel = func(cell string) bool { return cell == "" }
	case cells.IsUnknown(label) && !cells.IsSpreadsheetError(label):
		return false
	case !cells.HasDigit(label):
		resemblesLabel = func(cell string) bool { return !cells.HasDigit(cell) }
	case hasTotalWord(label):
		resemblesLabel = hasTotalWord
	case hasAlphabeticWord(label):
		resemblesLabel = func(cell string) bool { return !cells.HasDigit(cell) || hasAlphabeticWord(cell) }
	default:
		return false
	}
	for row := range records {
		if resemblesLabel(row.cells[0]) {
			return false
		}
	}
	return true
}

// hasTotalWord reports whether a word of cell is one of totalLabels, as in "Total for 4 days".
func hasTotalWord(cell string) bool {
	return slices.ContainsFunc(strings.FieldsFunc(strings.ToLower(cell), isNotLetter), func(word string) bool {
		_, isLabel := totalLabels[word]
		return isLabel
	})
}

// hasAlphabeticWord distinguishes a phrase such as "Summe 2027" from a date, a number or a code such as V10.
func hasAlphabeticWord(cell string) bool {
	return slices.ContainsFunc(strings.Fields(cell), func(word string) bool { return isWord(word) && !cells.HasDigit(word) })
}

func isNotLetter(character rune) bool { return !unicode.IsLetter(character) }
