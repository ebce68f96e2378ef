package train

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

// maxInferredCategoryCount is the most distinct words of a feature that count as categories and not as free text.
const maxInferredCategoryCount = 20

var booleanCategories = []string{"false", "true"}

// distinctValues are the values of one column of the sample, without missing values.
type distinctValues struct {
	column       string
	missingCodes []string
	// firstLines has the line of each value's first occurrence, for at most maxClassCount + 1 values.
	firstLines map[string]int
	// recurring has those of firstLines that occur again.
	recurring map[string]bool
	cellCount int
	// rowCount includes the rows with a missing value.
	rowCount int
	// integers and numbers describe all cells, also those after the last of firstLines.
	integers integerSummary
	numbers  numberSummary
}

func (v distinctValues) listValues() []string {
	return normalizeClasses(slices.Collect(maps.Keys(v.firstLines)))
}

// findFirstLine takes one of listValues.
func (v distinctValues) findFirstLine(value string) int {
	first := math.MaxInt
	for cell, line := range v.firstLines {
		if cells.HasValue(cell, value) {
			first = min(first, line)
		}
	}
	return first
}

func formatValueCount(count int) string {
	if count > maxClassCount {
		return "more than " + strconv.Itoa(maxClassCount)
	}
	return strconv.Itoa(count)
}

// collectValues fills columns, which have their names and missing codes.
func collectValues(source *csvfile.Table, columns []*distinctValues) error {
	names := make([]string, len(columns))
	for i, values := range columns {
		names[i], values.firstLines, values.recurring = values.column, map[string]int{}, map[string]bool{}
	}
	cellIndexes, err := source.FindColumns(names)
	if err != nil {
		return err
	}
	return source.ForEachRow(func(row csvfile.Row) error {
		for i, values := range columns {
			cell, _ := row.ReadCell(cellIndexes[i]) // Loading the sample reports an unreadable cell of the model.
			values.addCell(cell, row.Line)
		}
		return nil
	})
}

func (v *distinctValues) addCell(cell string, line int) {
	v.rowCount++
	// The column may turn out to have categories, so its codes are exact here.
	if cells.IsMissing(cell) || cells.FindValue(v.missingCodes, cell) >= 0 {
		return
	}
	v.integers.addCell(cell)
	v.numbers.addCell(cell)
	if len(v.firstLines) > maxClassCount {
		return
	}
	v.cellCount++
	if value := cells.NormalizeValue(cell); v.firstLines[value] == 0 {
		v.firstLines[value] = line
	} else {
		v.recurring[value] = true
	}
}

// hasFewWords reports whether the column has a few distinct words. If they all recur, another one is unlikely.
func (v distinctValues) hasFewWords(mustRecur bool) bool {
	values := slices.DeleteFunc(v.listValues(), cells.IsUnknown)
	return len(values) > 1 && len(values) <= maxInferredCategoryCount && v.checkSpellings("") == nil &&
		!slices.ContainsFunc(values, func(value string) bool { return cells.HasDigit(value) || mustRecur && !v.recurring[value] })
}

// findUncomparedValue returns a value, or "", that is not missing and yet neither equals constant nor differs from it.
func (v distinctValues) findUncomparedValue(declaration cells.Column, constant string) string {
	reader := declaration.NewReader("")
	for _, cell := range v.listValues() {
		value, _ := reader.ReadCell(cell) // CompareCell has the same error.
		if result, err := reader.CompareCell(cell, "=", constant); result == cells.Unknown && value.State != cells.Missing && err == nil {
			return cell
		}
	}
	return ""
}

// contradictsValue reports whether the column would spell value differently. A sample may lack a rare value.
func (v distinctValues) contradictsValue(value string) bool {
	others := slices.DeleteFunc(v.listValues(), cells.IsUnknown)
	reader, answers, hasSimilarValue := cells.Column{Type: cells.TypeText}.NewReader(""), cells.ImplyColumn("", value, false).Values, false
	for _, other := range others {
		result, err := reader.CompareCell(other, "=", value)
		if result == cells.True || err != nil {
			return false
		}
		hasSimilarValue = hasSimilarValue || result == cells.Unknown
	}
	return hasSimilarValue || len(others) == 2 && (slices.Contains(cells.ImplyColumn("", others[0], false).Values, others[1]) ||
		answers != nil && !slices.Contains(answers, others[0]) && !slices.Contains(answers, others[1]))
}

func (d Definition) resolveStatedColumns(spec *Spec) map[string]ColumnDefinition {
	return d.StatedColumns.resolveNames(listNames(spec.listTableColumns()))
}

// listMissingCodes returns the codes that the study file lists for the model's columns, under either key.
func (d Definition) listMissingCodes(spec *Spec) map[string][]string {
	codes := maps.Clone(spec.MissingValues)
	for name, definition := range d.resolveStatedColumns(spec) {
		if stated := definition.MissingValues; stated != nil {
			codes[name] = stated
		}
	}
	return codes
}

