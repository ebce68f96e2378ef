package train

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/vuong-health-commons/fedfence/internal/csvfile"
)

const (
	maxClassCount = 1000
	// maxInferredClassCount is the most distinct integers that count as classes when no task is given.
	maxInferredClassCount = 10
)

// listClasses returns the sorted values of the label, or nil for regression.
func (d Definition) listClasses(file *csvfile.File, hasHeader bool, labelIndex int) ([]string, error) {
	if d.Task == taskRegression {
		return nil, nil
	}
	firstLines := map[string]int{}
	for _, class := range d.Classes {
		firstLines[normalizeClass(norm.NFC.String(class))] = 0
	}
	err := file.ForEachRow(hasHeader, func(row csvfile.Row) error {
		if class := normalizeClass(row.Cells[labelIndex]); d.Classes == nil && !csvfile.IsMissing(class) && firstLines[class] == 0 {
			firstLines[class] = row.Line
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	classes := slices.Sorted(maps.Keys(firstLines))
	switch {
	case d.Task == "" && isQuantity(classes):
		return nil, nil
	case d.Task == "" && len(classes) > maxInferredClassCount && !slices.ContainsFunc(classes, lacksDigit):
		return nil, fmt.Errorf("line %d: label column %q has %d distinct values such as %.40q: write numbers without units or thousands separators, or set task: %s",
			firstLines[classes[0]], d.Label, len(classes), classes[0], taskClassification)
	case len(classes) < 2 || len(classes) > maxClassCount:
		return nil, fmt.Errorf("label column %q has %d distinct values, expected 2 to %d classes", d.Label, len(classes), maxClassCount)
	case d.Classes != nil:
		return classes, nil
	}
	return classes, checkSpellings(classes, firstLines)
}

func lacksDigit(value string) bool { return !strings.ContainsAny(value, "0123456789") }

// checkSpellings rejects classes such as "High" and "high." that may be one class.
// They are not merged, because the genotypes AA and Aa are two.
func checkSpellings(classes []string, firstLines map[string]int) error {
	spellings := map[string]string{}
	for _, class := range classes {
		key := strings.TrimSuffix(strings.ToLower(norm.NFKC.String(class)), ".")
		if other, ok := spellings[key]; ok {
			return fmt.Errorf("line %d: the label %.40q resembles %.40q on line %d: use one spelling, or list all values under classes",
				firstLines[class], class, other, firstLines[other])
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
		if isNumber(value) {
			numberCount++
		}
		if _, err := strconv.Atoi(value); err == nil {
			integerCount++
		}
	}
	return 2*numberCount > len(values) && (integerCount < numberCount || integerCount > maxInferredClassCount)
}
