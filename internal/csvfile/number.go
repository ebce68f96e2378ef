package csvfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// minusSign is what spreadsheets write for negative numbers in some locales.
const minusSign = "\u2212"

var (
	missingMarkers = []string{"", "?", "na", "n/a", "#n/a", "nan", "null"}
	// groupedInteger matches a number whose comma or point may separate thousands.
	groupedInteger = regexp.MustCompile(`^[+-]?[1-9][0-9]{0,2}[,.][0-9]{3}$`)
)

// IsMissing reports whether cell marks a missing value.
func IsMissing(cell string) bool {
	return slices.Contains(missingMarkers, strings.ToLower(cell))
}

// NumberParser parses the numbers of one file, which must all use the same decimal separator.
type NumberParser struct {
	point, comma separatorUse
	// mayGroupWithPoints is set for a file with semicolons, which spreadsheets
	// write in the locales that separate thousands with points.
	mayGroupWithPoints bool
}

// NewNumberParser returns a parser for the cells of f.
func (f *File) NewNumberParser() *NumberParser {
	return &NumberParser{mayGroupWithPoints: f.separator == ';'}
}

// separatorUse describes the numbers that have one separator.
type separatorUse struct {
	// line and cell are those of the first such number. line is 0 if there is none.
	line int
	cell string
	// isDecimal is set once a number shows that the separator cannot separate thousands.
	isDecimal bool
}

func (u *separatorUse) addNumber(cell string, line int) {
	if u.line == 0 {
		u.line, u.cell = line, cell
	}
	u.isDecimal = u.isDecimal || !groupedInteger.MatchString(cell)
}

// ParseCell returns the value of a cell on the given line, or NaN if it is missing.
// The values are reliable once CheckSeparators has returned nil.
func (p *NumberParser) ParseCell(cell string, line int) (float64, error) {
	if IsMissing(cell) {
		return math.NaN(), nil
	}
	cell = strings.Replace(cell, minusSign, "-", 1)
	value, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	// ParseFloat also accepts Go syntax, such as 0x1p3 and 1_000.
	if err != nil || strings.ContainsAny(cell, "xX_") {
		return 0, fmt.Errorf("%.40q is not a number: write digits without units or thousands separators, or leave the cell empty", cell)
	}
	if !(math.Abs(value) <= math.MaxFloat32) {
		return 0, fmt.Errorf("%.40q is outside the range of float32", cell)
	}
	switch {
	case strings.Contains(cell, "."):
		p.point.addNumber(cell, line)
	case strings.Contains(cell, ","):
		p.comma.addNumber(cell, line)
	}
	return value, nil
}

// CheckSeparators returns an error if a comma or a point in the parsed numbers may separate thousands.
func (p *NumberParser) CheckSeparators() error {
	switch {
	case p.comma.line != 0 && p.point.line != 0:
		return fmt.Errorf("line %d: %.40q has a comma, but %.40q on line %d has a point: use one decimal separator and no thousands separators",
			p.comma.line, p.comma.cell, p.point.cell, p.point.line)
	case p.comma.line != 0 && !p.comma.isDecimal:
		return fmt.Errorf("line %d: the comma in %q may separate decimals or thousands: use a decimal point and no thousands separators", p.comma.line, p.comma.cell)
	case p.point.line != 0 && !p.point.isDecimal && p.mayGroupWithPoints:
		return fmt.Errorf("line %d: the point in %q may separate decimals or thousands: remove thousands separators, or separate cells with commas", p.point.line, p.point.cell)
	}
	return nil
}
