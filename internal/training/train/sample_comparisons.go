package train

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// CheckSampleValue refuses an equality, of a criterion or of the label, whose value the sample contradicts.
// spec is the result of BuildSpec for directory.
func (d Definition) CheckSampleValue(directory string, spec *Spec, comparison protocol.Criterion) error {
	value := comparison.Value
	if d.SampleData == "" || comparison.IsOrdering() || cells.IsUnknown(value) || comparison == protocol.NewCodeCriterion(comparison.Column) {
		return nil
	}
	isLabel := spec.LabelThreshold != nil && csvfile.FoldName(comparison.Column) == csvfile.FoldName(spec.Label.Name)
	// CheckCriterion covers the other columns of the model, whose declared categories the sample may lack.
	if !isLabel && slices.Contains(listNames(spec.listColumns()), comparison.Column) {
		return nil
	}
	d.Label = spec.Label.Name
	return d.readSample(directory, func(file *csvfile.File) error {
		source, err := d.findSampleTable(file)
		if err != nil {
			return err
		}
		indexes, _ := source.FindColumns([]string{comparison.Column})
		if indexes == nil {
			return nil
		}
		var others []string
		hasValue := false
		equality := protocol.Criterion{Operator: "=", Value: value, IsNumeric: cells.IsNumber(value)}
		err = source.ForEachRow(func(row csvfile.Row) error {
			cell, _ := row.ReadCell(indexes[0]) // An unreadable cell counts as missing.
			hasValue = hasValue || equality.MatchesCell(cell) || equality.MatchesLocalCell(cell, cells.DecimalComma)
			if !cells.IsUnknown(cell) && len(others) < maxInferredCategoryCount && !slices.Contains(others, cell) {
				others = append(others, cell)
			}
			return nil
		})
		if err == nil && !hasValue && (isLabel && len(others) > 1 || contradictsValue(others, value)) {
			return fmt.Errorf("%q names none of the sample's values, such as %.40q: correct it, or add a row with that value", comparison, others)
		}
		return err
	})
}

// contradictsValue reports whether a column with the values others would spell value differently. A sample may lack a rare value.
func contradictsValue(others []string, value string) bool {
	isAnswer := func(text string) bool { return oppositeAnswers[strings.ToLower(text)] != "" }
	isOpposite := func(answer, other string) bool {
		return oppositeAnswers[strings.ToLower(answer)] == strings.ToLower(other)
	}
	return slices.ContainsFunc(others, func(other string) bool { return foldSpelling(other) == foldSpelling(value) }) ||
		len(others) > 0 && !slices.ContainsFunc(others, func(other string) bool { return lacksDigit(other) == lacksDigit(value) }) ||
		len(others) == 2 && (isOpposite(others[0], others[1]) || isOpposite(others[1], others[0]) || isAnswer(value) && !slices.ContainsFunc(others, isAnswer))
}
