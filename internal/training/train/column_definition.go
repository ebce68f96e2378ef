package train

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

// ColumnDefinition is what a study file states about a column. An absent key keeps the inferred value, and an empty list removes it.
type ColumnDefinition struct {
	Type             string    `yaml:"type"`
	Unit             string    `yaml:"unit"`
	Values           []string  `yaml:"values"`
	Range            []float64 `yaml:"range"`
	MissingValues    []string  `yaml:"missing_values"`
	DecimalSeparator string    `yaml:"decimal_separator"`
	HasExactName     *bool     `yaml:"exact_name"`
}

// ColumnDefinitions are by column name or pattern. The keys of a name take precedence over those of a pattern.
type ColumnDefinitions map[string]ColumnDefinition

// Validate takes the columns of the terms.
func (d ColumnDefinitions) Validate(names []string) error {
	for _, pattern := range slices.Sorted(maps.Keys(d)) {
		if len((&csvfile.Table{Names: names}).MatchColumns(pattern)) == 0 {
			return fmt.Errorf("%q matches no column of a field or a criterion", pattern)
		}
		if !slices.Contains([]string{"", cells.TypeNumber, cells.TypeCategory, cells.TypeText, cells.TypeDate}, d[pattern].Type) {
			return fmt.Errorf("type of %q is %.40q, expected number, category, text or date", pattern, d[pattern].Type)
		}
		if bounds := d[pattern].Range; len(bounds) != 0 && (len(bounds) != 2 || !(bounds[0] < bounds[1])) {
			return fmt.Errorf("range of %q is %v, expected [minimum, maximum], or [] for none", pattern, bounds)
		}
	}
	return nil
}

// resolveNames returns the merged definitions of each of names.
func (d ColumnDefinitions) resolveNames(names []string) map[string]ColumnDefinition {
	byName, source := map[string]ColumnDefinition{}, &csvfile.Table{Names: names}
	for _, isPattern := range []bool{true, false} {
		for _, key := range slices.Sorted(maps.Keys(d)) {
			if strings.ContainsAny(key, "*?") != isPattern {
				continue
			}
			for _, name := range source.MatchColumns(key) {
				byName[name] = d[key].addDefaults(byName[name])
			}
		}
	}
	return byName
}

// addDefaults fills the absent keys of d.
func (d ColumnDefinition) addDefaults(defaults ColumnDefinition) ColumnDefinition {
	return ColumnDefinition{
		cmp.Or(d.Type, defaults.Type), cmp.Or(d.Unit, defaults.Unit), selectList(d.Values, defaults.Values), selectList(d.Range, defaults.Range),
		selectList(d.MissingValues, defaults.MissingValues), cmp.Or(d.DecimalSeparator, defaults.DecimalSeparator), cmp.Or(d.HasExactName, defaults.HasExactName),
	}
}

func selectList[T any](preferred, fallback []T) []T {
	if preferred != nil {
		return preferred
	}
	return fallback
}

// getType returns the stated type, or that which the other keys imply, or "".
func (d ColumnDefinition) getType() string {
	switch {
	case d.Type == "" && len(d.Values) > 0:
		return cells.TypeCategory
	case d.Type == "" && len(d.Range) > 0:
		return cells.TypeNumber
	}
	return d.Type
}

func (d ColumnDefinition) overrideDeclaration(column cells.Column) cells.Column {
	if columnType := cmp.Or(d.getType(), column.Type); columnType != column.Type {
		column.Type, column.Values, column.Min, column.Max = columnType, nil, 0, 0
	}
	column.Unit, column.DecimalSeparator = cmp.Or(cells.CleanText(d.Unit), column.Unit), cmp.Or(d.DecimalSeparator, column.DecimalSeparator)
	column.HasExactName = *cmp.Or(d.HasExactName, &column.HasExactName)
	if d.Values != nil {
		column.Values = normalizeClasses(d.Values)
	}
	if d.MissingValues != nil {
		column.MissingCodes = normalizeClasses(d.MissingValues)
	}
	if bounds := append(slices.Clip(d.Range), 0, 0); d.Range != nil {
		column.Min, column.Max = bounds[0], bounds[1]
	}
	return column
}
