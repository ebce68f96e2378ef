package train

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// minSignSampleSize is the number of positive values from which a column is taken to have no negative ones.
const minSignSampleSize = 20

// columnEvidence is all that a study file says about one column of the terms.
type columnEvidence struct {
	declaration cells.Column
	// comparisons are the criteria on the column, and the label's threshold.
	comparisons []protocol.Criterion
	stated      ColumnDefinition
	// listedCodes are those under the model's missing_values, if listsCodes.
	listedCodes []string
	listsCodes  bool
	// expected is the model's range, or zero.
	expected query.Range
	// hasModelType means that the model reads the column as a number or as categories.
	hasModelType bool
	sample       distinctValues
}

// InferColumns returns a declaration for each column of terms, from StatedColumns, the sample, the model and the criteria.
// spec is nil unless the model is built in. The columns among kept are not inferred again.
func (d Definition) InferColumns(directory string, spec *Spec, terms *protocol.Terms, kept []cells.Column) ([]cells.Column, error) {
	names, spec := terms.ListColumnNames(), cmp.Or(spec, new(Spec))
	if err := d.StatedColumns.Validate(names); err != nil {
		return nil, err
	}
	evidence, sampleSeparator := d.collectEvidence(spec, names, terms.Criteria), ""
	if d.Label = spec.Label.Name; d.SampleData != "" {
		if err := d.readSample(directory, func(file *csvfile.File) (err error) {
			sampleSeparator, err = d.addSampleEvidence(file, evidence)
			return err
		}); err != nil {
			return nil, err
		}
	}
	declarations := make([]cells.Column, len(names))
	for i, column := range evidence {
		var err error
		if signed, isKept := cells.FindColumn(kept, names[i]); isKept {
			declarations[i] = column.stated.overrideDeclaration(signed)
		} else {
			declarations[i], err = column.inferDeclaration(sampleSeparator)
		}
		if column.hasModelType {
			err = cmp.Or(err, spec.checkDeclaration(declarations[i]))
		}
		if spec.isThreshold(names[i]) && declarations[i].Type != cells.TypeNumber {
			err = cmp.Or(err, column.checkLabels(declarations[i], *spec.LabelThreshold))
		}
		for _, comparison := range column.comparisons {
			err = cmp.Or(err, checkComparison(comparison, declarations[i]))
		}
		if err != nil {
			return nil, err
		}
	}
	return declarations, nil
}

func (d Definition) collectEvidence(spec *Spec, names []string, criteria []protocol.Criterion) []columnEvidence {
	modelColumns, stated := map[string]Column{}, d.StatedColumns.resolveNames(names)
	for _, column := range spec.listTableColumns() {
		modelColumns[column.Name] = column
	}
	if threshold := spec.LabelThreshold; threshold != nil {
		criteria = append(slices.Clip(criteria), protocol.Criterion{Column: spec.Label.Name, Operator: threshold.Operator, Value: threshold.Value})
	}
	evidence := make([]columnEvidence, len(names))
	for i, name := range names {
		e := columnEvidence{
			declaration: cells.Column{Name: name, Type: cells.TypeText}, stated: stated[name], expected: spec.Ranges[name],
			comparisons: slices.DeleteFunc(slices.Clone(criteria), func(c protocol.Criterion) bool { return c.Column != name }),
			listedCodes: spec.CommonMissingValues, listsCodes: d.MissingValues["*"] != nil || len(spec.CommonMissingValues) > 0,
		}
		column, isRead := modelColumns[name]
		if isRead {
			e.listedCodes, e.listsCodes = spec.MissingValues[name]
		}
		if e.hasModelType = isRead && (!spec.isThreshold(name) || spec.hasNumericThreshold()); e.hasModelType {
			e.declaration = spec.implyDeclaration(column)
		} else if e.isDate() {
			e.declaration.Type = cells.TypeDate
		} else if len(e.comparisons) > 0 {
			isNumeric := e.stated.getType() == cells.TypeNumber || slices.ContainsFunc(e.comparisons, protocol.Criterion.IsOrdering)
			e.declaration = cells.ImplyColumn(name, e.comparisons[0].Value, isNumeric)
		}
		e.declaration.DecimalSeparator, e.declaration.HasExactName = spec.DecimalSeparator, slices.Contains(spec.ExactColumns, name)
		evidence[i] = e
	}
	return evidence
}

