// Package invitation adds an enrollment code to each row of a registrar's CSV file.
// Only random patient IDs leave the machine: no cell of the file does.
package invitation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/base/spreadsheet"
	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const patientIDColumn = "fedfence_patient_id"

// addedColumns follow the input's columns in the output.
var addedColumns = []string{patientIDColumn, "fedfence_code", "fedfence_link", "fedfence_expires", "fedfence_status"}

// phonePattern matches text that can call no function of a spreadsheet, and that an apostrophe would spoil for an SMS gateway.
var phonePattern = regexp.MustCompile(`^[-+]?[0-9 ().-]*$`)

// List is a validated input file.
type List struct {
	// header and the rows' cells are escaped for the output, and lack addedColumns.
	header []string
	rows   []row
	// keyIndex is that of the registrar's identifier among the cells.
	keyIndex int
	// IsRenewal is set if the file has patient IDs, for which earlier codes may exist.
	IsRenewal bool
}

type row struct {
	cells   []string
	patient protocol.PatientID
	// hasEarlierID is set if patient is from the input.
	hasEarlierID bool
}

// ReadList reads the CSV file at path, in which keyColumn identifies each patient. If the
// file is an earlier output, its patients keep their IDs.
func ReadList(path, keyColumn string) (*List, error) {
	file, err := csvfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keyColumn = cells.CleanText(keyColumn)
	table, err := file.FindTable([]string{keyColumn}, nil)
	if err != nil {
		return nil, err
	}
	keyIndexes, err := table.FindColumns([]string{keyColumn})
	if err != nil {
		return nil, err
	}
	names, err := restoreAddedNames(table)
	if err != nil {
		return nil, err
	}
	list := new(List)
	var copiedIndexes []int
	for index, name := range names {
		if !slices.Contains(addedColumns, name) {
			list.header, copiedIndexes = append(list.header, escapeCell(name)), append(copiedIndexes, index)
		}
	}
	if list.keyIndex = slices.Index(copiedIndexes, keyIndexes[0]); list.keyIndex < 0 {
		return nil, fmt.Errorf("column %q is one that this command writes, expected your own identifier of each patient", keyColumn)
	}
	identifiers, patientIndex := make(identifierSet), slices.Index(names, patientIDColumn)
	list.IsRenewal = patientIndex >= 0
	lineByPatient := make(map[protocol.PatientID]int)
	var ids []identifier
	err = table.ForEachRow(func(source csvfile.Row) error {
		parsed, err := parseRow(source, copiedIndexes, patientIndex)
		if err != nil {
			return err
		}
		key, _ := source.ReadCell(keyIndexes[0]) // parseRow has validated it.
		if slices.ContainsFunc(table.Names, func(name string) bool { return name != "" && strings.EqualFold(name, key) }) ||
			hasMovedKeyName(parsed.cells, keyColumn) {
			return errors.New("row is another header: give concatenated lists the same columns in the same order")
		}
		if err := identifiers.addIdentifier(key, source.Line); err != nil {
			return fmt.Errorf("column %q %w", keyColumn, err)
		}
		if line := lineByPatient[parsed.patient]; line != 0 {
			return fmt.Errorf("column %q is %v, as on line %d", patientIDColumn, parsed.patient, line)
		}
		list.rows, lineByPatient[parsed.patient] = append(list.rows, parsed), source.Line
		ids = append(ids, identifier{text: key, line: source.Line})
		return nil
	})
	if err == nil && patientIndex < 0 { // Every row of an earlier output has an account.
		err = checkLabelRows(ids, keyColumn)
	}
	return list, err
}

// restoreAddedNames returns table.Names with the original spelling of each of addedColumns, such as for FEDFENCE_PATIENT_ID.
func restoreAddedNames(table *csvfile.Table) ([]string, error) {
	joinLetters := func(name string) string {
		return strings.ToLower(strings.Join(groupPattern.FindAllString(name, -1), ""))
	}
	names := slices.Clone(table.Names)
	for _, added := range addedColumns {
		for index, name := range table.Names {
			if joinLetters(name) != joinLetters(added) || slices.Contains(table.Names, added) {
				continue
			}
			if slices.Contains(names, added) {
				return nil, fmt.Errorf("more than one column is named %q, in different spellings", added)
			}
			names[index] = added
		}
	}
	index := slices.IndexFunc(names, func(name string) bool {
		return name != patientIDColumn && strings.Contains(joinLetters(name), joinLetters(patientIDColumn))
	})
	if index >= 0 {
		return nil, fmt.Errorf("column %.80q may have patient IDs: keep them in only one column, named %q, so that no patient gets a second account", names[index], patientIDColumn)
	}
	return names, nil
}

// hasMovedKeyName reports whether a row has the name keyColumn, and neither a number nor an email address.
func hasMovedKeyName(rowCells []string, keyColumn string) bool {
	return slices.ContainsFunc(rowCells, func(cell string) bool { return strings.EqualFold(cell, keyColumn) }) &&
		!slices.ContainsFunc(rowCells, func(cell string) bool {
			return cells.IsNumber(cell) || phonePattern.MatchString(cell) || strings.Contains(cell, "@")
		})
}

// parseRow draws a patient ID unless the cell at patientIndex, which may be -1, has one.
func parseRow(source csvfile.Row, copiedIndexes []int, patientIndex int) (row, error) {
	parsed := row{cells: make([]string, len(copiedIndexes)), patient: protocol.NewInvitedID()}
	for i, index := range copiedIndexes {
		cell, err := source.ReadCell(index)
		if err != nil {
			return parsed, err
		}
		parsed.cells[i] = escapeCell(cell)
	}
	if patientIndex < 0 {
		return parsed, nil
	}
	text, err := source.ReadCell(patientIndex)
	parsed.hasEarlierID = text != ""
	if parsed.hasEarlierID && parsed.patient.UnmarshalText([]byte(text)) != nil {
		err = fmt.Errorf("column %q is %.40q, expected 32 hexadecimal digits", patientIDColumn, text)
	}
	return parsed, err
}

func escapeCell(text string) string {
	if phonePattern.MatchString(text) {
		return text
	}
	return spreadsheet.EscapeCell(text)
}

// CountRows returns the number of patients.
func (l *List) CountRows() int { return len(l.rows) }
