package train

import (
	"fmt"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"gonum.org/v1/gonum/stat"

	"github.com/vuong-health-commons/fedfence/internal/csvfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var fieldNamePattern = regexp.MustCompile(`[a-z][a-z0-9]*|[0-9]+`)

// describeSample sets the columns and the classes of spec from a sample file.
func (d Definition) describeSample(spec *Spec, file *csvfile.File) error {
	label := csvfile.NormalizeName(d.Label)
	layout, err := findLayout(file, label, normalizeNames(d.Columns))
	if err != nil {
		return err
	}
	labelIndex, err := layout.findColumn(label)
	if err != nil {
		return err
	}
	fieldByColumn, err := d.mapColumns(layout.names)
	if err != nil {
		return err
	}
	if fieldByColumn[label] == "" {
		return fmt.Errorf("fields does not list the label column %q, which is patient data too", label)
	}
	spec.Label = Column{Name: label, Field: fieldByColumn[label], Scale: 1}
	// Sorting makes the model independent of the order of the sample's columns.
	for _, name := range slices.Sorted(maps.Keys(fieldByColumn)) {
		if name != label {
			spec.Features = append(spec.Features, Column{Name: name, Field: fieldByColumn[name]})
		}
	}
	spec.ColumnOrder = make([]string, len(layout.names))
	for i, name := range layout.names {
		if fieldByColumn[name] != "" {
			spec.ColumnOrder[i] = name
		}
	}
	if spec.Classes, err = d.listClasses(file, layout.hasHeader, labelIndex); err != nil {
		return err
	}
	table, err := spec.loadTable(file)
	if err != nil && d.Fields == nil {
		return fmt.Errorf("%w (without fields, every column is a numeric feature)", err)
	} else if err != nil {
		return err
	}
	return spec.fitStatistics(table)
}

// mapColumns returns the data field of each column that the model reads.
func (d Definition) mapColumns(names []string) (map[string]string, error) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" })
	if d.Fields == nil {
		return deriveFields(names)
	}
	fieldByColumn := map[string]string{}
	for _, field := range slices.Sorted(maps.Keys(d.Fields)) {
		if len(d.Fields[field]) == 0 {
			return nil, fmt.Errorf("field %q lists no column", field)
		}
		for _, pattern := range normalizeNames(d.Fields[field]) {
			matches := matchColumns(pattern, names)
			if len(matches) == 0 {
				return nil, fmt.Errorf("field %q lists %q, which matches none of the columns %.40q", field, pattern, names)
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

// matchColumns prefers an exact match, because a name such as "mass [kg]" is also a pattern.
func matchColumns(pattern string, names []string) []string {
	if slices.Contains(names, pattern) {
		return []string{pattern}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		// To path.Match, a slash is a separator that no wildcard matches.
		isMatch, err := path.Match(strings.ReplaceAll(pattern, "/", " "), strings.ReplaceAll(name, "/", " "))
		return err != nil || !isMatch
	})
}

// deriveFields names a field after each column.
func deriveFields(names []string) (map[string]string, error) {
	if len(names) > protocol.MaxFieldCount {
		return nil, fmt.Errorf("file has %d columns, and a study has at most %d data fields: group the columns under fields", len(names), protocol.MaxFieldCount)
	}
	fieldByColumn := map[string]string{}
	for _, name := range names {
		field := strings.Join(fieldNamePattern.FindAllString(name, -1), "_")
		// Patients read field names, so one that has lost letters is no substitute.
		if field == "" || field[0] <= '9' || strings.ContainsFunc(name, isNonASCIILetter) {
			return nil, fmt.Errorf("column %q is not usable as a field name, which is ASCII and begins with a letter: list the columns under fields", name)
		}
		fieldByColumn[name] = field
	}
	return fieldByColumn, nil
}

func isNonASCIILetter(character rune) bool {
	return character > unicode.MaxASCII && unicode.IsLetter(character)
}

// fitStatistics sets the mean and the scale of the features, and of a numeric label.
func (s *Spec) fitStatistics(table *Table) error {
	for i := range s.Features {
		if err := s.Features[i].fitStandardization(table.values[i]); err != nil {
			return err
		}
	}
	if len(s.Classes) > 0 {
		return nil
	}
	return s.Label.fitStandardization(table.values[len(s.Features)])
}

func (c *Column) fitStandardization(values []float32) error {
	var present []float64
	for _, value := range values {
		if !isNaN(value) {
			present = append(present, float64(value))
		}
	}
	if len(present) == 0 {
		return fmt.Errorf("column %q has no values: remove it, or leave it out of fields", c.Name)
	}
	mean, variance := stat.PopMeanVariance(present, nil)
	c.Mean, c.Scale = float32(mean), float32(math.Sqrt(variance))
	if !(c.Scale > 0) {
		c.Scale = 1
	}
	return nil
}
