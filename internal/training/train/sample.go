package train

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var fieldNamePattern = regexp.MustCompile(`[a-z][a-z0-9]*|[0-9]+`)

func (d Definition) findSampleTable(file *csvfile.File) (*csvfile.Table, error) {
	var columnOrder []string
	for _, name := range d.Columns {
		columnOrder = append(columnOrder, cells.CleanText(name))
	}
	return file.FindTable(append([]string{cells.CleanText(d.Label)}, columnOrder...), columnOrder)
}

// describeSample sets the columns, the classes and the statistics of spec from a sample file.
func (d Definition) describeSample(spec *Spec, file *csvfile.File) error {
	// A column may have a name such as "BMI > 30".
	if source, err := d.findSampleTable(file); err != nil || len(source.MatchColumns(d.Label)) == 0 {
		if err := d.resolveThreshold(spec); err != nil {
			return err
		}
	}
	source, err := d.findSampleTable(file)
	if err != nil {
		return err
	}
	if err := d.describeColumns(spec, source); err != nil {
		return err
	}
	decimalSeparator, err := d.describeValues(spec, source)
	if err != nil {
		return err
	}
	// No number of the sample is implausible, and only the listed codes are missing.
	var declarations []cells.Column
	codes, stated := d.listMissingCodes(spec), d.resolveStatedColumns(spec)
	for _, column := range spec.listTableColumns() {
		declaration := spec.implyDeclaration(column)
		declaration.Min, declaration.Max = 0, 0
		declaration.MissingCodes, declaration.DecimalSeparator = codes[column.Name], cmp.Or(stated[column.Name].DecimalSeparator, decimalSeparator)
		declarations = append(declarations, declaration)
	}
	reading := *spec
	if spec.LabelThreshold != nil && !spec.hasNumericThreshold() {
		// Only InferColumns knows the values of such a label, and checks them.
		declarations[len(declarations)-1].Type, reading.LabelThreshold = cells.TypeText, new(protocol.NewCodeCriterion(spec.Label.Name))
	}
	table, err := reading.WithDeclarations(declarations).loadTable(source, nil, "")
	if err != nil {
		return d.explainDefaultFields(err)
	}
	if err := spec.fitStatistics(table, codes); err != nil || !d.HidesSampleRows {
		return err
	}
	if err := spec.omitDominantRows(table); d.AmendedSpec == nil {
		return err
	} else if !spec.hasStatisticsOf(d.AmendedSpec) {
		return spec.fitStatistics(table, codes) // An earlier release created the study, from all rows.
	}
	return nil
}

func (d Definition) explainDefaultFields(err error) error {
	if d.Fields == nil {
		return fmt.Errorf("%w (without fields, every column is a feature)", err)
	}
	return err
}

// describeColumns sets the label, one feature for each other column of a field, and the column order.
func (d Definition) describeColumns(spec *Spec, source *csvfile.Table) error {
	indexes, err := source.FindColumns([]string{cells.CleanText(d.Label)})
	if err != nil {
		return err
	}
	label := source.Names[indexes[0]]
	fieldByColumn, err := d.mapColumns(source, label)
	if err != nil {
		return err
	}
	if fieldByColumn[label] == "" {
		return fmt.Errorf("fields does not list the label column %q, which is patient data too", label)
	}
	spec.Label = Column{Name: label, Field: fieldByColumn[label]}
	// Sorting makes the order of the inputs independent of the order and the case of the sample's columns.
	compareNames := func(a, b string) int {
		return cmp.Or(cmp.Compare(csvfile.FoldName(a), csvfile.FoldName(b)), cmp.Compare(a, b))
	}
	for _, name := range slices.SortedFunc(maps.Keys(fieldByColumn), compareNames) {
		if name != label {
			spec.Features = append(spec.Features, Column{Name: name, Field: fieldByColumn[name]})
		}
	}
	spec.ExactColumns = source.ListSimilarNames()
	spec.ColumnOrder = make([]string, len(source.Names))
	for i, name := range source.Names {
		if fieldByColumn[name] != "" {
			spec.ColumnOrder[i] = name
		}
	}
	return nil
}

// mapColumns returns the data field of each column that the model reads.
func (d Definition) mapColumns(source *csvfile.Table, label string) (map[string]string, error) {
	if d.Fields == nil {
		return d.deriveFields(slices.DeleteFunc(slices.Clone(source.Names), func(name string) bool {
			return name == "" || name != label && d.SampleData != "" && isIdentifierName(name)
		}))
	}
	return resolveFields(d.Fields, source)
}

// resolveFields returns the field of each column that the names and patterns of fields select.
func resolveFields(fields map[string][]string, source *csvfile.Table) (map[string]string, error) {
	fieldByColumn := map[string]string{}
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		if len(fields[field]) == 0 {
			return nil, fmt.Errorf("field %q lists no column", field)
		}
		for _, pattern := range fields[field] {
			matches := source.MatchColumns(pattern)
			if len(matches) == 0 {
				return nil, fmt.Errorf("field %q lists %q, which matches none of the columns %.40q", field, pattern, source.Names)
			}
			for _, name := range matches {
				if other := fieldByColumn[name]; other != "" && other != field {
					return nil, fmt.Errorf("column %q is in both the fields %q and %q", name, other, field)
				}
				fieldByColumn[name] = field
			}
		}
	}
	return fieldByColumn, nil
}

// deriveFields names a field after each column, or after its segment.
func (d Definition) deriveFields(names []string) (map[string]string, error) {
	if len(names)-max(0, len(d.SegmentNames)-1) > protocol.MaxFieldCount {
		return nil, fmt.Errorf("file has %d columns, and a study has at most %d data fields: group the columns under fields", len(names), protocol.MaxFieldCount)
	}
	fieldByColumn := map[string]string{}
	for _, name := range names {
		field := joinWords(cmp.Or(d.SegmentNames[name], name))
		// Patients read field names, so one that has lost letters is no substitute.
		if field == "" || field[0] <= '9' || strings.ContainsFunc(name, isNonASCIILetter) {
			return nil, fmt.Errorf("column %q is not usable as a field name, which is ASCII and begins with a letter: list the columns under fields", name)
		}
		fieldByColumn[name] = field
	}
	return fieldByColumn, nil
}

// joinWords returns the ASCII words and the numbers of name in lower case, joined by underscores.
func joinWords(name string) string {
	return strings.Join(fieldNamePattern.FindAllString(strings.ToLower(name), -1), "_")
}

func isNonASCIILetter(character rune) bool {
	return character > unicode.MaxASCII && unicode.IsLetter(character)
}
