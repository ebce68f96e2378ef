package protocol

import (
	"fmt"
	"slices"
	"strings"
)

// DifferenceKind is the effect of one difference between terms on a patient's consent.
type DifferenceKind string

// The kinds of a Difference.
const (
	// DifferenceNarrowing asks less of the patient, or gives more.
	DifferenceNarrowing DifferenceKind = "narrowing"
	// DifferenceText keeps consent only if the reviewer marks it as editorial.
	DifferenceText DifferenceKind = "text"
	// DifferenceWidening is every other difference. It needs a new signature.
	DifferenceWidening DifferenceKind = "widening"
)

// Difference is one value that differs between two terms. An absent value is empty.
type Difference struct {
	// Key is purpose, currency, compensation, min_contributor_count, privacy.budget,
	// privacy.charge, criteria, fields.NAME, columns.NAME, samples.rows, samples.columns.NAME, or texts.LANGUAGE followed by .title,
	// .description, .purpose or .fields.NAME. The key "language" is that of the original text.
	Key  string         `json:"key"`
	Old  string         `json:"old"`
	New  string         `json:"new"`
	Kind DifferenceKind `json:"kind"`
}

// CheckNarrowing returns an error that names a value in which next asks for more
// than signed. It ignores text, so a device can check it without knowing the review.
func CheckNarrowing(signed, next *Terms) error {
	for _, d := range ListDifferences(signed, next) {
		if d.Kind == DifferenceWidening {
			return fmt.Errorf("%s changes from %.200q to %.200q, which does not narrow the terms", d.Key, d.Old, d.New)
		}
	}
	return nil
}

// KeepsConsent reports whether mandates that cover previous also cover next.
// isEditorial is the reviewer's mark on the changes of text.
func KeepsConsent(previous, next *Terms, isEditorial bool) bool {
	return !slices.ContainsFunc(ListDifferences(previous, next), func(d Difference) bool {
		return d.Kind == DifferenceWidening || d.Kind == DifferenceText && !isEditorial
	})
}

// ListDifferences returns every difference between two valid terms. The labels
// of an added or removed field are part of that field's difference.
func ListDifferences(previous, next *Terms) []Difference {
	previous, next = previous.cloneSorted(), next.cloneSorted()
	var list differenceList
	list.compareValues("purpose", previous.Purpose, next.Purpose, DifferenceWidening)
	list.compareFields(previous, next)
	list.compareValues("criteria", formatCriteria(previous.Criteria), formatCriteria(next.Criteria), DifferenceWidening)
	list.compareDeclarations(previous, next)
	list.compareSamples(previous.Samples, next.Samples)
	list.compareValues("model_graph", previous.ModelGraph, next.ModelGraph, DifferenceWidening)
	list.compareValues("currency", previous.Currency, next.Currency, DifferenceWidening)
	list.compareValues("compensation", previous.Compensation, next.Compensation, selectKind(next.Currency == previous.Currency && next.Compensation > previous.Compensation))
	list.compareValues("min_contributor_count", previous.MinContributorCount, next.MinContributorCount, selectKind(next.MinContributorCount > previous.MinContributorCount))
	list.comparePrivacyAmounts("privacy.budget", previous.Privacy.Budget, next.Privacy.Budget)
	list.comparePrivacyAmounts("privacy.charge", previous.Privacy.Charge, next.Privacy.Charge)
	list.compareTexts(previous, next)
	return list
}

type differenceList []Difference

func selectKind(isNarrowing bool) DifferenceKind {
	if isNarrowing {
		return DifferenceNarrowing
	}
	return DifferenceWidening
}

func (l *differenceList) compareValues(key string, previous, next any, kind DifferenceKind) {
	if previous != next {
		*l = append(*l, Difference{key, fmt.Sprint(previous), fmt.Sprint(next), kind})
	}
}

// comparePrivacyAmounts treats 0 as unbounded.
func (l *differenceList) comparePrivacyAmounts(key string, previous, next uint64) {
	l.compareValues(key, previous, next, selectKind(previous == 0 || next != 0 && next < previous))
}

func (l *differenceList) compareFields(previous, next *Terms) {
	names := slices.Concat(previous.GetScope().Fields, next.GetScope().Fields)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		previousField, wasPresent := previous.FindField(name)
		nextField, isPresent := next.FindField(name)
		isNarrowing := !isPresent || wasPresent && previousField.includesColumns(nextField)
		l.compareValues("fields."+name, previousField.formatColumns(), nextField.formatColumns(), selectKind(isNarrowing))
	}
}

// includesColumns requires sorted columns. Unlisted columns may be any.
func (f Field) includesColumns(other Field) bool {
	return len(f.Columns) == 0 || len(other.Columns) > 0 && includesAll(f.Columns, other.Columns)
}

// formatColumns gives distinct lists distinct strings, and the zero Field the empty one.
func (f Field) formatColumns() string {
	if f.Name != "" && len(f.Columns) == 0 {
		return "(columns not listed)"
	}
	return joinOperands(f.Columns)
}

// formatCriteria gives distinct lists distinct strings.
func formatCriteria(criteria []Criterion) string {
	formatted := make([]string, len(criteria))
	for i, c := range criteria {
		formatted[i] = quoteOperand(c.Column) + " " + c.Operator + " " + quoteOperand(c.Value)
	}
	return strings.Join(formatted, ", ")
}

func quoteOperand(value string) string {
	if isIdentifier(value) || decimalPattern.MatchString(value) {
		return value
	}
	return fmt.Sprintf("%q", value)
}

func (l *differenceList) compareTexts(previous, next *Terms) {
	l.compareValues("language", previous.Texts[0].Language, next.Texts[0].Language, DifferenceText)
	var languages []string
	for _, text := range slices.Concat(previous.Texts, next.Texts) {
		if !slices.Contains(languages, text.Language) {
			languages = append(languages, text.Language)
		}
	}
	for _, language := range languages {
		previousText, _ := previous.findText(language)
		nextText, _ := next.findText(language)
		prefix := "texts." + language
		l.compareValues(prefix+".title", previousText.Title, nextText.Title, DifferenceText)
		l.compareValues(prefix+".description", previousText.Description, nextText.Description, DifferenceText)
		l.compareValues(prefix+".purpose", previousText.PurposeLabel, nextText.PurposeLabel, DifferenceText)
		for _, field := range next.Fields {
			if _, found := previous.FindField(field.Name); found {
				l.compareValues(prefix+".fields."+field.Name, previousText.FieldLabels[field.Name], nextText.FieldLabels[field.Name], DifferenceText)
			}
		}
	}
}
