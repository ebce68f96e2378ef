package csvfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	missingMarkers = []string{"", "?", "na", "n/a", "#n/a", "nan", "null"}
	// groupedInteger matches a number whose comma may separate thousands.
	groupedInteger = regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2},[0-9]{3}$`)
)

// IsMissing reports whether cell marks a missing value.
func IsMissing(cell string) bool {
	return slices.Contains(missingMarkers, strings.ToLower(cell))
}

// NumberParser parses the numbers of one file, which must all use the same decimal separator.
type NumberParser struct {
	// Each is the first of its kind, or has line 0.
	point, comma     occurrence
	hasDecimalCommas bool
}

type occurrence struct {
	line int
	cell string
}

// Parse returns the value of a cell on the given line, or NaN if it is missing.
// The values are reliable once CheckSeparators has returned nil.
func (p *NumberParser) Parse(cell string, line int) (float64, error) {
	if IsMissing(cell) {
		return math.NaN(), nil
	}
	value, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	// ParseFloat also accepts Go syntax, such as 0x1p3 and 1_000.
	if err != nil || strings.ContainsAny(cell, "xX_") {
		return 0, fmt.Errorf("%.40q is not a number: write digits without units or thousands separators, or leave the cell empty", cell)
	}
	if !(math.Abs(value) <= math.MaxFloat32) {
		return 0, fmt.Errorf("%.40q is outside the range of float32", cell)
	}
	switch {
	case p.point.line == 0 && strings.Contains(cell, "."):
		p.point = occurrence{line, cell}
	case !p.hasDecimalCommas && strings.Contains(cell, ","):
		if p.comma.line == 0 {
			p.comma = occurrence{line, cell}
		}
		p.hasDecimalCommas = !groupedInteger.MatchString(cell)
	}
	return value, nil
}

// CheckSeparators returns an error if a comma or a point in the parsed numbers may separate thousands.
func (p *NumberParser) CheckSeparators() error {
	switch {
	case p.comma.line != 0 && p.point.line != 0:
		return fmt.Errorf("line %d: %.40q has a comma, but %.40q on line %d has a point: use one decimal separator and no thousands separators",
			p.comma.line, p.comma.cell, p.point.cell, p.point.line)
	case p.comma.line != 0 && !p.hasDecimalCommas:
		return fmt.Errorf("line %d: the comma in %q may separate decimals or thousands: use a decimal point and no thousands separators", p.comma.line, p.comma.cell)
	}
	return nil
}
