package train

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// LoadSubjects is LoadFile that also returns the rows of each distinct value of subjectColumn, in the order
// of their first occurrence. The table of a subject without an eligible, labeled row is empty.
func (s *Spec) LoadSubjects(path, subjectColumn string, criteria ...protocol.Criterion) (all *Table, subjects []*Table, err error) {
	all, err = s.loadFile(path, nil, func(source *csvfile.Table) (*Table, error) {
		indexes, err := source.FindColumns([]string{cells.CleanText(subjectColumn)})
		if err != nil {
			return nil, err
		}
		isSubject := func(feature Column) bool { return csvfile.FoldName(feature.Name) == csvfile.FoldName(subjectColumn) }
		if slices.ContainsFunc(s.Features, isSubject) {
			return nil, fmt.Errorf("subject column %q is a feature of the model: leave it out of fields", subjectColumn)
		}
		table, err := s.loadTable(s.adaptNames(source), criteria, "")
		if err != nil {
			return nil, err
		}
		groups, err := groupRows(source, indexes[0], table.lines)
		for _, rows := range groups {
			subjects = append(subjects, table.selectRows(rows))
		}
		return table, err
	})
	return all, subjects, err
}

// groupRows returns, for each distinct value of a column, the indexes in lines of its rows.
func groupRows(source *csvfile.Table, columnIndex int, lines []int) (groups [][]int, err error) {
	groupIndexes := map[string]int{}
	err = source.SelectCompleteRows().ForEachRow(func(row csvfile.Row) error {
		subject, err := row.ReadCell(columnIndex)
		if err == nil && cells.IsMissing(subject) {
			err = errors.New("the subject is missing")
		}
		if err != nil {
			return fmt.Errorf("column %q: %w", source.Names[columnIndex], err)
		}
		if !cells.IsAmbiguousNumber(subject) {
			subject, _ = cells.TrimZeroDecimals(subject)
		}
		if _, isKnown := groupIndexes[subject]; !isKnown {
			groupIndexes[subject], groups = len(groups), append(groups, nil)
		}
		if rowIndex, isLoaded := slices.BinarySearch(lines, row.Line); isLoaded {
			groups[groupIndexes[subject]] = append(groups[groupIndexes[subject]], rowIndex)
		}
		return nil
	})
	return groups, err
}
