package protocol

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// Terms hold everything that a patient relies on. A grant signs the hash of their encoding.
type Terms struct {
	Purpose string  `json:"purpose"`
	Fields  []Field `json:"fields"`
	// Criteria must all hold for a record to be eligible.
	Criteria []Criterion `json:"criteria,omitempty"`
	// Columns declare each column of Fields and Criteria. Terms of format 1 have none. ParseTerms sorts them by name.
	Columns []cells.Column `json:"columns,omitempty"`
	// ModelGraph is zero unless the study's model has a graph.
	ModelGraph ModelGraph `json:"model_graph,omitzero"`
	// Samples is zero unless the columns are computed from samples.
	Samples SampleTable `json:"samples,omitzero"`
	// Compensation is per included update, in minor units of Currency.
	Compensation uint64 `json:"compensation"`
	Currency     string `json:"currency"`
	// MinContributorCount is the least number of updates in a version.
	MinContributorCount uint32  `json:"min_contributor_count"`
	Privacy             Privacy `json:"privacy"`
	// Texts has the original text first, and then its translations.
	Texts []Text `json:"texts"`
}

// Field is a data field with the exact names of the columns that it permits.
type Field struct {
	Name string `json:"name"`
	// Columns is empty only in a study from cluster version 1, whose model names the columns.
	Columns []string `json:"columns"`
}

// Criterion compares a column with a constant.
type Criterion struct {
	Column string `json:"column"`
	// Operator is one of = != < <= > >=. The last four require a decimal Value, or a date for a column of dates.
	Operator string `json:"operator"`
	// Value may be a code in double quotes, in terms of format 1.
	Value string `json:"value"`
	// IsNumeric makes a Value such as 2.5 equal to the cell 2.50. It is not encoded: ParseTerms sets it for
	// terms of format 1, unless they have NewCodeCriterion for the column.
	IsNumeric bool `json:"is_numeric,omitempty"`
	// Declaration is that of Column. ParseTerms sets it for terms of format 2.
	Declaration *cells.Column `json:"-"`
}

// Text is what a patient reads, in one language.
type Text struct {
	// Language is a BCP 47 tag.
	Language     string `json:"language"`
	Title        string `json:"title"`
	Description  string `json:"description"`
	PurposeLabel string `json:"purpose_label,omitempty"`
	// FieldLabels maps field names to labels. A field without a label is shown by name.
	FieldLabels map[string]string `json:"field_labels,omitempty"`
}

// UndeterminedLanguage is the tag of a text whose author named no language.
const UndeterminedLanguage = "und"

// Privacy holds amounts of zero-concentrated differential privacy, in units of 1e-9 rho.
// The zero value means that versions have no noise.
type Privacy struct {
	// Budget bounds the sum of a patient's charges in the study.
	Budget uint64 `json:"budget"`
	// Charge is the cost of one contribution. A lower charge means more noise.
	Charge uint64 `json:"charge"`
}

// Defaults of a new study. The budget is epsilon 4 at delta 1e-7.
const (
	DefaultMinContributorCount = 20
	DefaultPrivacyCharge       = 7_608_970
	DefaultPrivacyBudget       = 35 * DefaultPrivacyCharge
)

// IsPrivate reports whether versions have noise.
func (p Privacy) IsPrivate() bool { return p.Charge != 0 }

// AllowsContribution reports whether a patient who has spent this much can contribute again.
func (p Privacy) AllowsContribution(spent uint64) bool {
	return !p.IsPrivate() || spent <= p.Budget && p.Charge <= p.Budget-spent
}

// NewScopeTerms returns the terms of a study from cluster version 1, which list no columns and have no noise.
func NewScopeTerms(scope Scope, title, description string, minContributorCount uint32) *Terms {
	terms := &Terms{
		Purpose: scope.Purpose, Compensation: scope.Compensation, Currency: scope.Currency,
		MinContributorCount: cmp.Or(minContributorCount, DefaultMinContributorCount),
		Texts:               []Text{{Language: UndeterminedLanguage, Title: title, Description: description}},
	}
	for _, name := range scope.Fields {
		terms.Fields = append(terms.Fields, Field{Name: name})
	}
	return terms
}

// GetScope returns the use of data that the terms ask for.
func (t *Terms) GetScope() Scope {
	scope := Scope{Purpose: t.Purpose, Compensation: t.Compensation, Currency: t.Currency}
	for _, field := range t.Fields {
		scope.Fields = append(scope.Fields, field.Name)
	}
	slices.Sort(scope.Fields)
	return scope
}

// FindField returns the field with the given name.
func (t *Terms) FindField(name string) (Field, bool) {
	if i := slices.IndexFunc(t.Fields, func(field Field) bool { return field.Name == name }); i >= 0 {
		return t.Fields[i], true
	}
	return Field{}, false
}

// SelectText returns the text in language, else one with the same primary
// subtag, else the original. The terms must be valid.
func (t *Terms) SelectText(language string) Text {
	if text, found := t.findText(language); found {
		return text
	}
	primary, _, _ := strings.Cut(language, "-")
	i := slices.IndexFunc(t.Texts, func(text Text) bool { return strings.HasPrefix(text.Language+"-", primary+"-") })
	return t.Texts[max(i, 0)]
}

func (t *Terms) findText(language string) (Text, bool) {
	for _, text := range t.Texts {
		if text.Language == language {
			return text, true
		}
	}
	return Text{}, false
}

// Clone returns a copy that shares no memory with t.
func (t *Terms) Clone() *Terms {
	clone := *t
	clone.Fields, clone.Criteria, clone.Texts = slices.Clone(t.Fields), slices.Clone(t.Criteria), slices.Clone(t.Texts)
	for i, field := range t.Fields {
		clone.Fields[i].Columns = slices.Clone(field.Columns)
	}
	clone.Columns, clone.Samples.Sources = slices.Clone(t.Columns), slices.Clone(t.Samples.Sources)
	for i, column := range t.Columns {
		clone.Columns[i] = cloneColumn(column)
	}
	for i, criterion := range t.Criteria {
		if criterion.Declaration != nil {
			clone.Criteria[i].Declaration = new(cloneColumn(*criterion.Declaration))
		}
	}
	for i, text := range t.Texts {
		clone.Texts[i].FieldLabels = maps.Clone(text.FieldLabels)
	}
	return &clone
}

func cloneColumn(column cells.Column) cells.Column {
	column.Values, column.MissingCodes = slices.Clone(column.Values), slices.Clone(column.MissingCodes)
	return column
}

// cloneSorted returns a copy whose lists are in canonical order.
func (t *Terms) cloneSorted() *Terms {
	sorted := t.Clone()
	slices.SortFunc(sorted.Fields, func(a, b Field) int { return cmp.Compare(a.Name, b.Name) })
	for _, field := range sorted.Fields {
		slices.Sort(field.Columns)
	}
	cells.SortColumns(sorted.Columns)
	sorted.Samples.sortSources()
	for _, column := range sorted.Columns {
		slices.Sort(column.Values)
		slices.Sort(column.MissingCodes)
	}
	slices.SortFunc(sorted.Criteria, func(a, b Criterion) int {
		return cmp.Or(cmp.Compare(a.Column, b.Column), cmp.Compare(a.Operator, b.Operator), cmp.Compare(a.Value, b.Value))
	})
	slices.SortFunc(sorted.Texts[min(1, len(t.Texts)):], func(a, b Text) int { return cmp.Compare(a.Language, b.Language) })
	return sorted
}
