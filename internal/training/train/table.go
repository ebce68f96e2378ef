package train

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
)

// FieldValues are the columns of one data field, by name. A missing value is
// NaN, and a class or a category is its index in the Spec's list. Callers must not modify them.
type FieldValues = map[string][]float32

// Table holds the columns of a file that a Spec maps to data fields, and no others.
type Table struct {
	// MissingValueCount is the number of missing feature values in the loaded file. Training uses the mean for them.
	MissingValueCount int
	// UnlabeledRowCount is the number of rows that loading skipped because their label is not valid.
	UnlabeledRowCount int
	// ImplausibleValueCount is the part of MissingValueCount that was outside the declared ranges.
	ImplausibleValueCount int
	// Exclusions are the rows of the loaded file that the eligibility criteria exclude.
	Exclusions csvfile.Exclusions

	// columns and values hold each column of the features once, followed by the label.
	columns []Column
	values  [][]float32
	// exactValues are the values of a loaded file before their rounding to float32. A generated table has none.
	exactValues [][]float64
	// lines are the line numbers of the rows of a loaded file, or the numbers of generated rows.
	lines []int
	// recordStarts are the rows at which the column "record" of a beat table changes.
	recordStarts []int
}

func newTable(columns []Column) *Table {
	return &Table{columns: columns, values: make([][]float32, len(columns))}
}

func (t *Table) appendRow(values []float32, line int) {
	t.lines = append(t.lines, line)
	for i, value := range values {
		t.values[i] = append(t.values[i], value)
	}
}

func (t *Table) appendExactRow(values []float64, line int) {
	if t.lines = append(t.lines, line); t.exactValues == nil {
		t.exactValues = make([][]float64, len(values))
	}
	for i, value := range values {
		t.values[i], t.exactValues[i] = append(t.values[i], float32(value)), append(t.exactValues[i], value)
	}
}

// CountRows returns the number of rows.
func (t *Table) CountRows() int { return len(t.values[0]) }

// SliceRows returns the rows from start up to end. The result aliases t.
func (t *Table) SliceRows(start, end int) *Table {
	slice := newTable(t.columns)
	slice.lines = t.lines[start:end]
	for i, values := range t.values {
		slice.values[i] = values[start:end]
	}
	for _, values := range t.exactValues {
		slice.exactValues = append(slice.exactValues, values[start:end])
	}
	return slice
}

// selectRows returns a copy of the rows with the given indexes.
func (t *Table) selectRows(rows []int) *Table {
	selected := &Table{columns: t.columns, lines: selectElements(t.lines, rows)}
	for _, values := range t.values {
		selected.values = append(selected.values, selectElements(values, rows))
	}
	for _, values := range t.exactValues {
		selected.exactValues = append(selected.exactValues, selectElements(values, rows))
	}
	return selected
}

func selectElements[T any](elements []T, indexes []int) (selected []T) {
	for _, index := range indexes {
		selected = append(selected, elements[index])
	}
	return selected
}

// selectHoldout returns the rows that are held out, or the others. With a share of 0, both are all rows.
func (t *Table) selectHoldout(share float64, salt []byte, isHeldOut bool) *Table {
	if share == 0 {
		return t
	}
	var rows []int
	for row := range t.lines {
		if (t.computeHoldoutDraw(row, salt) < share) == isHeldOut {
			rows = append(rows, row)
		}
	}
	return t.selectRows(rows)
}

// computeHoldoutDraw returns a number in [0, 1). With a salt it depends on the row's values, so it
// survives a new export of the file. Otherwise the golden ratio spreads the line numbers evenly.
func (t *Table) computeHoldoutDraw(row int, salt []byte) float64 {
	if salt == nil {
		return math.Mod(float64(t.lines[row])*math.Phi, 1)
	}
	message := slices.Clone(salt)
	for _, values := range t.values {
		message = binary.BigEndian.AppendUint32(message, math.Float32bits(values[row]))
	}
	digest := sha256.Sum256(message)
	return float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
}

// SplitRecords returns runs of rowCount consecutive rows, each within one
// record of a beat table. It drops the remainder of each record.
func (t *Table) SplitRecords(rowCount int) []*Table {
	var parts []*Table
	start := 0
	for _, end := range append(slices.Clip(t.recordStarts), t.CountRows()) {
		for ; start+rowCount <= end; start += rowCount {
			parts = append(parts, t.SliceRows(start, start+rowCount))
		}
		start = end
	}
	return parts
}

// ReadField returns the columns of a data field, which are none if the model does not read it.
func (t *Table) ReadField(field string) FieldValues {
	result := FieldValues{}
	for i, column := range t.columns {
		if column.Field == field {
			result[column.Name] = t.values[i]
		}
	}
	return result
}
