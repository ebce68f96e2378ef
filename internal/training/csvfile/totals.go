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
	"total": true, "sum": true, "tổng": true, "cộng": true,
	"totals": false, "subtotal": false, "grand total": false, "tổng cộng": false, "tổng số": false,
}

// findTotalLabel returns the index of the row's first non-empty cell if that is one of totalLabels, or else -1.
func findTotalLabel(row Row) (index int, canBeValue bool) {
	index = slices.IndexFunc(row.cells, func(cell string) bool { return cell != "" })
	label, hasColon := strings.CutSuffix(strings.ToLower(row.cells[index]), ":")
	canBeValue, isLabel := totalLabels[label]
	if !isLabel {
		return -1, false
	}
	return index, canBeValue && !hasColon
}

// checkTotals refuses a table with a row of totals. labelIndex is the column of the first of totalLabels.
func (t *Table) checkTotals(labelIndex int) error {
	var labeled []Row
	var last Row
	var sinceLabel, all columnSums
	hasOtherWord := false
	for row := range t.scanDataRows {
		last = row
		index, canBeValue := findTotalLabel(row)
		if index < 0 {
			hasOtherWord = hasOtherWord || labelIndex < len(row.cells) && row.cells[labelIndex] != "" && !hasDigit(row.cells[labelIndex])
			sinceLabel.addRow(row)
			all.addRow(row)
			continue
		}
		if !canBeValue || sinceLabel.matchesRow(row) {
			return newTotalsError(row)
		}
		labeled, sinceLabel = append(labeled, row), columnSums{}
	}
	first := labeled[0]
	isOnlyInLastRow := first.Line == last.Line && !slices.ContainsFunc(first.cells[labelIndex+1:], isWord)
	if all.rowCount > 0 && (!hasOtherWord || isOnlyInLastRow || all.matchesRow(first)) {
		return newTotalsError(first)
	}
	return nil
}

func newTotalsError(row Row) error {
	index, _ := findTotalLabel(row)
	return fmt.Errorf("line %d: the row begins with %q: remove the row of totals, or if that is a value, put another column first", row.Line, row.cells[index])
}

func hasDigit(cell string) bool { return strings.ContainsAny(cell, "0123456789") }

func isWord(cell string) bool {
	first, _ := utf8.DecodeRuneInString(cell)
	return unicode.IsLetter(first) && !cells.IsMissing(cell)
}

// columnSums adds up the numbers of rows, once for each decimal separator.
type columnSums struct {
	rowCount int
	sums     map[sumKey]float64
}

type sumKey struct {
	columnIndex      int
	decimalSeparator string
}

var decimalSeparators = []string{cells.DecimalPoint, cells.DecimalComma}

func (s *columnSums) addRow(row Row) {
	if s.rowCount++; s.sums == nil {
		s.sums = map[sumKey]float64{}
	}
	for _, separator := range decimalSeparators {
		for i, cell := range row.cells {
			value, _ := cells.ParseNumber(cell, separator) // Other cells add 0.
			s.sums[sumKey{i, separator}] += value
		}
	}
}

// matchesRow reports whether most of the row's numbers other than 0 are the sums of several rows. A sum of 1 proves nothing.
func (s *columnSums) matchesRow(row Row) bool {
	return s.rowCount > 1 && slices.ContainsFunc(decimalSeparators, func(separator string) bool {
		balance, hasLargeSum := 0, false
		for i, cell := range row.cells {
			switch value, _ := cells.ParseNumber(cell, separator); {
			case value == 0:
			case math.Abs(value-s.sums[sumKey{i, separator}]) < 1e-6*math.Abs(value):
				balance, hasLargeSum = balance+1, hasLargeSum || value != 1
			default:
				balance--
			}
		}
		return balance > 0 && hasLargeSum
	})
}
