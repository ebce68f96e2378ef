package csvfile

import (
	"cmp"
	"fmt"
	"math"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// ParseNumber is cells.ParseNumber with an error that names the fix.
func ParseNumber(cell, decimalSeparator string) (float64, error) {
	value, isNumber := cells.ParseNumber(cell, decimalSeparator)
	switch {
	case !isNumber:
		return 0, cmp.Or(checkDecimalSeparator(cell, decimalSeparator),
			fmt.Errorf("%.40q is not a number: write digits without a unit, leave the cell empty, or list it under missing_values", cell))
	case math.Abs(value) > math.MaxFloat32:
		return 0, fmt.Errorf("%.40q is outside the range of float32", cell)
	}
	return value, nil
}

// checkDecimalSeparator refuses a cell that is a number only with the other separator.
func checkDecimalSeparator(cell, decimalSeparator string) error {
	if _, isNumber := cells.ParseNumber(cell, decimalSeparator); !isNumber && cells.IsNumber(cell) {
		return fmt.Errorf("%.40q is not a number with the decimal separator %q", cell, decimalSeparator)
	}
	return nil
}

// IsAmbiguousNumber reports whether the separator in a cell such as 1,000 may separate decimals or thousands.
func IsAmbiguousNumber(cell string) bool {
	withPoint, hasPointSyntax := cells.ParseNumber(cell, cells.DecimalPoint)
	withComma, hasCommaSyntax := cells.ParseNumber(cell, cells.DecimalComma)
	return hasPointSyntax && hasCommaSyntax && withPoint != withComma
}
