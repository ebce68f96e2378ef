package protocol

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newExampleTerms() *Terms {
	return &Terms{
		Purpose: "DUO:0000007", Compensation: 5, Currency: "USD", MinContributorCount: 20,
		Privacy:  Privacy{Budget: DefaultPrivacyBudget, Charge: DefaultPrivacyCharge},
		Fields:   []Field{{"age", []string{"age"}}, {"bp", []string{"dia", "sys"}}},
		Criteria: []Criterion{{Column: "age", Operator: ">=", Value: "18"}},
		Texts: []Text{
			{Language: "en", Title: "Heart", Description: "Never sold.", PurposeLabel: "Heart research", FieldLabels: map[string]string{"bp": "Blood pressure"}},
			{Language: "vi", Title: "Tim", Description: "Không bán.", FieldLabels: map[string]string{"age": "Tuổi"}},
		},
	}
}

// readDocumentedVectors returns the hexadecimal columns of the vectors in the documentation.
func readDocumentedVectors(t *testing.T, pageName string) (vectors [][]byte) {
	page, err := os.ReadFile("../docs/reference/" + pageName)
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?s)```hex\n(.*?)```").FindAllSubmatch(page, -1) {
		vector, err := hex.AppendDecode(nil, regexp.MustCompile(`#.*|\s`).ReplaceAll(block[1], nil))
		require.NoError(t, err)
		vectors = append(vectors, vector)
	}
	return vectors
}

func TestTermsAndGrantMatchTheDocumentedVectors(t *testing.T) {
	terms := newExampleTerms()
	slices.Reverse(terms.Fields)
	slices.Reverse(terms.Fields[0].Columns)
	document, err := terms.Marshal()
	require.NoError(t, err)
	key, err := NewPrivateKey(Ed25519, [32]byte{})
	require.NoError(t, err)
	grant := &Grant{
		Header: Header{Cluster: ID{1}, Nonce: ID{2}, Patient: ID{3}, KeyGeneration: 1}, Study: 7, PreviousPosition: 9,
		TermsHash: ComputeTermsHash(document), Scope: terms.GetScope(), ExpiryMs: 1_800_000_000_000, DeviceKeys: []PublicKey{key.PublicKey()},
	}
	payload, err := grant.Marshal()
	require.NoError(t, err)
	require.Equal(t, readDocumentedVectors(t, "terms.md"), [][]byte{document, payload})

	parsedTerms, err := ParseTerms(document)
	require.NoError(t, err)
	require.Equal(t, newExampleTerms(), parsedTerms)
	parsedGrant, err := ParsePayload(payload)
	require.NoError(t, err)
	require.Equal(t, grant, parsedGrant)
	_, err = ParsePayload(bytes.Replace(payload, grant.TermsHash[:], make([]byte, len(Hash{})), 1))
	require.ErrorContains(t, err, "terms hash of zeros")
}

func TestInvalidTermsAreRefusedWithTheirCause(t *testing.T) {
	setColumns := func(count int, format string) func(*Terms) {
		return func(terms *Terms) {
			for i := range count {
				terms.Fields[0].Columns = append(terms.Fields[0].Columns, fmt.Sprintf(format, i))
			}
		}
	}
	for message, change := range map[string]func(*Terms){
		"min_contributor_count is 0":    func(terms *Terms) { terms.MinContributorCount = 0 },
		"sorted and distinct":           func(terms *Terms) { terms.Fields[1].Name = "age" },
		`column "age" is listed twice`:  func(terms *Terms) { terms.Fields[1].Columns[0] = "age" },
		"column name has 0 bytes":       func(terms *Terms) { terms.Fields[1].Columns[0] = "" },
		"limit of 16384 columns":        setColumns(MaxColumnCount, "%d"),
		"above the limit of 262144":     setColumns(2000, "%200d"),
		`operator "~"`:                  func(terms *Terms) { terms.Criteria[0].Operator = "~" },
		"expected a decimal number":     func(terms *Terms) { terms.Criteria[0].Value = "adult" },
		"budget 5 and charge 0":         func(terms *Terms) { terms.Privacy = Privacy{Budget: 5} },
		"budget 5 and charge 6":         func(terms *Terms) { terms.Privacy = Privacy{Budget: 5, Charge: 6} },
		"texts in 0 languages":          func(terms *Terms) { terms.Texts = nil },
		`"English" is not a BCP 47 tag`: func(terms *Terms) { terms.Texts[0].Language = "English" },
		`language "en" has two texts`:   func(terms *Terms) { terms.Texts[1].Language = "en" },
		`field "hiv" has a label`:       func(terms *Terms) { terms.Texts[0].FieldLabels["hiv"] = "HIV" },
		"title is not valid UTF-8":      func(terms *Terms) { terms.Texts[1].Title = "\xff" },
		"description has 70000 bytes":   func(terms *Terms) { terms.Texts[0].Description = strings.Repeat("a", 70_000) },
	} {
		terms := newExampleTerms()
		change(terms)
		_, err := terms.Marshal()
		require.ErrorContains(t, err, message)
	}
}

