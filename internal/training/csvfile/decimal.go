package csvfile

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// NumberColumn is a column whose cells are numbers.
type NumberColumn struct {
	Index int
	// Magnitude is the typical absolute value in other files, or 0 if it is unknown.
	Magnitude float64
	// MaxMagnitude is the largest absolute value of the declared range, or 0 without one.
	MaxMagnitude float64
	// ReadsOnlySign is set if both readings of an ambiguous number give the same result.
	ReadsOnlySign bool
	MissingCodes  MissingCodes
}

// occurrence is a cell and its line. The zero value means that there is none.
type occurrence struct {
	line int
	cell string
}

// separatorUse is what the numbers of one column show about a point or a comma.
type separatorUse struct {
	// decimal is the first number, such as 0.5, in which it must separate decimals.
	decimal occurrence
	// ambiguous is the first number, such as 1.250, in which it may separate decimals or thousands.
	ambiguous occurrence
	// hasPaddedAmbiguous is set by an ambiguous number that ends with 0.
	hasPaddedAmbiguous bool
	// isGrouping is set by a number, such as 1.250,5, in which it must separate thousands.
	isGrouping bool
	// hasGroupedCode is set by an ambiguous number, such as -9,999, that is a missing value if it has thousands.
	hasGroupedCode bool
}

// columnSyntax is what the numbers of one column show about the separators.
type columnSyntax struct {
	point, comma separatorUse
	hasInteger   bool
}

func (c *columnSyntax) addCell(cell string, line int, codes MissingCodes) {
	if cells.IsMissing(cell) || codes.MatchesCell(cell, cells.DecimalPoint) && codes.MatchesCell(cell, cells.DecimalComma) {
		return
	}
	hasPoint, hasComma := strings.Contains(cell, cells.DecimalPoint), strings.Contains(cell, cells.DecimalComma)
	if !hasPoint && !hasComma {
		c.hasInteger = true
		return
	}
	_, hasPointSyntax := cells.ParseNumber(cell, cells.DecimalPoint)
	_, hasCommaSyntax := cells.ParseNumber(cell, cells.DecimalComma)
	switch current := (occurrence{line, cell}); {
	case hasPointSyntax && hasCommaSyntax:
		use, otherSeparator := &c.point, cells.DecimalComma
		if hasComma {
			use, otherSeparator = &c.comma, cells.DecimalPoint
		}
		use.hasGroupedCode = use.hasGroupedCode || codes.MatchesCell(cell, otherSeparator)
		use.ambiguous = cmp.Or(use.ambiguous, current)
		use.hasPaddedAmbiguous = use.hasPaddedAmbiguous || strings.HasSuffix(cell, "0")
	case hasPointSyntax:
		c.point.decimal, c.comma.isGrouping = cmp.Or(c.point.decimal, current), c.comma.isGrouping || hasComma
	case hasCommaSyntax:
		c.comma.decimal, c.point.isGrouping = cmp.Or(c.comma.decimal, current), c.point.isGrouping || hasPoint
	}
}

// FindDecimalSeparator returns the decimal separator of the given columns. It
// fails if they use both, or if a number such as 1.250 may have either meaning.
// It ignores cells that are not numbers.
func (t *Table) FindDecimalSeparator(columns []NumberColumn) (string, error) {
	syntaxes := make([]columnSyntax, len(columns))
	err := t.SelectCompleteRows().ForEachRow(func(row Row) error {
		for i, column := range columns {
			syntaxes[i].addCell(row.cells[column.Index], row.Line, column.MissingCodes)
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	// The magnitude of one column says nothing about the numbers of another.
	var point, comma, provenPoint, provenComma separatorUse
	for i, column := range columns {
		provenPoint.mergeUse(syntaxes[i].point)
		provenComma.mergeUse(syntaxes[i].comma)
		syntaxes[i].point.applyMagnitude(cells.DecimalPoint, column, syntaxes[i].hasInteger)
		syntaxes[i].comma.applyMagnitude(cells.DecimalComma, column, syntaxes[i].hasInteger)
		point.mergeUse(syntaxes[i].point)
		comma.mergeUse(syntaxes[i].comma)
	}
	if point.decimal.line != 0 && comma.decimal.line != 0 {
		return "", fmt.Errorf("line %d: %.40q implies a decimal comma, but %.40q on line %d implies a decimal point: use one decimal separator",
			comma.decimal.line, comma.decimal.cell, point.decimal.cell, point.decimal.line)
	}
	for i, syntax := range syntaxes {
		if found := cmp.Or(syntax.point.findUnresolved(provenPoint, syntax.hasInteger), syntax.comma.findUnresolved(provenComma, syntax.hasInteger)); found.line != 0 {
			return "", fmt.Errorf("line %d: column %q: the separator in %q may separate decimals or thousands: remove thousands separators, or set the model's decimal_separator to %q or %q",
				found.line, t.Names[columns[i].Index], found.cell, cells.DecimalPoint, cells.DecimalComma)
		}
	}
	if comma.decimal.line != 0 {
		return cells.DecimalComma, nil
	}
	return cells.DecimalPoint, nil
}

// applyMagnitude takes an ambiguous number as a decimal if, as thousands, it
// would be at least 100 times the column's Magnitude, and outside its range. A device's file may have only that number.
func (u *separatorUse) applyMagnitude(separator string, column NumberColumn, hasInteger bool) {
	value, isNumber := cells.ParseNumber(u.ambiguous.cell, separator)
	switch thousands := 1000 * math.Abs(value); {
	case !isNumber || u.isGrouping || u.hasGroupedCode:
	case column.ReadsOnlySign:
		u.ambiguous = occurrence{}
	case u.hasPaddedAmbiguous && hasInteger: // As in findUnresolved.
	case column.Magnitude > 0 && thousands >= 100*column.Magnitude && thousands > column.MaxMagnitude:
		u.decimal = cmp.Or(u.decimal, u.ambiguous)
	}
}

func (u *separatorUse) mergeUse(column separatorUse) {
	u.decimal, u.isGrouping = cmp.Or(u.decimal, column.decimal), u.isGrouping || column.isGrouping
}

// findUnresolved returns the ambiguous number of a column, unless the column or the whole file resolves it.
func (u *separatorUse) findUnresolved(file separatorUse, hasInteger bool) occurrence {
	// A format that pads 12 to 12.000 also pads 800, so a column with both does not follow the other columns.
	followsFile := file.decimal.line != 0 && (!u.hasPaddedAmbiguous || !hasInteger)
	if u.decimal.line != 0 || file.isGrouping || followsFile {
		return occurrence{}
	}
	return u.ambiguous
}
