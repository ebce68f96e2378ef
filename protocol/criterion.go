package protocol

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

var (
	criterionPattern = regexp.MustCompile(`^\s*([^<>=]*?[^\s<>=!])\s*(<=|>=|!=|==?|<|>)\s*([^\s<>=][^<>=]*?)\s*$`)
	quotedPattern    = regexp.MustCompile(`^(?:["“„]([^"“”„]*)["“”]|['‘]([^'‘’]*)['’]|«\p{Zs}*([^«»]*?)\p{Zs}*»)$`)
	// valueListPattern matches a value that its author may have meant as several, or as a pattern.
	valueListPattern = regexp.MustCompile(`(?i)[\s\p{Zs}](or|and|hoặc|hay|và)[\s\p{Zs}]|[,;|&*"“”]|^[\p{Ps}\p{Pi}\p{Pf}'\x60]`)
	datePattern      = regexp.MustCompile(`^([0-9]{4}([-/.][0-9]{1,2}){2}|([0-9]{1,2}[-/.]){2}[0-9]{4})$`)
	// invisiblePattern matches a format character, a variation selector or a space that is not ASCII.
	invisiblePattern = regexp.MustCompile(`[\p{Cf}\x{fe00}-\x{fe0f}]|[^\P{Zs} ]`)
	// nonLatinPattern matches a letter of a script in which those can be part of the spelling, as in Khmer and Persian.
	nonLatinPattern = regexp.MustCompile(`[^\PL\p{Latin}]`)
	// commentPattern matches a comment that YAML has kept, because the space before it is not ASCII.
	commentPattern = regexp.MustCompile(`[^\P{Zs} ]#`)
)

// ParseEligibilityCriterion is ParseCriterion, but also accepts a date such as 2024-03-31 without quotes. The result then has a Declaration of dates.
func ParseEligibilityCriterion(text string) (Criterion, error) {
	match := criterionPattern.FindStringSubmatch(cells.CleanText(text))
	if match == nil || !cells.IsDate(match[3]) {
		return ParseCriterion(text)
	}
	declaration := cells.Column{Name: match[1], Type: cells.TypeDate}
	criterion := Criterion{Column: match[1], Operator: strings.Replace(match[2], "==", "=", 1), Value: match[3], Declaration: &declaration}
	return criterion, (&Terms{Criteria: []Criterion{criterion}, Columns: []cells.Column{declaration}}).validateCriteria()
}

// ParseCriterion parses text such as "age >= 40". It has exactly one operator and one value.
// A value that resembles a list or a date needs quotes, which are dropped.
func ParseCriterion(text string) (Criterion, error) {
	match := criterionPattern.FindStringSubmatch(cells.CleanText(text))
	if match == nil {
		return Criterion{}, fmt.Errorf("criterion is %.80q, expected a column, one of = != < <= > >=, and a value, such as \"age >= 40\"", text)
	}
	criterion := Criterion{Column: match[1], Operator: strings.Replace(match[2], "==", "=", 1), Value: strings.TrimSpace(match[3])}
	switch quoted := quotedPattern.FindStringSubmatch(criterion.Value); {
	case quoted != nil:
		criterion.Value = quoted[1] + quoted[2] + quoted[3]
	case commentPattern.MatchString(criterion.Value):
		return Criterion{}, fmt.Errorf("criterion %.80q seems to include a comment: type a plain space before #, or put the value in quotes", text)
	case valueListPattern.MatchString(criterion.Value) && !criterion.IsOrdering():
		return Criterion{}, fmt.Errorf("criterion %.80q seems to have several values, expected one: write a criterion for each value to exclude, or put a single value in quotes", text)
	case invisiblePattern.MatchString(criterion.Value) && !nonLatinPattern.MatchString(criterion.Value):
		return Criterion{}, fmt.Errorf("criterion %.80q has an invisible character: type its value again, or put it in quotes if the cells have that character", text)
	case datePattern.MatchString(criterion.Value):
		return Criterion{}, fmt.Errorf("criterion %.80q compares a date, which only eligibility can, and only a valid one in the form 2024-03-31: correct it, or put a code in quotes", text)
	}
	return criterion, (&Terms{Criteria: []Criterion{criterion}}).validateCriteria()
}

// String returns the column, the operator and the value.
func (c Criterion) String() string { return c.Column + " " + c.Operator + " " + c.Value }

// HasSameText reports whether the encoded parts of two criteria are equal.
func (c Criterion) HasSameText(other Criterion) bool {
	return c.Column == other.Column && c.Operator == other.Operator && c.Value == other.Value
}

// IsOrdering reports whether Operator is one of < <= > >=.
func (c Criterion) IsOrdering() bool {
	return c.Operator == "<" || c.Operator == "<=" || c.Operator == ">" || c.Operator == ">="
}

// MatchesCell reports whether a record with the given cell in Column meets the criterion.
// Numbers have a decimal point.
func (c Criterion) MatchesCell(cell string) bool { return c.MatchesLocalCell(cell, cells.DecimalPoint) }

// MatchesLocalCell is MatchesCell for either decimal separator.
func (c Criterion) MatchesLocalCell(cell, decimalSeparator string) bool {
	result, _ := c.GetDeclaration().NewReader(decimalSeparator).CompareCell(cell, c.Operator, c.GetComparedValue()) // A malformed cell meets no criterion.
	return result == cells.True
}

// GetDeclaration returns Declaration, or the one that a criterion of format 1 implies.
func (c Criterion) GetDeclaration() cells.Column {
	if c.Declaration != nil {
		return *c.Declaration
	}
	column := cells.ImplyColumn(c.Column, c.GetComparedValue(), c.IsOrdering() || c.IsNumeric)
	if c.Operator == "=" && cells.IsUnknown(c.Value) {
		column.Type, column.Values = cells.TypeCategory, []string{c.Value}
	}
	return column
}

// GetComparedValue returns Value without the quotes that terms of format 1 have around a code such as 345.10.
func (c Criterion) GetComparedValue() string {
	if c.Declaration != nil || !strings.HasPrefix(c.Value, `"`) {
		return c.Value
	}
	code := strings.Trim(c.Value, `"`)
	if _, isNumber := ParseCellNumber(code); isNumber && c.Operator == "=" && c.Value == `"`+code+`"` {
		return code
	}
	return c.Value
}

// NewCodeCriterion returns the criterion with which terms of format 1 mark a column of codes. Every value meets it.
func NewCodeCriterion(column string) Criterion {
	return Criterion{Column: column, Operator: "!=", Value: cells.NoValue}
}

// MayBeCode reports = or != with a number, whose meaning in format 1 depends on whether the terms have NewCodeCriterion.
// The exception is = with a plain integer, where an exact comparison only selects fewer records.
func (c Criterion) MayBeCode() bool {
	_, isNumber := ParseCellNumber(c.Value)
	return !c.IsOrdering() && isNumber && (c.Operator == "!=" || !cells.IsPlainInteger(c.Value))
}

// ParseCellNumber is cells.ParseNumber with a decimal point.
func ParseCellNumber(cell string) (value float64, isNumber bool) {
	return cells.ParseNumber(cell, cells.DecimalPoint)
}
