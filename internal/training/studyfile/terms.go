package studyfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type termsDefinition struct {
	Purpose      string                  `yaml:"purpose"`
	Fields       fieldColumns            `yaml:"fields"`
	Eligibility  []string                `yaml:"eligibility"`
	Columns      train.ColumnDefinitions `yaml:"columns"`
	Samples      *samplesDefinition      `yaml:"samples"`
	Compensation wholeNumber             `yaml:"compensation"`
	Currency     string                  `yaml:"currency"`
	Privacy      privacyDefinition       `yaml:"privacy"`
	Language     string                  `yaml:"language"`
	Text         textDefinition          `yaml:",inline"`
	Translations map[string]struct {
		Title string         `yaml:"title"`
		Text  textDefinition `yaml:",inline"`
	} `yaml:"translations"`
}

type textDefinition struct {
	Description  string            `yaml:"description"`
	PurposeLabel string            `yaml:"purpose_label"`
	FieldLabels  map[string]string `yaml:"field_labels"`
	ColumnLabels map[string]string `yaml:"column_labels"`
}

// fieldColumns maps data fields to exact column names. In the form of a list, it names no columns.
type fieldColumns map[string][]string

func (f *fieldColumns) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.MappingNode {
		return node.Decode((*map[string][]string)(f))
	}
	var names []string
	err := node.Decode(&names)
	*f = make(fieldColumns)
	for _, name := range names {
		(*f)[name] = nil
	}
	return err
}

// privacyDefinition selects the defaults if it is zero.
type privacyDefinition struct {
	isNone bool
	limits struct {
		Epsilon          *float64     `yaml:"epsilon"`
		MaxContributions *wholeNumber `yaml:"max_contributions"`
	}
}

// UnmarshalYAML has the form in which the decoder still refuses unknown keys.
func (p *privacyDefinition) UnmarshalYAML(decode func(any) error) error {
	var word string
	if decode(&word) != nil {
		return decode(&p.limits)
	}
	if p.isNone = strings.EqualFold(word, "none"); !p.isNone {
		return fmt.Errorf("terms.privacy is %q, expected none, or the keys epsilon and max_contributions", word)
	}
	return nil
}

// buildPrivacy takes the current amounts of an amended study.
func (p privacyDefinition) buildPrivacy(signed protocol.Privacy) (amounts protocol.Privacy, err error) {
	if !p.isNone {
		epsilon := cmp.Or(p.limits.Epsilon, new(float64(privacy.DefaultEpsilon)))
		maxContributions := cmp.Or(p.limits.MaxContributions, new(wholeNumber(privacy.DefaultMaxContributions)))
		amounts.Budget, amounts.Charge, err = privacy.ComputeBudget(*epsilon, uint64(*maxContributions))
	}
	// A budget is rounded down by less than max_contributions. That alone must not change the signed one.
	if err == nil && amounts.IsPrivate() && signed.IsPrivate() {
		const maxRelativeRounding = 1e-4
		count, difference := amounts.Budget/amounts.Charge, max(amounts.Budget, signed.Budget)-min(amounts.Budget, signed.Budget)
		isRounding := difference < max(count, signed.Budget/signed.Charge) || amounts.Budget > signed.Budget && float64(difference) < maxRelativeRounding*float64(signed.Budget)
		if charge := signed.Budget / count; isRounding && charge > 0 && signed.Budget/charge == count {
			amounts = protocol.Privacy{Budget: signed.Budget, Charge: charge}
		}
	}
	return amounts, err
}

// buildTerms takes the current terms of an amended study.
func (b *builder) buildTerms(directory string, signed *protocol.Terms) (_ *fedfencev1.Terms, err error) {
	d := b.Terms
	terms := &protocol.Terms{
		Purpose: d.Purpose, Compensation: uint64(d.Compensation), Currency: d.Currency, MinContributorCount: b.chooseMinContributorCount(), Privacy: b.privacy,
		Samples: b.samples,
	}
	if terms.Fields, err = d.buildFields(b.spec); err != nil {
		return nil, err
	}
	// An amendment keeps the signed figures, which another release may estimate differently.
	if terms.ModelGraph = signed.ModelGraph; b.amended == nil && b.spec != nil {
		terms.ModelGraph = b.spec.DescribeGraph()
	}
	for _, text := range d.Eligibility {
		criterion, err := protocol.ParseEligibilityCriterion(text)
		if err != nil {
			return nil, fmt.Errorf("eligibility: %w", err)
		}
		terms.Criteria = append(terms.Criteria, criterion)
	}
	if terms.Texts, err = d.buildTexts(b.Title, terms); err != nil {
		return nil, err
	}
	if err := b.declareColumns(directory, terms, signed); err != nil {
		return nil, err
	}
	if count := privacy.ComputeSufficientCount(terms.MinContributorCount); b.privacy.IsPrivate() && len(terms.Criteria) > 0 && count > uint32(b.CohortSize) {
		return nil, fmt.Errorf("with eligibility criteria, a round needs up to twice min_contributors, which is %d: cohort_size is %d, expected at least %d",
			terms.MinContributorCount, b.CohortSize, count)
	}
	return consent.EncodeTerms(1, terms)
}

