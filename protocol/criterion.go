package protocol

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var criterionPattern = regexp.MustCompile(`^\s*([^<>=]*?[^\s<>=!])\s*(<=|>=|!=|==?|<|>)\s*([^\s<>=][^<>=]*?)\s*$`)

// ParseCriterion parses text such as "age >= 40". It has exactly one operator. Quotes around the value are dropped.
func ParseCriterion(text string) (Criterion, error) {
	match := criterionPattern.FindStringSubmatch(text)
	if match == nil {
		return Criterion{}, fmt.Errorf("criterion is %.80q, expected a column, one of = != < <= > >=, and a value, such as \"age >= 40\"", text)
	}
	criterion := Criterion{Column: match[1], Operator: strings.Replace(match[2], "==", "=", 1), Value: strings.Trim(match[3], `"'`)}
	return criterion, (&Terms{Criteria: []Criterion{criterion}}).validateCriteria()
}

// String returns the form that ParseCriterion accepts.
func (c Criterion) String() string { return c.Column + " " + c.Operator + " " + c.Value }

// MatchesCell reports whether a record with the given cell in Column meets the criterion.
// An empty cell is a missing value, which meets none. Numbers have the form of ParseCellNumber.
func (c Criterion) MatchesCell(cell string) bool {
	if c.Operator == "=" || c.Operator == "!=" {
		return cell != "" && AreCellsEqual(cell, c.Value) == (c.Operator == "=")
	}
	value, isNumber := ParseCellNumber(cell)
	limit, _ := ParseCellNumber(c.Value)
	return isNumber && (value < limit && strings.HasPrefix(c.Operator, "<") ||
		value > limit && strings.HasPrefix(c.Operator, ">") ||
		value == limit && strings.HasSuffix(c.Operator, "="))
}

// ParseCellNumber accepts a finite decimal number with an optional point and exponent, such as -1.5e3.
func ParseCellNumber(cell string) (value float64, isNumber bool) {
	value, err := strconv.ParseFloat(cell, 64)
	return value, err == nil && strings.Trim(cell, "0123456789+-.eE") == ""
}

// AreCellsEqual compares two numbers by value, true and false in any case, and any other text exactly.
func AreCellsEqual(a, b string) bool {
	first, isFirstNumber := ParseCellNumber(a)
	second, isSecondNumber := ParseCellNumber(b)
	isBoolean := strings.EqualFold(a, "true") || strings.EqualFold(a, "false")
	return a == b || isFirstNumber && isSecondNumber && first == second || isBoolean && strings.EqualFold(a, b)
}
