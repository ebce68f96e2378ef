package train

import (
	"fmt"
	"math"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

// fractionCheck refuses a file in which only the sample's range makes a fraction of a number such as 1,200, and the
// other numbers contradict that. It changes the meaning of no cell.
type fractionCheck struct {
	readers []columnReader
	// inferredIndexes are those of the readers with neither a decimal separator nor an entry in Spec.Ranges.
	inferredIndexes []int
	// fractions has the first such number of each column and decimal separator, in the order of the file.
	fractions []ambiguousFraction
	isNoted   map[fractionKey]bool
}

type fractionKey struct {
	readerIndex int
	hasComma    bool
}

type ambiguousFraction struct {
	fractionKey

	line int
	cell string
}

// newFractionCheck takes the decimalSeparator of cells.Column.NewReader.
func (s *Spec) newFractionCheck(readers []columnReader, decimalSeparator string) *fractionCheck {
	check := &fractionCheck{readers: readers, isNoted: map[fractionKey]bool{}}
	for i, reader := range readers {
		_, hasStatedRange := s.Ranges[reader.declaration.Name]
		if reader.declaration.Type == cells.TypeNumber && decimalSeparator == "" && reader.declaration.DecimalSeparator == "" && !hasStatedRange {
			check.inferredIndexes = append(check.inferredIndexes, i)
		}
	}
	return check
}

// addRow takes an eligible row.
func (c *fractionCheck) addRow(row csvfile.Row) {
	for _, i := range c.inferredIndexes {
		cell, _ := row.ReadCell(c.readers[i].cellIndex) // appendFileRow reports an unreadable cell.
		key := fractionKey{i, strings.Contains(cell, cells.DecimalComma)}
		if !cells.IsAmbiguousNumber(cell) || c.isNoted[key] {
			continue
		}
		// The reading with a thousands separator has a magnitude of at least 1000.
		if value, _ := c.readers[i].ReadCell(cell); value.State == cells.Valid && math.Abs(value.Number) < 1000 {
			c.fractions, c.isNoted[key] = append(c.fractions, ambiguousFraction{key, row.Line, cell}), true
		}
	}
}

// checkEvidence accepts a fraction if a number of source needs its decimal separator. Otherwise it
// refuses the fraction if a number needs the other separator, or its column has an unambiguous one.
func (c *fractionCheck) checkEvidence(source *csvfile.Table) error {
	if len(c.fractions) == 0 {
		return nil
	}
	var numbers numberSummary
	hasUnambiguousNumber := make([]bool, len(c.readers))
	err := source.SelectCompleteRows().ForEachRow(func(row csvfile.Row) error {
		for i, reader := range c.readers {
			cell, _ := row.ReadCell(reader.cellIndex) // An unreadable cell counts as missing.
			if reader.declaration.Type != cells.TypeNumber || cells.IsAmbiguousNumber(cell) {
				continue
			}
			if value, _ := reader.ReadCell(cell); value.State == cells.Valid {
				hasUnambiguousNumber[i] = true
				numbers.addCell(cell)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	needsSeparator := map[bool]bool{false: numbers.needsPoint, true: numbers.needsComma}
	for _, fraction := range c.fractions {
		if !needsSeparator[fraction.hasComma] && (needsSeparator[!fraction.hasComma] || hasUnambiguousNumber[fraction.readerIndex]) {
			return fmt.Errorf("line %d: column %q: the separator in %.40q %w", fraction.line, c.readers[fraction.readerIndex].declaration.Name, fraction.cell, cells.ErrAmbiguousNumber)
		}
	}
	return nil
}
