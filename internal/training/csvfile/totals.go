package csvfile

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// totalLabels maps each label of a row of totals to whether it can also be a value, as in "Total" knee replacement or the surname Sum.
var totalLabels = map[string]bool{
	"total": true, "subtotal": true, "sum": true, "tổng": true, "cộng": true,
	"totals": false, "grand total": false, "tổng cộng": false, "tổng số": false,
}

// findTotalLabel returns the index of the row's first non-empty cell if that begins with one of totalLabels, or else -1.
// It skips a row number in a first column without a name.
func (t *Table) findTotalLabel(row Row) (index int, canBeValue bool) {
	index = slices.IndexFunc(row.cells, func(cell string) bool { return cell != "" })
	if len(t.header) > 0 && t.header[0] == "" && len(row.cells) > 1 && cells.IsNumber(row.cells[0]) {
		index = 1
	}
	label := strings.ToLower(row.cells[index])
	end := strings.IndexAny(label, ":(")
	if end >= 0 {
		label = strings.TrimSpace(label[:end])
	}
	canBeValue, isLabel := totalLabels[label]
	if !isLabel {
		return -1, false
	}
	return index, canBeValue && (end < 0 || !strings.Contains(row.cells[index], ":") && !cells.HasDigit(row.cells[index]))
}

// checkTotals refuses a table with a row of totals. labelIndex is the column of the first of totalLabels.
func (t *Table) checkTotals(labelIndex int, signed signedColumns) error {
	var first, last Row
	var sinceLabel, all columnSums
	// One sum among several rows with the label is a coincidence. The copy of a single row, or a sum of at most 1, proves nothing either way.
	hasOtherWord, hasOtherDigit, labeledCount, sumCount, neutralCount := false, false, 0, 0, 0
	for row := range t.scanDataRows {
		last = row
		index, canBeValue := t.findTotalLabel(row)
		if index < 0 {
			other := t.padRow(row).cells[labelIndex]
			hasOtherWord, hasOtherDigit = hasOtherWord || other != "" && !cells.HasDigit(other), hasOtherDigit || cells.HasDigit(other)
			sinceLabel.addRow(row)
			all.addRow(row)
			continue
		}
		if !canBeValue {
			return t.newTotalsError(row)
		}
		if labeledCount++; sinceLabel.matchesRow(row) || all.matchesRow(row) {
			sumCount++
		} else if sinceLabel.rowCount > 0 && sinceLabel.equalsRow(row, true) {
			neutralCount++
		}
		if sinceLabel = (columnSums{}); first.cells == nil {
			first = row
		}
	}
	isOnlyInLastRow := first.Line == last.Line && strings.EqualFold(first.cells[labelIndex], "total") && !slices.ContainsFunc(first.cells[labelIndex+1:], isWord)
	if hasOtherDigit && !hasOtherWord || all.rowCount > 0 && isOnlyInLastRow || 2*sumCount > labeledCount-neutralCount || labeledCount == 1 && all.matchesRow(first) || t.hasBlockSums(signed) {
		return t.newTotalsError(first)
	}
	return nil
}

func (t *Table) newTotalsError(row Row) error {
	index, _ := t.findTotalLabel(row)
	return fmt.Errorf("line %d: the row begins with %q: remove the row of totals, or if that is a value, put another column first", row.Line, row.cells[index])
}

func isWord(cell string) bool {
	first, _ := utf8.DecodeRuneInString(cell)
	return unicode.IsLetter(first) && !cells.IsMissing(cell)
}

// columnSums adds up the numbers of rows, once for each decimal separator.
type columnSums struct {
	rowCount int
	sums     map[sumKey]float64
	// addendCounts counts the numbers other than 0. A sum of fewer than minAddendCount is no evidence by itself.
	addendCounts   map[sumKey]int
	minAddendCount int
}

type sumKey struct {
	columnIndex      int
	decimalSeparator string
}

var decimalSeparators = []string{cells.DecimalPoint, cells.DecimalComma}

func (s *columnSums) addRow(row Row) {
	if s.rowCount++; s.sums == nil {
		s.sums, s.addendCounts = map[sumKey]float64{}, map[sumKey]int{}
	}
	for _, separator := range decimalSeparators {
		for i, cell := range row.cells {
			if value, isNumber := cells.ParseNumber(cell, separator); isNumber && value != 0 {
				s.sums[sumKey{i, separator}] += value
				s.addendCounts[sumKey{i, separator}]++
			}
		}
	}
}

func (s *columnSums) matchesRow(row Row) bool { return s.rowCount > 1 && s.equalsRow(row, false) }

// equalsRow reports whether one large number of the row, or most of those other than 0, are the sums.
func (s *columnSums) equalsRow(row Row, allowsTrivialSums bool) bool {
	return slices.ContainsFunc(decimalSeparators, func(separator string) bool {
		balance, largestSum := 0, 0.0
		for i, cell := range row.cells {
			switch value, _ := cells.ParseNumber(cell, separator); {
			case value == 0:
			case math.Abs(value-s.sums[sumKey{i, separator}]) < 1e-6*math.Abs(value):
				if balance++; s.addendCounts[sumKey{i, separator}] >= s.minAddendCount {
					largestSum = max(largestSum, math.Abs(value))
				}
			default:
				balance--
			}
		}
		return balance > 0 && largestSum > 1 || largestSum >= minLargeSum || allowsTrivialSums && balance >= 0
	})
}
