package mobile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RecordSource gives the library the patient's records. It may be called from several threads.
type RecordSource interface {
	// ReadRecords adds each record to records, with one cell for each column in turn. It is asked only for columns
	// that the patient signed. It adds nothing if the app has no such data. The library applies the eligibility criteria.
	ReadRecords(records *Records) error
}

// Records is a table of one study's signed columns. Indexes count from 0.
type Records struct {
	study   uint32
	columns []string
	cells   []string
	// missingErr is set by SetColumnMissing.
	missingErr error
}

// GetStudyID returns the ID of the study.
func (r *Records) GetStudyID() int64 { return int64(r.study) }

// GetColumnCount returns the number of cells in a record.
func (r *Records) GetColumnCount() int { return len(r.columns) }

// GetColumnName returns a column's name in the terms.
func (r *Records) GetColumnName(columnIndex int) (string, error) {
	return getElement(r.columns, columnIndex, "columnIndex")
}

// SetColumnMissing states that the app has no such column. The phone then does not check in, and the patient and the researcher see the name.
func (r *Records) SetColumnMissing(columnName string) {
	r.missingErr = &cells.MissingColumnError{Column: columnName, Err: fmt.Errorf("the app has no column %q", columnName)}
}

// AddText adds the next cell. An empty text is a missing value, and a number has a decimal point.
func (r *Records) AddText(text string) { r.cells = append(r.cells, text) }

// AddNumber adds the next cell. NaN and the infinities are missing values.
func (r *Records) AddNumber(value float64) { r.addFloat(value, 64) }

// AddFloat is AddNumber for a value that the app holds in 32 bits. Widened to 64 bits, 5.7 would be less than 5.7.
func (r *Records) AddFloat(value float32) { r.addFloat(float64(value), 32) }

func (r *Records) addFloat(value float64, bitSize int) {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		r.AddText("")
	} else {
		r.AddText(strconv.FormatFloat(value, 'f', -1, bitSize))
	}
}

// GetRecordCount returns the number of complete records.
func (r *Records) GetRecordCount() int { return len(r.cells) / max(1, len(r.columns)) }

// GetText returns one cell.
func (r *Records) GetText(recordIndex int, columnName string) (string, error) {
	columnIndex := slices.Index(r.columns, columnName)
	if columnIndex < 0 || recordIndex < 0 || recordIndex >= r.GetRecordCount() {
		return "", fmt.Errorf("recordIndex %d and columnName %q are outside %d records with the columns %q", recordIndex, columnName, r.GetRecordCount(), r.columns)
	}
	return r.cells[recordIndex*len(r.columns)+columnIndex], nil
}

func (r *Records) listRecords() [][]string {
	return slices.Collect(slices.Chunk(r.cells, len(r.columns)))
}

// readAllRecords returns the records with the given columns and those of criteria.
func readAllRecords(source RecordSource, study uint32, columns []string, criteria []protocol.Criterion) (*Records, error) {
	if len(columns) == 0 {
		return nil, errors.New("the study's terms list no columns")
	}
	for _, criterion := range criteria {
		columns = append(slices.Clip(columns), criterion.Column)
	}
	all := &Records{study: study, columns: slices.Compact(slices.Sorted(slices.Values(columns)))}
	err := source.ReadRecords(all)
	if err := cmp.Or(all.missingErr, err); err != nil {
		return nil, fmt.Errorf("read the app's records: %w", err)
	}
	if len(all.cells)%len(all.columns) != 0 {
		return nil, fmt.Errorf("the record source added %d cells, expected a multiple of the %d columns", len(all.cells), len(all.columns))
	}
	return all, nil
}

// readEligibleRecords returns those of readAllRecords that meet criteria.
func readEligibleRecords(source RecordSource, study uint32, columns []string, criteria []protocol.Criterion) (*Records, error) {
	all, err := readAllRecords(source, study, columns, criteria)
	if err != nil {
		return nil, err
	}
	eligible, matcher := &Records{study: study, columns: all.columns}, protocol.NewMatcher(criteria, cells.DecimalPoint)
	for _, record := range all.listRecords() {
		readCell := func(i int) (string, error) { return record[slices.Index(all.columns, criteria[i].Column)], nil }
		if isEligible, err := matcher.MatchesRecord(readCell); err != nil {
			return nil, err
		} else if isEligible {
			eligible.cells = append(eligible.cells, record...)
		}
	}
	return eligible, nil
}

// selectColumns returns a copy of r with only the named columns.
func (r *Records) selectColumns(names []string) *Records {
	selected := &Records{study: r.study, columns: slices.Compact(slices.Sorted(slices.Values(names)))}
	for i, cell := range r.cells {
		if _, isSelected := slices.BinarySearch(selected.columns, r.columns[i%len(r.columns)]); isSelected {
			selected.cells = append(selected.cells, cell)
		}
	}
	return selected
}

func (r *Records) clearMissingCells(declarations []cells.Column) error {
	for columnIndex, name := range r.columns {
		declaration, isDeclared := cells.FindColumn(declarations, name)
		if !isDeclared {
			continue
		}
		column := make([]string, r.GetRecordCount())
		for row := range column {
			column[row] = r.cells[row*len(r.columns)+columnIndex]
		}
		cleared, err := declaration.ClearMissingCells(column)
		if err != nil {
			return err
		}
		for row, cell := range cleared {
			r.cells[row*len(r.columns)+columnIndex] = cell
		}
	}
	return nil
}
