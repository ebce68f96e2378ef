package train

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
)

const (
	maxClassCount = 1000
	// maxInferredClassCount is the most distinct integers that count as classes when no task is given.
	maxInferredClassCount = 10
)

var (
	wholeNumberPattern = regexp.MustCompile(`^(-?[0-9]+)[.,]0+$`)
	markupPattern      = regexp.MustCompile(`</?[a-z]+>|&[a-z]+;`)
	// missingWordPattern matches text that some data sets use for a missing value, and others for a class.
	missingWordPattern = regexp.MustCompile(`(?i)^(unk|unknown|missing|\.|-{2,}|[–—])$`)
)

// normalizeClass makes 1.0 and 1 the same class, and TRUE and true. Codes such as 007 or 250.10 stay text.
func normalizeClass(cell string) string {
	if match := wholeNumberPattern.FindStringSubmatch(cell); match != nil {
		return match[1]
	}
	if strings.EqualFold(cell, "true") || strings.EqualFold(cell, "false") {
		return strings.ToLower(cell)
	}
	return cell
}

// normalizeClasses returns the values of a study file as a sorted set, in the form of normalizeClass.
func normalizeClasses(values []string) []string {
	classes := make([]string, len(values))
	for i, value := range values {
		classes[i] = normalizeClass(csvfile.CleanText(value))
	}
	slices.Sort(classes)
	return slices.Compact(classes)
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
			label.firstLines[classes[0]], d.Label, formatValueCount(len(classes)), classes[0], taskClassification)
	case len(classes) < 2 || len(classes) > maxClassCount:
		return nil, fmt.Errorf("label column %q has %s distinct values, expected 2 to %d classes", d.Label, formatValueCount(len(classes)), maxClassCount)
	case d.Classes != nil:
		return classes, nil
	}
	hasNumber := slices.ContainsFunc(classes, csvfile.IsNumber)
	for _, class := range classes {
		if hasNumber && lacksDigit(class) || missingWordPattern.MatchString(class) || missingCodePattern.MatchString(class) {
			return nil, fmt.Errorf("line %d: the label %.40q may be a class or a missing value: list it under missing_values, or list all values under classes", label.firstLines[class], class)
		}
	}
	return classes, label.checkSpellings("classes")
}

func lacksDigit(value string) bool { return !strings.ContainsAny(value, "0123456789") }

// checkSpellings rejects classes such as "High" and "high." that may be one class.
// They are not merged, because the genotypes AA and Aa are two.
func (v distinctValues) checkSpellings(listKey string) error {
	spellings := map[string]string{}
	for _, class := range v.listValues() {
		if strings.ContainsFunc(class, unicode.IsControl) {
			return fmt.Errorf("line %d: column %q: %.40q has a control character: remove it, or list all values under %s", v.firstLines[class], v.column, class, listKey)
		}
		key := strings.Trim(strings.ToLower(norm.NFKC.String(markupPattern.ReplaceAllString(class, ""))), ".*_ ")
		if other, ok := spellings[key]; ok {
			return fmt.Errorf("line %d: column %q: %.40q resembles %.40q on line %d: use one spelling, or list all values under %s",
				v.firstLines[class], v.column, class, other, v.firstLines[other], listKey)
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
		if csvfile.IsNumber(value) {
			numberCount++
		}
		if _, err := strconv.Atoi(value); err == nil {
			integerCount++
		}
	}
	return 2*numberCount > len(values) && (integerCount < numberCount || integerCount > maxInferredClassCount)
}
