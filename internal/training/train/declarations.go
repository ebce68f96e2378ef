package train

import (
	"fmt"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// expectedDeviationCount is the number of standard deviations from the mean within which values are expected.
	expectedDeviationCount = 6
	// plausibleFactor is the least ratio of the plausible magnitudes to the expected ones.
	plausibleFactor = 5
)

// WithDeclarations returns a copy of s that reads cells as the signed terms declare. Terms of format 1 have no declarations.
func (s *Spec) WithDeclarations(declarations []cells.Column) *Spec {
	declared := *s
	declared.declarations = slices.Clone(declarations)
	cells.SortColumns(declared.declarations)
	return &declared
}

func (s *Spec) getDeclaration(column Column) cells.Column {
	if declaration, found := cells.FindColumn(s.declarations, column.Name); found {
		return declaration
	}
	return s.implyDeclaration(column)
}

func (s *Spec) isThreshold(name string) bool { return s.LabelThreshold != nil && name == s.Label.Name }

func (s *Spec) hasNumericThreshold() bool {
	_, hasRange := s.Ranges[s.Label.Name]
	return hasRange || s.LabelThreshold.IsOrdering()
}

// implyDeclaration returns what the model alone says about one of its columns.
func (s *Spec) implyDeclaration(column Column) cells.Column {
	declaration := cells.Column{Name: column.Name, Type: cells.TypeNumber}
	if s.isThreshold(column.Name) {
		declaration = cells.ImplyColumn(column.Name, s.LabelThreshold.Value, s.hasNumericThreshold())
		column.Mean, column.Scale = s.LabelMagnitude, s.LabelMagnitude
	} else if categories := s.listCategories(column.Name); len(categories) > 0 {
		declaration.Type, declaration.Values = cells.TypeCategory, categories
	}
	mean, radius := float64(column.Mean), expectedDeviationCount*float64(column.Scale)
	switch expected, hasRange := s.Ranges[column.Name]; {
	case declaration.Type != cells.TypeNumber:
	case hasRange:
		expectNumbers(&declaration, expected)
	case mean > 0:
		expectNumbers(&declaration, query.Range{Max: mean + radius})
	case radius > 0:
		expectNumbers(&declaration, query.Range{Min: mean - radius, Max: mean + radius})
	}
	if codes, isListed := s.MissingValues[column.Name]; isListed {
		declaration.MissingCodes = codes
	}
	declaration.DecimalSeparator, declaration.HasExactName = s.DecimalSeparator, slices.Contains(s.ExactColumns, column.Name)
	return declaration
}

// expectNumbers sets the conventional missing codes, and a range that is too wide to cut off a distribution's tail, and too coarse to disclose a row.
func expectNumbers(declaration *cells.Column, expected query.Range) {
	declaration.MissingCodes = cells.ListConventionalCodes(expected.Min, expected.Max)
	declaration.Min, declaration.Max = 0, 0
	if magnitude := max(expected.Max, -expected.Min); magnitude > 0 {
		declaration.Max = plausibleFactor * math.Pow10(max(1, int(math.Ceil(math.Log10(magnitude)))))
		if expected.Min <= 0 {
			declaration.Min = -declaration.Max
		}
	}
}

// declareCriteria adds what the model knows about their columns to the criteria of terms of format 1.
func (s *Spec) declareCriteria(criteria []protocol.Criterion) []protocol.Criterion {
	declared, columns := slices.Clone(criteria), s.listTableColumns()
	for i, criterion := range criteria {
		if criterion.Declaration != nil {
			continue
		}
		declaration, codes := criterion.GetDeclaration(), s.CommonMissingValues
		if index := slices.Index(listNames(columns), criterion.Column); index >= 0 {
			codes = s.MissingValues[criterion.Column]
			if known := s.implyDeclaration(columns[index]); known.Type == cells.TypeNumber && declaration.Type == cells.TypeNumber ||
				known.Type == cells.TypeCategory && !criterion.IsNumeric && !s.isThreshold(known.Name) {
				declaration = known
			}
		}
		declaration.MissingCodes, declaration.DecimalSeparator = slices.Concat(declaration.MissingCodes, codes), s.DecimalSeparator
		declared[i].Value, declared[i].Declaration = criterion.GetComparedValue(), &declaration
	}
	return declared
}

// checkDeclaration refuses a declaration, of one of the model's columns, whose valid cells the model cannot represent.
func (s *Spec) checkDeclaration(declaration cells.Column) error {
	categories := s.listCategories(declaration.Name)
	switch isUnknown := func(value string) bool { return cells.FindValue(categories, value) < 0 }; {
	case s.isThreshold(declaration.Name):
	case len(categories) == 0 && declaration.Type != cells.TypeNumber:
		return fmt.Errorf("column %q has the type %s, but the model reads a number", declaration.Name, declaration.Type)
	case len(categories) > 0 && (declaration.Type != cells.TypeCategory || slices.ContainsFunc(declaration.Values, isUnknown)):
		return fmt.Errorf("column %q is declared as %.200s, but the model reads the categories %.40q", declaration.Name, protocol.FormatDeclaration(declaration), categories)
	}
	return nil
}
