package csvfile

import (
	"encoding/csv"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// NewTable returns the table of records that come from a program. Each has one cell for each of names.
func NewTable(names []string, records [][]string) *Table {
	var text strings.Builder
	writer := csv.NewWriter(&text)
	for i, record := range records {
		// With its number in a first column, no record counts as an empty row or a row of totals.
		_ = writer.Write(append([]string{strconv.Itoa(i)}, record...)) // A strings.Builder does not fail.
	}
	writer.Flush()
	return &Table{Names: append([]string{""}, names...), body: *newScanner(norm.NFC.String(text.String()), ',')}
}