// buildFields gives a field without columns those that spec reads, or else one with the field's name.
func (d termsDefinition) buildFields(spec *train.Spec) (fields []protocol.Field, err error) {
	var modelColumns fieldColumns
	if spec != nil {
		modelColumns = spec.ListFieldColumns()
	}
	columns := maps.Clone(d.Fields)
	if len(columns) == 0 {
		columns = modelColumns
	}
	for _, name := range slices.Sorted(maps.Keys(modelColumns)) {
		if listed, isListed := columns[name]; !isListed {
			return nil, fmt.Errorf("fields lack %q, which the model reads", name)
		} else if len(listed) == 0 {
			columns[name] = modelColumns[name]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		field := protocol.Field{Name: name, Columns: columns[name]}
		if len(field.Columns) == 0 {
			field.Columns = []string{name}
		}
		for _, column := range field.Columns {
			if strings.Contains(column, "*") && !slices.Contains(modelColumns[name], column) {
				return nil, fmt.Errorf("fields.%s has the pattern %q, expected exact column names", name, column)
			}
		}
		fields = append(fields, field)
	}
	if spec != nil {
		err = spec.CheckSignedColumns(columns)
	}
	return fields, err
}

// buildTexts requires complete translations, so that no patient reads part of the terms in another language.
func (d termsDefinition) buildTexts(title string, terms *protocol.Terms) ([]protocol.Text, error) {
	if d.Language == "" && len(d.Translations) > 0 {
		return nil, errors.New("translations require the key language, which names that of the original text, such as en")
	}
	if strings.Contains(d.Purpose, ":") && strings.TrimSpace(d.Text.PurposeLabel) == "" {
		return nil, fmt.Errorf("purpose %q is a code, which requires a purpose_label that patients can read", d.Purpose)
	}
	if err := d.Text.validateColumnLabels(terms.Criteria); err != nil {
		return nil, err
	}
	texts := []protocol.Text{d.Text.buildText(cmp.Or(d.Language, protocol.UndeterminedLanguage), title)}
	for _, language := range slices.Sorted(maps.Keys(d.Translations)) {
		text := d.Translations[language].Text.buildText(language, d.Translations[language].Title)
		isMissing := map[string]bool{
			"title": text.Title == "", "description": cells.CleanText(d.Translations[language].Text.Description) == "", "purpose_label": text.PurposeLabel == "",
		}
		for _, criterion := range terms.Criteria {
			isMissing["column_labels."+criterion.Column] = cleanLabels(d.Translations[language].Text.ColumnLabels)[criterion.Column] == ""
		}
		for _, field := range terms.Fields {
			isMissing["field_labels."+field.Name] = text.FieldLabels[field.Name] == ""
		}
		if err := cmp.Or(checkRequiredKeys(isMissing), d.Translations[language].Text.validateColumnLabels(terms.Criteria)); err != nil {
			return nil, fmt.Errorf("translations.%s: %w", language, err)
		}
		texts = append(texts, text)
	}
	return texts, nil
}

func (d textDefinition) validateColumnLabels(criteria []protocol.Criterion) error {
	labels := cleanLabels(d.ColumnLabels)
	for _, column := range slices.Sorted(maps.Keys(labels)) {
		if !slices.ContainsFunc(criteria, func(c protocol.Criterion) bool { return c.Column == column }) {
			return fmt.Errorf("column %.80q has a label, but no criterion names it", column)
		}
		if label := labels[column]; label == "" || strings.Contains(label, "\n") {
			return fmt.Errorf("column %.80q has the label %.80q, expected one line of text", column, label)
		}
	}
	return nil
}

func cleanLabels(labels map[string]string) map[string]string {
	cleaned := make(map[string]string)
	for name, label := range labels {
		cleaned[cells.CleanText(name)] = cells.CleanText(label)
	}
	return cleaned
}

// buildText normalizes the text, so that an editor that stores accents differently does not cause an amendment.
// Column labels become the last lines of the description, which devices of every release show.
func (d textDefinition) buildText(language, title string) protocol.Text {
	lines, labels := []string{cells.CleanText(d.Description), ""}, cleanLabels(d.ColumnLabels)
	for _, column := range slices.Sorted(maps.Keys(labels)) {
		lines = append(lines, column+": "+labels[column])
	}
	return protocol.Text{
		Language: language, Title: cells.CleanText(title), Description: strings.TrimSuffix(strings.Join(lines, "\n"), "\n"),
		PurposeLabel: cells.CleanText(d.PurposeLabel), FieldLabels: cleanLabels(d.FieldLabels),
	}
}
