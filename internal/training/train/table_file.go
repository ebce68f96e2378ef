package train

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// LoadSignedFile is LoadFile for a patient's device. signedColumns has the column
// names of each data field in the signed terms. Whatever s holds, no other column
// is read: a model that names one is an error, and so is a file without a header,
// in which the model's ColumnOrder could give a signed name to any column.
func (s *Spec) LoadSignedFile(path string, signedColumns map[string][]string, criteria ...protocol.Criterion) (*Table, error) {
	if err := s.CheckSignedColumns(signedColumns); err != nil {
		return nil, err
	}
	return s.loadFile(path, nil, func(source *csvfile.Table) (*Table, error) { return s.loadTable(source, criteria, "") })
}

// LoadFile reads the columns of s from the rows of a CSV file that meet all criteria. The table has at least one row.
func (s *Spec) LoadFile(path string, criteria ...protocol.Criterion) (*Table, error) {
	return s.loadFile(path, s.ColumnOrder, func(source *csvfile.Table) (*Table, error) {
		table, err := s.loadTable(s.adaptNames(source), criteria, "")
		if err != nil {
			return nil, err
		}
		table.recordStarts, err = findRecordStarts(source, table.lines)
		return table, err
	})
}

// LoadRecords is LoadFile for records from a program, whose numbers have a decimal point.
func (s *Spec) LoadRecords(names []string, records [][]string, criteria []protocol.Criterion) (*Table, error) {
	return s.loadTable(csvfile.NewTable(names, records), criteria, cells.DecimalPoint)
}

// adaptNames returns source with the column names in the form of s.Version.
func (s *Spec) adaptNames(source *csvfile.Table) *csvfile.Table {
	if s.Version > 1 {
		return source
	}
	adapted := *source
	adapted.Names = nil
	for _, name := range source.Names {
		adapted.Names = append(adapted.Names, csvfile.CollapseName(name))
	}
	return &adapted
}

func (s *Spec) loadFile(path string, columnOrder []string, load func(*csvfile.Table) (*Table, error)) (_ *Table, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
	}()
	file, err := csvfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	source, err := file.FindTable(listNames(s.listTableColumns()), columnOrder)
	if err != nil {
		return nil, err
	}
	return load(source)
}

// listTableColumns is listColumns with one element for all indicators of a categorical column.
func (s *Spec) listTableColumns() []Column {
	return slices.CompactFunc(s.listColumns(), func(a, b Column) bool { return a.Name == b.Name && a.Field == b.Field })
}

func listNames(columns []Column) []string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	return names
}

// loadTable takes the decimalSeparator of cells.Column.NewReader.
func (s *Spec) loadTable(source *csvfile.Table, criteria []protocol.Criterion, decimalSeparator string) (*Table, error) {
	source.ExactNames = s.ExactColumns
	source.RequireExactNames(s.declarations)
	readers, readerErr := s.newColumnReaders(source, decimalSeparator)
	eligible, err := source.SelectRows(protocol.NewMatcher(s.declareCriteria(criteria), decimalSeparator), func(row csvfile.Row) (bool, bool) { return checkCells(row, readers) })
	if err := cmp.Or(err, readerErr); err != nil {
		return nil, err
	}
	table, values := newTable(s.listTableColumns()), make([]float64, len(readers))
	fractions := s.newFractionCheck(readers, decimalSeparator)
	err = eligible.ForEachRow(func(row csvfile.Row) error {
		fractions.addRow(row)
		return table.appendFileRow(row, readers, values)
	})
	if err == nil {
		err = fractions.checkEvidence(source)
	}
	switch {
	case err != nil:
		return nil, err
	case table.CountRows()+table.UnlabeledRowCount == 0:
		return nil, fmt.Errorf("no row meets the eligibility criteria %q", criteria)
	case table.CountRows() == 0:
		return nil, fmt.Errorf("no row has a value in the label column %q", s.Label.Name)
	}
	table.Exclusions = *eligible.Exclusions
	return table, nil
}

// findRecordStarts returns the indexes in lines at which the column "record" changes, if source has it.
func findRecordStarts(source *csvfile.Table, lines []int) (starts []int, err error) {
	columnIndex := slices.IndexFunc(source.Names, func(name string) bool { return csvfile.FoldName(name) == beatRecordColumn })
	if columnIndex < 0 {
		return nil, nil
	}
	previous := ""
	err = source.ForEachRow(func(row csvfile.Row) error {
		// The model does not read this column, so an invalid cell counts as empty.
		record, _ := row.ReadCell(columnIndex)
		if rowIndex, isLoaded := slices.BinarySearch(lines, row.Line); isLoaded && record != previous {
			starts, previous = append(starts, rowIndex), record
		}
		return nil
	})
	return starts, err
}