func (e *columnEvidence) isDate() bool {
	return e.stated.getType() == cells.TypeDate ||
		e.stated.getType() == "" && slices.ContainsFunc(e.comparisons, func(c protocol.Criterion) bool { return c.GetDeclaration().Type == cells.TypeDate })
}

// addSampleEvidence returns the sample's decimal separator, or "".
func (d Definition) addSampleEvidence(file *csvfile.File, evidence []columnEvidence) (string, error) {
	source, err := d.findSampleTable(file)
	if err != nil {
		return "", err
	}
	var all, numeric []*distinctValues
	for i := range evidence {
		e := &evidence[i]
		// A sample may lack a column that the model does not read.
		if name := e.declaration.Name; e.hasModelType || len(source.MatchColumns(name)) == 1 {
			e.sample = distinctValues{column: name, missingCodes: selectList(e.stated.MissingValues, e.listedCodes)}
			if all = append(all, &e.sample); e.declaration.Type == cells.TypeNumber {
				numeric = append(numeric, &e.sample)
			}
		}
	}
	err = collectValues(source, all)
	return cmp.Or(d.DecimalSeparator, findSampleSeparator(numeric)), err
}

func (e *columnEvidence) inferDeclaration(sampleSeparator string) (_ cells.Column, err error) {
	if e.declaration.Type == cells.TypeNumber {
		e.inferNumbers(cmp.Or(e.stated.DecimalSeparator, sampleSeparator))
	} else if !e.hasModelType && !e.isDate() && e.stated.getType() == "" && len(e.comparisons) > 0 {
		err = e.inferValues()
	}
	if e.listsCodes {
		e.declaration.MissingCodes = e.listedCodes
	}
	declaration := e.stated.overrideDeclaration(e.declaration)
	if !e.listsCodes && e.stated.MissingValues == nil {
		declaration.MissingCodes = slices.DeleteFunc(declaration.MissingCodes, func(code string) bool {
			number, _ := protocol.ParseCellNumber(code)
			return declaration.Type == cells.TypeCategory || !declaration.IsPlausible(number)
		})
	}
	return declaration, err
}

// inferNumbers expects the model's range, the sample's values and the compared constants. Constants alone imply no plausible range.
func (e *columnEvidence) inferNumbers(sampleSeparator string) {
	expected := e.sample.numbers.listExtremes(sampleSeparator, e.listsCodes || e.stated.MissingValues != nil)
	if len(expected) > 0 && (expected[0] < 0 || e.sample.cellCount < minSignSampleSize) {
		expected = append(expected, 0, min(0, 2*expected[0]))
	}
	if e.expected != (query.Range{}) {
		expected = append(expected, e.expected.Min, e.expected.Max)
	}
	hasScale := slices.ContainsFunc(expected, func(number float64) bool { return number != 0 })
	if len(expected) == 0 && e.declaration.HasRange() {
		return // A preset, or the model of an amendment that names no sample.
	}
	for _, comparison := range e.comparisons {
		if constant, isNumber := protocol.ParseCellNumber(comparison.Value); isNumber && (comparison.IsOrdering() && constant != 0 || !hasScale && comparison.Operator != "!=") {
			expected = append(expected, constant, min(constant, 2*constant))
		}
	}
	if len(expected) > 0 {
		expectNumbers(&e.declaration, query.Range{Min: slices.Min(expected), Max: slices.Max(expected)})
	}
	if !hasScale {
		e.declaration.Min, e.declaration.Max = 0, 0
	}
	if e.sample.numbers.hasAmbiguousCell && e.declaration.IsPlausible(1000) {
		e.declaration.DecimalSeparator = sampleSeparator
	}
}

