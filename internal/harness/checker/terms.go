package checker

import (
	"crypto/sha256"
	"math"
	"reflect"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const textsPerCriterion, textsPerLanguage, textsPerExtension = 3, 4, 3

// terms are one version of what a study asks for.
type terms struct {
	version             uint32
	hash                protocol.Hash
	scope               *fedfencev1.Scope
	minContributorCount uint32
	// charge is 0 if versions have no noise.
	budget, charge uint64
	// columns and labels are by field name. A field without columns permits any.
	columns, labels             map[string][]string
	criteria, texts, extensions []string
	// declarations are by column name. Terms of format 1 have none.
	declarations map[string]declaration
	// consentPosition is that of the last approval that required new signatures, or 0.
	consentPosition position
}

// declaration is what terms of format 2 say about a column.
type declaration struct {
	// meaning has the type, the unit, the decimal separator and whether the name is exact.
	meaning              [4]string
	values, missingCodes []string
	// min and max are infinite without a range.
	min, max float64
}

// newScopeTerms returns the terms of a record of format version 1, which has no document.
func newScopeTerms(message *fedfencev1.Terms, title string, minContributorCount uint32) *terms {
	scope := message.GetScope()
	// After an upgrade, patients sign this document. If it is invalid, no grant matches the hash.
	document, _ := protocol.NewScopeTerms(
		protocol.Scope{Purpose: scope.GetPurpose(), Fields: scope.GetFields(), Compensation: scope.GetCompensation(), Currency: scope.GetCurrency()},
		title, message.GetDescription(), minContributorCount).Marshal()
	t, _ := parseTerms(document)
	t.scope, t.minContributorCount = scope, minContributorCount
	return t
}

// termsReader yields zero values after its input has ended.
type termsReader struct {
	input       cryptobyte.String
	isTruncated bool
}

func (r *termsReader) readInteger(size int) (value uint64) {
	for _, digit := range r.readBytes(size) {
		value = value<<8 | uint64(digit)
	}
	return value
}

func (r *termsReader) readBytes(size int) (data []byte) {
	r.isTruncated = r.isTruncated || !r.input.ReadBytes(&data, size)
	return data
}

func (r *termsReader) readText() string { return string(r.readBytes(int(r.readInteger(2)))) }

func (r *termsReader) readTexts(count uint64) (texts []string) {
	for ; count > 0 && !r.isTruncated; count-- {
		texts = append(texts, r.readText())
	}
	return texts
}

func parseTerms(document []byte) (_ *terms, ok bool) {
	r := termsReader{input: document}
	tag := string(r.readBytes(int(r.readInteger(1))))
	t := &terms{
		hash: sha256.Sum256(document), columns: make(map[string][]string), labels: make(map[string][]string),
		scope:               &fedfencev1.Scope{Purpose: r.readText(), Compensation: r.readInteger(8), Currency: r.readText()},
		minContributorCount: uint32(r.readInteger(4)), budget: r.readInteger(8), charge: r.readInteger(8),
	}
	for range r.readInteger(2) {
		name := r.readText()
		t.scope.Fields, t.columns[name] = append(t.scope.Fields, name), r.readTexts(r.readInteger(2))
	}
	t.criteria = r.readTexts(textsPerCriterion * r.readInteger(2))
	for count := r.readInteger(2); count > 0 && !r.isTruncated; count-- {
		t.texts = append(t.texts, r.readTexts(textsPerLanguage)...)
		for _, name := range t.scope.GetFields() {
			t.labels[name] = append(t.labels[name], r.readText())
		}
	}
	isKnown := tag == "fedfence/terms/1"
	if tag == "fedfence/terms/2" {
		t.declarations = r.readDeclarations()
		t.extensions = r.readTexts(textsPerExtension * r.readInteger(2))
		isKnown = true
		for extension := range slices.Chunk(t.extensions, textsPerExtension) {
			isKnown = isKnown && (extension[0] == "model_graph" || extension[0] == "samples")
		}
	}
	return t, isKnown && !r.isTruncated && r.input.Empty()
}

func (r *termsReader) readDeclarations() map[string]declaration {
	declarations := make(map[string]declaration)
	for count := r.readInteger(2); count > 0 && !r.isTruncated; count-- {
		names, columnType, unit := r.readTexts(r.readInteger(2)), r.readText(), r.readText()
		d := declaration{
			values: r.readTexts(r.readInteger(2)), min: math.Float64frombits(r.readInteger(8)), max: math.Float64frombits(r.readInteger(8)),
			missingCodes: r.readTexts(r.readInteger(2)), meaning: [4]string{columnType, unit, r.readText(), string(r.readBytes(1))},
		}
		if d.min == d.max {
			d.min, d.max = math.Inf(-1), math.Inf(1)
		}
		for _, name := range names {
			declarations[name] = d
		}
	}
	return declarations
}

// keepsDeclarations reports whether next accepts no further cell, and changes no column of a criterion.
func (t *terms) keepsDeclarations(next *terms) bool {
	for criterion := range slices.Chunk(next.criteria, textsPerCriterion) {
		if !reflect.DeepEqual(t.declarations[criterion[0]], next.declarations[criterion[0]]) {
			return false
		}
	}
	isSubset := func(subset, set []string) bool {
		return !slices.ContainsFunc(subset, func(value string) bool { return !slices.Contains(set, value) })
	}
	for name, d := range next.declarations {
		if signed, found := t.declarations[name]; found && (d.meaning != signed.meaning || d.min < signed.min || d.max > signed.max ||
			!isSubset(d.values, signed.values) || !isSubset(signed.missingCodes, d.missingCodes)) {
			return false
		}
	}
	return len(t.declarations) == 0 || len(next.declarations) > 0
}

// keepsConsent reports whether a patient who agreed to t also agreed to next.
func (t *terms) keepsConsent(next *terms, isEditorial bool) bool {
	hasSameText := slices.Equal(t.texts, next.texts)
	for name, columns := range next.columns {
		signed := t.columns[name]
		isUnsigned := func(column string) bool { return !slices.Contains(signed, column) }
		if len(signed) > 0 && (len(columns) == 0 || slices.ContainsFunc(columns, isUnsigned)) {
			return false
		}
		hasSameText = hasSameText && slices.Equal(t.labels[name], next.labels[name])
	}
	isAsPrivate := t.charge == 0 || (next.charge != 0 && next.charge <= t.charge && next.budget <= t.budget)
	return isPermitted(t.scope, next.scope) && isAsPrivate && next.minContributorCount >= t.minContributorCount &&
		slices.Equal(t.criteria, next.criteria) && slices.Equal(t.extensions, next.extensions) && t.keepsDeclarations(next) && (hasSameText || isEditorial)
}
