package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// Limits of Terms. Sizes are in bytes.
const (
	MaxTermsSize       = 256 << 10
	MaxColumnCount     = 16384
	MaxCriterionCount  = 64
	MaxLanguageCount   = 32
	MaxColumnNameSize  = 255
	MaxLabelSize       = 512
	MaxDescriptionSize = 16 << 10
	// MaxPrivacyBudget is epsilon 100 at delta 1e-7. Weaker noise must not be shown to patients as privacy.
	MaxPrivacyBudget = 46_836_228_123
)

var (
	languagePattern = regexp.MustCompile(`^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$`)
	decimalPattern  = regexp.MustCompile(`^-?[0-9]+(\.[0-9]+)?$`)
)

// Validate returns an error that names the first invalid value. Lists may be in any order.
func (t *Terms) Validate() error {
	if t.MinContributorCount == 0 {
		return fmt.Errorf("min_contributor_count is 0, expected at least 1 (the default is %d)", DefaultMinContributorCount)
	}
	if err := t.GetScope().Validate(); err != nil {
		return err
	}
	return cmp.Or(t.validateColumns(), t.validateCriteria(), t.validateDeclarations(), t.validateSamples(), t.Privacy.validateAmounts(), t.validateTexts())
}

// ValidateText returns an error unless value is UTF-8 of minSize to maxSize bytes.
func ValidateText(name, value string, minSize, maxSize int) error {
	if len(value) < minSize || len(value) > maxSize {
		return fmt.Errorf("%s has %d bytes, expected %d to %d", name, len(value), minSize, maxSize)
	}
	if !utf8.ValidString(value) {
		return fmt.Errorf("%s is not valid UTF-8", name)
	}
	return nil
}

func (t *Terms) validateColumns() error {
	fieldNames := make(map[string]string)
	for _, field := range t.Fields {
		for _, column := range field.Columns {
			if err := ValidateText("column name", column, 1, MaxColumnNameSize); err != nil {
				return fmt.Errorf("field %q: %w", field.Name, err)
			}
			if other, found := fieldNames[column]; found {
				return fmt.Errorf("column %q is listed twice, in fields %q and %q", column, other, field.Name)
			}
			if fieldNames[column] = field.Name; len(fieldNames) > MaxColumnCount {
				return fmt.Errorf("terms list more than the limit of %d columns", MaxColumnCount)
			}
		}
	}
	return nil
}

func (t *Terms) validateCriteria() error {
	if len(t.Criteria) > MaxCriterionCount {
		return fmt.Errorf("terms have %d criteria, above the limit of %d", len(t.Criteria), MaxCriterionCount)
	}
	for i, c := range t.Criteria {
		if err := cmp.Or(ValidateText("criterion column", c.Column, 1, MaxColumnNameSize), ValidateText("criterion value", c.Value, 1, MaxLabelSize)); err != nil {
			return err
		}
		isOrdering := c.IsOrdering()
		isDate := slices.ContainsFunc(t.Columns, func(column cells.Column) bool { return column.Type == cells.TypeDate && column.Name == c.Column })
		switch {
		case !isOrdering && c.Operator != "=" && c.Operator != "!=":
			return fmt.Errorf("criterion on column %q has the operator %.16q, expected one of = != < <= > >=", c.Column, c.Operator)
		case isDate && !cells.IsDate(c.Value):
			return fmt.Errorf("criterion on column %q has the value %q, expected a date in the form 2024-03-31", c.Column, c.Value)
		case isOrdering && !isDate && !decimalPattern.MatchString(c.Value):
			return fmt.Errorf("criterion on column %q has the value %q, expected a decimal number for the operator %s", c.Column, c.Value, c.Operator)
		case slices.ContainsFunc(t.Criteria[:i], c.HasSameText):
			return fmt.Errorf("criterion on column %q is listed twice", c.Column)
		}
	}
	return nil
}

func (p Privacy) validateAmounts() error {
	if p != (Privacy{}) && (p.Charge == 0 || p.Charge > p.Budget || p.Budget > MaxPrivacyBudget) {
		return fmt.Errorf("privacy has budget %d and charge %d, expected both 0, or 1 <= charge <= budget <= %d", p.Budget, p.Charge, uint64(MaxPrivacyBudget))
	}
	return nil
}

func (t *Terms) validateTexts() error {
	if len(t.Texts) == 0 || len(t.Texts) > MaxLanguageCount {
		return fmt.Errorf("terms have texts in %d languages, expected 1 to %d", len(t.Texts), MaxLanguageCount)
	}
	for i, text := range t.Texts {
		if !languagePattern.MatchString(text.Language) {
			return fmt.Errorf("language %.40q is not a BCP 47 tag such as en or pt-BR", text.Language)
		}
		if slices.ContainsFunc(t.Texts[:i], func(other Text) bool { return strings.EqualFold(other.Language, text.Language) }) {
			return fmt.Errorf("language %q has two texts", text.Language)
		}
		if err := t.validateLabels(text); err != nil {
			return fmt.Errorf("text in language %q: %w", text.Language, err)
		}
	}
	return nil
}

func (t *Terms) validateLabels(text Text) error {
	for _, name := range slices.Sorted(maps.Keys(text.FieldLabels)) {
		if _, found := t.FindField(name); !found {
			return fmt.Errorf("field %.80q has a label, but is not in the terms", name)
		}
		if err := ValidateText("label of field "+name, text.FieldLabels[name], 0, MaxLabelSize); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateText("title", text.Title, 0, MaxLabelSize), ValidateText("description", text.Description, 0, MaxDescriptionSize),
		ValidateText("purpose label", text.PurposeLabel, 0, MaxLabelSize))
}
