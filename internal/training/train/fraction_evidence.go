package train

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

// errSufficientEvidence ends the scan of checkEvidence.
var errSufficientEvidence = errors.New("every fraction has evidence")

// fractionCheck refuses a file in which only the sample's range makes a fraction of a number such as 1,200, and neither
// the file nor the sample shows that decimal separator. It changes the meaning of no cell.
type fractionCheck struct {
	readers          []columnReader
	sampleSeparators map[string]string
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
	check := &fractionCheck{readers: readers, sampleSeparators: s.SampleSeparators, isNoted: map[fractionKey]bool{}}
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

// checkEvidence accepts a fraction if a number of source needs its decimal separator,
// or if none needs the other one and its column has that separator in Spec.SampleSeparators.
func (c *fractionCheck) checkEvidence(source *csvfile.Table) error {
	if len(c.fractions) == 0 {
		return nil
	}
	var numbers numberSummary
	needsSeparator := func(isComma bool) bool { return isComma && numbers.needsComma || !isComma && numbers.needsPoint }
	lacksEvidence := func(fraction ambiguousFraction) bool { return !needsSeparator(fraction.hasComma) }
	err := source.SelectCompleteRows().ForEachRow(func(row csvfile.Row) error {
		for _, reader := range c.readers {
			cell, _ := row.ReadCell(reader.cellIndex) // An unreadable cell counts as missing.
			if reader.declaration.Type != cells.TypeNumber || cells.IsAmbiguousNumber(cell) {
				continue
			}
			if value, _ := reader.ReadCell(cell); value.State == cells.Valid || value.State == cells.Implausible {
				numbers.addCell(cell)
			}
		}
		if !slices.ContainsFunc(c.fractions, lacksEvidence) {
			return errSufficientEvidence
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSufficientEvidence) {
		return err
	}
	for _, fraction := range c.fractions {
		name := c.readers[fraction.readerIndex].declaration.Name
		separator, isInSample := c.sampleSeparators[name]
		resemblesSample := isInSample && strings.Contains(fraction.cell, separator) && !needsSeparator(!fraction.hasComma)
		if lacksEvidence(fraction) && !resemblesSample {
			return fmt.Errorf("line %d: column %q: the separator in %.40q %w", fraction.line, name, fraction.cell, cells.ErrAmbiguousNumber)
		}
	}
	return nil
}