// inferValues lists the values of a column that is only compared, if the sample seems to have them all.
func (e *columnEvidence) inferValues() error {
	values := slices.DeleteFunc(e.sample.listValues(), cells.IsUnknown)
	var constants []string
	for _, comparison := range e.comparisons {
		if cells.IsUnknown(comparison.Value) && comparison.Operator == "!=" {
			continue
		}
		constants = append(constants, comparison.Value)
		if cells.IsUnknown(comparison.Value) {
			// Only a listed value such as UNK is not missing.
			e.declaration.Type = cells.TypeCategory
		} else if e.sample.contradictsValue(comparison.Value) {
			return newAbsentValueError(comparison, values)
		}
	}
	switch isUnlisted := func(value string) bool { return cells.FindValue(e.declaration.Values, value) < 0 }; {
	case e.sample.hasFewWords(e.sample.findUncomparedValue(e.declaration, e.comparisons[0].Value) == ""):
		e.declaration.Type, e.declaration.Values = cells.TypeCategory, normalizeClasses(slices.Concat(values, constants))
	case len(e.declaration.Values) > 0 && slices.ContainsFunc(slices.Concat(values, constants), isUnlisted):
		e.declaration.Type, e.declaration.Values = cells.TypeText, nil
	case e.declaration.Type == cells.TypeCategory:
		e.declaration.Values = normalizeClasses(slices.Concat(e.declaration.Values, constants))
	}
	return nil
}

func newAbsentValueError(comparison protocol.Criterion, values []string) error {
	return fmt.Errorf("%q names none of the sample's values, such as %.40q: correct it, or state the column's type or values under terms.columns",
		comparison, values[:min(len(values), maxInferredCategoryCount)])
}

// checkLabels refuses a value of the sample that would leave its row without a label, and a constant that the sample lacks.
func (e *columnEvidence) checkLabels(declaration cells.Column, threshold protocol.Criterion) error {
	if value := e.sample.findUncomparedValue(declaration, threshold.Value); value != "" {
		return fmt.Errorf("line %d of the sample: %.40q may or may not meet the label %q: use one spelling, list it under missing_values, or list the column's values under terms.columns",
			e.sample.findFirstLine(value), value, threshold)
	}
	values, reader := slices.DeleteFunc(e.sample.listValues(), cells.IsUnknown), declaration.NewReader("")
	if len(values) > 1 && e.stated.Values == nil && !slices.ContainsFunc(values, func(cell string) bool {
		result, err := reader.CompareCell(cell, "=", threshold.Value)
		return result == cells.True || err != nil
	}) {
		return newAbsentValueError(threshold, values)
	}
	return nil
}

// checkComparison refuses a constant that does not denote one valid value. The mistake would otherwise show only after patients have signed.
func checkComparison(comparison protocol.Criterion, declaration cells.Column) error {
	if comparison.IsOrdering() {
		if declaration.Type != cells.TypeNumber && declaration.Type != cells.TypeDate && !slices.ContainsFunc(declaration.Values, cells.IsNumber) {
			return fmt.Errorf("%q orders a column without numbers: %.200s", comparison, protocol.FormatDeclaration(declaration))
		}
		return nil
	}
	value, _ := declaration.NewReader(cells.DecimalPoint).ReadCell(comparison.Value) // A malformed number has no state.
	isListed := declaration.Type != cells.TypeCategory || cells.NormalizeValue(value.Text) == cells.NormalizeValue(comparison.Value)
	if value.State == cells.Valid && isListed || comparison.Operator == "!=" && (value.State == cells.Missing || value.State == cells.Implausible) {
		return nil
	}
	return fmt.Errorf("%q names no valid value of the column, which is declared as %.200s: correct it, or the column under terms.columns", comparison, protocol.FormatDeclaration(declaration))
}