func TestEachChangeOfTermsIsListedWithItsEffect(t *testing.T) {
	for expected, change := range map[Difference]func(*Terms){
		{"purpose", "DUO:0000007", "marketing", DifferenceWidening}:           func(terms *Terms) { terms.Purpose = "marketing" },
		{"fields.bp", "dia, sys", "sys", DifferenceNarrowing}:                 func(terms *Terms) { terms.Fields[1].Columns = []string{"sys"} },
		{"fields.bp", "dia, sys", "hiv, sys", DifferenceWidening}:             func(terms *Terms) { terms.Fields[1].Columns[0] = "hiv" },
		{"fields.bp", "dia, sys", `"dia, sys"`, DifferenceWidening}:           func(terms *Terms) { terms.Fields[1].Columns = []string{"dia, sys"} },
		{"fields.bp", "dia, sys", "(columns not listed)", DifferenceWidening}: func(terms *Terms) { terms.Fields[1].Columns = nil },
		{"fields.hiv", "", "(columns not listed)", DifferenceWidening}:        func(terms *Terms) { terms.Fields = append(terms.Fields, Field{Name: "hiv"}) },
		{"fields.bp", "dia, sys", "", DifferenceNarrowing}:                    func(terms *Terms) { terms.Fields, terms.Texts[0].FieldLabels = terms.Fields[:1], nil },
		{"criteria", "age >= 18", "age >= 65", DifferenceWidening}:            func(terms *Terms) { terms.Criteria[0].Value = "65" },
		{"criteria", "age >= 18", "", DifferenceWidening}:                     func(terms *Terms) { terms.Criteria = nil },
		{"currency", "USD", "VND", DifferenceWidening}:                        func(terms *Terms) { terms.Currency = "VND" },
		{"compensation", "5", "6", DifferenceNarrowing}:                       func(terms *Terms) { terms.Compensation++ },
		{"compensation", "5", "4", DifferenceWidening}:                        func(terms *Terms) { terms.Compensation-- },
		{"min_contributor_count", "20", "21", DifferenceNarrowing}:            func(terms *Terms) { terms.MinContributorCount++ },
		{"min_contributor_count", "20", "19", DifferenceWidening}:             func(terms *Terms) { terms.MinContributorCount-- },
		{"privacy.budget", "266313950", "266313949", DifferenceNarrowing}:     func(terms *Terms) { terms.Privacy.Budget-- },
		{"privacy.budget", "266313950", "266313951", DifferenceWidening}:      func(terms *Terms) { terms.Privacy.Budget++ },
		{"privacy.charge", "7608970", "7608969", DifferenceNarrowing}:         func(terms *Terms) { terms.Privacy.Charge-- },
		{"privacy.charge", "7608970", "7608971", DifferenceWidening}:          func(terms *Terms) { terms.Privacy.Charge++ },
		{"language", "en", "vi", DifferenceText}:                              func(terms *Terms) { slices.Reverse(terms.Texts) },
		{"texts.vi.title", "Tim", "Gan", DifferenceText}:                      func(terms *Terms) { terms.Texts[1].Title = "Gan" },
		{"texts.en.description", "Never sold.", "Sold.", DifferenceText}:      func(terms *Terms) { terms.Texts[0].Description = "Sold." },
		{"texts.en.purpose", "Heart research", "", DifferenceText}:            func(terms *Terms) { terms.Texts[0].PurposeLabel = "" },
		{"texts.vi.fields.bp", "", "Huyết áp", DifferenceText}:                func(terms *Terms) { terms.Texts[1].FieldLabels["bp"] = "Huyết áp" },
	} {
		previous := newExampleTerms()
		next := previous.Clone()
		change(next)
		require.NoError(t, next.Validate())
		require.Equal(t, []Difference{expected}, ListDifferences(previous, next))
		require.Equal(t, expected.Kind != DifferenceWidening, CheckNarrowing(previous, next) == nil, expected)
		require.Equal(t, expected.Kind != DifferenceWidening, KeepsConsent(previous, next, true), expected)
		require.Equal(t, expected.Kind == DifferenceNarrowing, KeepsConsent(previous, next, false), expected)
	}
}

func TestNoNoiseAndUnlistedColumnsAreTheWidestTerms(t *testing.T) {
	terms, noiseless, unlisted := newExampleTerms(), newExampleTerms(), newExampleTerms()
	noiseless.Privacy, unlisted.Fields[1].Columns = Privacy{}, nil
	require.NoError(t, CheckNarrowing(noiseless, terms))
	require.NoError(t, CheckNarrowing(unlisted, terms))
	require.ErrorContains(t, CheckNarrowing(terms, noiseless), `privacy.budget changes from "266313950" to "0"`)
}

func TestSelectTextFallsBackToTheOriginal(t *testing.T) {
	for language, expected := range map[string]string{"vi": "vi", "vi-VN": "vi", "fr": "en", "": "en"} {
		require.Equal(t, expected, newExampleTerms().SelectText(language).Language)
	}
}

// FuzzParseTerms requires that terms have exactly one encoding, and so one hash.
func FuzzParseTerms(f *testing.F) {
	document, err := newExampleTerms().Marshal()
	require.NoError(f, err)
	for _, seed := range [][]byte{document, document[:len(document)-1], append(slices.Clone(document), 0), bytes.Replace(document, []byte("dia"), []byte("zzz"), 1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if terms, err := ParseTerms(data); err == nil {
			encoded, err := terms.Marshal()
			require.NoError(t, err)
			require.Equal(t, data, encoded)
		}
	})
}
