package train

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

const (
	maxClassCount = 1000
	// maxInferredClassCount is the most distinct integers that count as classes when no task is given.
	maxInferredClassCount = 10
)

// normalizeClasses returns values as a sorted set. Among whole numbers 1.0 becomes 1,
// unless that would merge codes such as 250.0 and 250.00.
func normalizeClasses(values []string) []string {
	exact, trimmed, areCodes := map[string]bool{}, map[string]bool{}, false
	for _, value := range values {
		exact[cells.NormalizeValue(value)] = true
	}
	for value := range exact {
		integer, isWholeNumber := cells.TrimZeroDecimals(value)
		areCodes = areCodes || !isWholeNumber && !lacksDigit(value) || trimmed[integer] && len(integer) > 1
		trimmed[integer] = true
	}
	if areCodes {
		return slices.Sorted(maps.Keys(exact))
	}
	return slices.Sorted(maps.Keys(trimmed))
}

// listClasses returns the sorted classes of the label, or nil for regression.
func (d Definition) listClasses(label distinctValues) ([]string, error) {
	classes := label.listValues()
	if d.Classes != nil {
		classes = normalizeClasses(d.Classes)
	}
	switch {
	case d.Task == taskRegression || d.Task == "" && isQuantity(classes):
		return nil, nil
	case d.Task == "" && len(classes) > maxInferredClassCount && !slices.ContainsFunc(classes, lacksDigit):
		return nil, fmt.Errorf("line %d: label column %q has %s distinct values such as %.40q: write numbers without units, or set task: %s",
			label.findFirstLine(classes[0]), d.Label, formatValueCount(len(classes)), classes[0], taskClassification)
	case len(classes) < 2 || len(classes) > maxClassCount:
		return nil, fmt.Errorf("label column %q has %s distinct values, expected 2 to %d classes", d.Label, formatValueCount(len(classes)), maxClassCount)
	case d.Classes != nil:
		return classes, nil
	}
	hasNumber := slices.ContainsFunc(classes, cells.IsNumber)
	for _, class := range classes {
		if hasNumber && lacksDigit(class) || cells.IsUnknown(class) || isConventionalCode(class) {
			return nil, fmt.Errorf("line %d: the label %.40q may be a class or a missing value: list it under missing_values, or list all values under classes", label.findFirstLine(class), class)
		}
	}
	return classes, label.checkSpellings("classes")
}

func lacksDigit(value string) bool { return !cells.HasDigit(value) }

// checkSpellings rejects classes such as "High" and "high." that may be one class.
// They are not merged, because the genotypes AA and Aa are two.
func (v distinctValues) checkSpellings(listKey string) error {
	spellings := map[string]string{}
	for _, class := range v.listValues() {
		if strings.ContainsFunc(class, unicode.IsControl) {
			return fmt.Errorf("line %d: column %q: %.40q has a control character: remove it, or list all values under %s", v.findFirstLine(class), v.column, class, listKey)
		}
		key := cells.FoldSpelling(class)
		if other, ok := spellings[key]; ok {
			return fmt.Errorf("line %d: column %q: %.40q resembles %.40q on line %d: use one spelling, or list all values under %s",
				v.findFirstLine(class), v.column, class, other, v.findFirstLine(other), listKey)
		}
		spellings[key] = class
	}
	return nil
}

// isQuantity reports whether the distinct values of a label are measurements
// and not class codes. A majority of numbers suffices, so that one malformed
// number is reported with its line and does not turn the others into classes.
func isQuantity(values []string) bool {
	numberCount, integerCount := 0, 0
	for _, value := range values {
		if cells.IsNumber(value) {
			numberCount++
		}
		if _, err := strconv.Atoi(value); err == nil {
			integerCount++
		}
	}
	return 2*numberCount > len(values) && (integerCount < numberCount || integerCount > maxInferredClassCount)
}
