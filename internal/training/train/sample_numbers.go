package train

import (
	"cmp"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

var conventionalCodes = cells.ListConventionalCodes(0, 0)

func isConventionalCode(cell string) bool { return cells.FindValue(conventionalCodes, cell) >= 0 }

// numberSummary describes the numbers of one column of the sample.
type numberSummary struct {
	// extremes have the lowest and the highest number of each reading.
	extremes                                 map[numberReading][]float64
	needsPoint, needsComma, hasAmbiguousCell bool
}

type numberReading struct {
	decimalSeparator string
	includesCodes    bool
}

func (s *numberSummary) addCell(cell string) {
	withPoint, hasPointSyntax := cells.ParseNumber(cell, cells.DecimalPoint)
	withComma, hasCommaSyntax := cells.ParseNumber(cell, cells.DecimalComma)
	switch {
	case !hasPointSyntax && !hasCommaSyntax:
		return
	case !hasCommaSyntax:
		s.needsPoint, withComma = true, withPoint
	case !hasPointSyntax:
		s.needsComma, withPoint = true, withComma
	}
	if s.hasAmbiguousCell = s.hasAmbiguousCell || withPoint != withComma; s.extremes == nil {
		s.extremes = map[numberReading][]float64{}
	}
	s.addNumber(cells.DecimalPoint, withPoint)
	s.addNumber(cells.DecimalComma, withComma)
}

func (s *numberSummary) addNumber(decimalSeparator string, number float64) {
	for _, reading := range []numberReading{{decimalSeparator, false}, {decimalSeparator, true}} {
		extremes := s.extremes[reading]
		if (extremes == nil || number < extremes[0] || number > extremes[1]) && (reading.includesCodes || !slices.Contains(conventionalCodes, formatNumber(float32(number)))) {
			extremes = append(extremes, number)
			s.extremes[reading] = []float64{slices.Min(extremes), slices.Max(extremes)}
		}
	}
}

// listExtremes returns the lowest and the highest number, or none.
func (s *numberSummary) listExtremes(decimalSeparator string, includesCodes bool) []float64 {
	return s.extremes[numberReading{cmp.Or(decimalSeparator, cells.DecimalPoint), includesCodes}]
}

// findSampleSeparator returns the only decimal separator with which all numbers of columns are well formed, or "".
func findSampleSeparator(columns []*distinctValues) string {
	needsPoint := slices.ContainsFunc(columns, func(v *distinctValues) bool { return v.numbers.needsPoint })
	switch needsComma := slices.ContainsFunc(columns, func(v *distinctValues) bool { return v.numbers.needsComma }); {
	case needsPoint == needsComma:
		return ""
	case needsPoint:
		return cells.DecimalPoint
	}
	return cells.DecimalComma
}
