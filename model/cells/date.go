package cells

import (
	"fmt"
	"regexp"
	"time"
)

// datePattern matches an ISO 8601 date, with any time of day and UTC offset.
var datePattern = regexp.MustCompile(`^([0-9]{4}-[0-9]{2}-[0-9]{2})(?:[T ][0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]+)?)? ?(?:Z|[+-][0-9]{2}(?::?[0-9]{2})?)?)?$`)

// IsDate reports whether text is a valid date in the form 2024-03-31.
func IsDate(text string) bool {
	date, err := time.Parse(time.DateOnly, text)
	return err == nil && date.Year() > 0
}

// readDate returns the date as it is written, which for a timestamp is the local one. Other forms differ between countries.
func readDate(cell string) (Value, error) {
	if match := datePattern.FindStringSubmatch(CleanText(cell)); match != nil && IsDate(match[1]) {
		return Value{State: Valid, Text: match[1]}, nil
	}
	return Value{}, fmt.Errorf("%.40q is not a date in the form 2024-03-31: convert the column, or list the cell under missing_values", cell)
}
