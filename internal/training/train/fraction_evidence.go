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

// minThousandsRatio is the least ratio to a column's magnitude that rules out a thousands reading beside integers.
const minThousandsRatio = 100

// errSufficientEvidence ends the scan of checkEvidence.
var errSufficientEvidence = errors.New("every fraction has evidence")

// fractionCheck refuses a file in which only the sample's range makes a fraction of a number such as 1,200, and the
// other numbers contradict that. It changes the meaning of no cell.
type fractionCheck struct {
	readers []columnReader
	// magnitudes has the typical absolute value of each column in the sample, or 0 if that is unknown.
	magnitudes map[string]float32
	// inferredIndexes are those of the readers with neither a decimal separator nor an entry in Spec.Ranges.
	inferredIndexes []int
	// fractions has the first such number of each fractionKey, in the order of the file.
	fractions []ambiguousFraction
	isNoted   map[fractionKey]bool
}

type fractionKey struct {
	readerIndex int
	hasComma    bool
	// conflictsWithIntegers is set if the number ends in 0, because a format that pads 1.2 to 1.200 also pads 6,
	// or if its thousands reading is below minThousandsRatio times the column's magnitude.
	conflictsWithIntegers bool
}

type ambiguousFraction struct {
	fractionKey

	line int
	cell string
}

// newFractionCheck takes the decimalSeparator of cells.Column.NewReader.
func (s *Spec) newFractionCheck(readers []columnReader, decimalSeparator string) *fractionCheck {
	check := &fractionCheck{readers: readers, magnitudes: map[string]float32{}, isNoted: map[fractionKey]bool{}}
	for _, column := range s.listTableColumns() {
		check.magnitudes[column.Name] = max(column.Mean, -column.Mean) + column.Scale
	}
	if s.LabelThreshold != nil {
		check.magnitudes[s.Label.Name] = s.LabelMagnitude
	}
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
		if !cells.IsAmbiguousNumber(cell) {
			continue
		}
		// The reading with a thousands separator has a magnitude of at least 1000.
		value, _ := c.readers[i].ReadCell(cell)
		if value.State != cells.Valid || math.Abs(value.Number) >= 1000 {
			continue
		}
		magnitude := float64(c.magnitudes[c.readers[i].declaration.Name])
		excludesThousands := magnitude > 0 && 1000*math.Abs(value.Number) >= minThousandsRatio*magnitude
		key := fractionKey{i, strings.Contains(cell, cells.DecimalComma), strings.HasSuffix(cell, "0") || !excludesThousands}
		if !c.isNoted[key] {
			c.fractions, c.isNoted[key] = append(c.fractions, ambiguousFraction{key, row.Line, cell}), true
		}
	}
}

// checkEvidence accepts a fraction if a number of source needs its decimal separator. Otherwise it refuses the fraction
// if a number needs the other separator, or its column has an implausible integer or one that it conflicts with.
func (c *fractionCheck) checkEvidence(source *csvfile.Table) error {
	if len(c.fractions) == 0 {
		return nil
	}
	var numbers numberSummary
	hasValidNumber, hasImplausibleNumber := make([]bool, len(c.readers)), make([]bool, len(c.readers))
	needsSeparator := func(isComma bool) bool { return isComma && numbers.needsComma || !isComma && numbers.needsPoint }
	lacksEvidence := func(fraction ambiguousFraction) bool { return !needsSeparator(fraction.hasComma) }
	err := source.SelectCompleteRows().ForEachRow(func(row csvfile.Row) error {
		for i, reader := range c.readers {
			cell, _ := row.ReadCell(reader.cellIndex) // An unreadable cell counts as missing.
			if reader.declaration.Type != cells.TypeNumber || cells.IsAmbiguousNumber(cell) {
				continue
			}
			if value, _ := reader.ReadCell(cell); value.State == cells.Valid || value.State == cells.Implausible {
				hasValidNumber[i] = hasValidNumber[i] || value.State == cells.Valid
				hasImplausibleNumber[i] = hasImplausibleNumber[i] || value.State == cells.Implausible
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
		i := fraction.readerIndex
		isContradicted := needsSeparator(!fraction.hasComma) || hasImplausibleNumber[i] || fraction.conflictsWithIntegers && hasValidNumber[i]
		if lacksEvidence(fraction) && isContradicted {
			return fmt.Errorf("line %d: column %q: the separator in %.40q %w", fraction.line, c.readers[i].declaration.Name, fraction.cell, cells.ErrAmbiguousNumber)
		}
	}
	return nil
}