// describeValues sets the missing values, the classes and the categories of spec, and replaces
// each categorical feature with its indicators. It returns the sample's decimal separator, or "".
func (d Definition) describeValues(spec *Spec, source *csvfile.Table) (decimalSeparator string, err error) {
	if err := d.resolveDeclarations(spec, source); err != nil {
		return "", err
	}
	var columns []*distinctValues
	codes := d.listMissingCodes(spec)
	for _, name := range listNames(spec.listColumns()) {
		columns = append(columns, &distinctValues{column: name, missingCodes: codes[name]})
	}
	if err := collectValues(source, columns); err != nil {
		return "", err
	}
	d.Classes = selectList(d.Classes, d.resolveStatedColumns(spec)[spec.Label.Name].Values)
	if spec.Classes, err = d.listClasses(*columns[len(spec.Features)]); err != nil {
		return "", err
	}
	checksSingleRows := d.HidesSampleRows && d.AmendedSpec == nil
	if checksSingleRows && d.Classes == nil {
		if err := columns[len(spec.Features)].checkRecurrence(spec.Classes, "classes"); err != nil {
			return "", err
		}
	}
	for i, feature := range spec.Features {
		if spec.Categories[feature.Name] != nil {
			continue
		}
		categories, err := columns[i].inferCategories()
		if err == nil && d.Fields == nil {
			err = columns[i].checkNotIdentifier()
		}
		if err == nil && checksSingleRows {
			err = columns[i].checkRecurrence(categories, "categories")
		}
		if err != nil {
			return "", d.explainDefaultFields(err)
		}
		if categories != nil {
			spec.Categories[feature.Name] = categories
		}
	}
	spec.expandCategories()
	numeric := slices.DeleteFunc(columns, func(v *distinctValues) bool {
		return spec.implyDeclaration(Column{Name: v.column}).Type != cells.TypeNumber
	})
	return cmp.Or(d.DecimalSeparator, findSampleSeparator(numeric)), nil
}

// resolveDeclarations sets the missing values, the categories and the ranges that the study file lists.
func (d Definition) resolveDeclarations(spec *Spec, source *csvfile.Table) (err error) {
	if spec.MissingValues, err = resolveValues("missing_values", d.MissingValues, source, spec.listColumns()); err != nil {
		return err
	}
	spec.CommonMissingValues = normalizeClasses(d.MissingValues["*"])
	if spec.Categories, err = resolveValues("categories", d.Categories, source, spec.Features); err != nil {
		return err
	}
	for name, definition := range d.resolveStatedColumns(spec) {
		if values := definition.Values; values != nil && name != spec.Label.Name && spec.Categories[name] == nil {
			spec.Categories[name] = normalizeClasses(values)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(spec.Categories)) {
		if count := len(spec.Categories[name]); count < 2 || count > maxClassCount {
			return fmt.Errorf("categories lists %d distinct values for column %q, expected 2 to %d", count, name, maxClassCount)
		}
	}
	spec.Ranges, err = d.resolveRanges(spec, source)
	return err
}

// resolveValues replaces the patterns under a key of the study file with those of columns that they match.
func resolveValues(key string, valuesByPattern map[string][]string, source *csvfile.Table, columns []Column) (map[string][]string, error) {
	valuesByColumn := map[string][]string{}
	return valuesByColumn, forEachMatch(key, valuesByPattern, source, columns, func(name string, values []string) error {
		valuesByColumn[name] = normalizeClasses(slices.Concat(valuesByColumn[name], values))
		return nil
	})
}

// forEachMatch calls handle with each of columns that a pattern under a key of the study file matches, and the pattern's value.
func forEachMatch[V any](key string, valueByPattern map[string]V, source *csvfile.Table, columns []Column, handle func(string, V) error) error {
	isColumn := map[string]bool{}
	for _, column := range columns {
		isColumn[column.Name] = true
	}
	for _, pattern := range slices.Sorted(maps.Keys(valueByPattern)) {
		names := slices.DeleteFunc(source.MatchColumns(pattern), func(name string) bool { return !isColumn[name] })
		if len(names) == 0 {
			return fmt.Errorf("%s lists %q, which matches none of the model's columns to which it applies", key, pattern)
		}
		for _, name := range names {
			if err := handle(name, valueByPattern[pattern]); err != nil {
				return fmt.Errorf("%s: column %q: %w", key, name, err)
			}
		}
	}
	return nil
}

// inferCategories returns the categories of a column of words, or nil for a column
// with a number, whose other text is then reported with its line.
func (v distinctValues) inferCategories() ([]string, error) {
	values := v.listValues()
	hasDigit := slices.ContainsFunc(values, func(value string) bool { return !lacksDigit(value) })
	switch {
	case len(values) == 0 || slices.ContainsFunc(values, cells.IsNumber):
		return nil, nil
	case len(values) == 1 && slices.Contains(booleanCategories, values[0]):
		return booleanCategories, nil
	// Every device receives the categories, so identifiers, dates and free text must not become any.
	case hasDigit || len(values) == 1 || len(values) > maxInferredCategoryCount || len(values) > 2 && len(values) == v.cellCount:
		first := slices.MinFunc(values, func(a, b string) int { return v.firstLines[a] - v.firstLines[b] })
		return nil, fmt.Errorf("line %d: column %q: %.40q is not a number: write digits without a unit, list the column's values under categories, or leave it out of fields",
			v.firstLines[first], v.column, first)
	}
	return values, v.checkSpellings("categories")
}

// expandCategories replaces each categorical feature with its indicators.
func (s *Spec) expandCategories() {
	var features []Column
	for _, feature := range s.Features {
		features = append(features, expandFeature(feature, len(s.Categories[feature.Name]))...)
	}
	s.Features = features
}

// expandFeature returns the inputs for one column: the number itself, one
// indicator for two categories, or else one indicator for each category.
func expandFeature(feature Column, categoryCount int) []Column {
	if categoryCount <= 2 {
		feature.CategoryNumber = categoryCount
		return []Column{feature}
	}
	indicators := slices.Repeat([]Column{feature}, categoryCount)
	for i := range indicators {
		indicators[i].CategoryNumber = i + 1
	}
	return indicators
}
