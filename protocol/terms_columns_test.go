package protocol

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

func newTypedTerms() *Terms {
	terms := newExampleTerms()
	terms.Columns = []cells.Column{
		{Name: "sys", Type: cells.TypeNumber, Unit: "mm[Hg]", Max: 300},
		{Name: "age", Type: cells.TypeNumber, MissingCodes: []string{"999"}},
		{Name: "dia", Type: cells.TypeNumber, Unit: "mm[Hg]", Max: 300},
	}
	return terms
}

func TestTypedTermsHaveOneEncoding(t *testing.T) {
	document, err := newTypedTerms().Marshal()
	require.NoError(t, err)
	untyped, appended := readDocumentedVectors(t, "terms.md")[0], readDocumentedVectors(t, "columns.md")[0]
	require.Equal(t, slices.Concat(bytes.Replace(untyped, []byte(termsTag), []byte(typedTermsTag), 1), appended), document)
	parsed, err := ParseTerms(document)
	require.NoError(t, err)
	require.ElementsMatch(t, newTypedTerms().Columns, parsed.Columns)
	require.Equal(t, []bool{true, false}, []bool{parsed.Criteria[0].MatchesCell("9999"), parsed.Criteria[0].MatchesCell("999")})
	for i := range document {
		_, err := ParseTerms(document[:i])
		require.Error(t, err)
	}
}

func TestTermsWithAnUnknownPartAreRefused(t *testing.T) {
	document, err := newTypedTerms().Marshal()
	require.NoError(t, err)
	_, err = ParseTerms(bytes.Replace(document, []byte("number"), []byte("period"), 1))
	require.ErrorContains(t, err, `type is "period"`)
	_, err = ParseTerms(appendText(appendText(appendText(append(document[:len(document)-1], 1), "future"), ""), "value"))
	require.ErrorContains(t, err, `extension "future", which this release cannot enforce`)
}

func TestInvalidDeclarationsAreNamed(t *testing.T) {
	for expected, change := range map[string]func(*Terms){
		`"sys" has no declaration`: func(t *Terms) { t.Columns = t.Columns[1:] },
		"declared twice":           func(t *Terms) { t.Columns[0].Name = "dia" },
		"is in no field":           func(t *Terms) { t.Columns[0].Name = "hiv" },
		"cannot order":             func(t *Terms) { t.Columns[1].Type = cells.TypeText },
		"lists its values":         func(t *Terms) { t.Columns[1].Type = cells.TypeCategory },
		"range is [NaN, 300]":      func(t *Terms) { t.Columns[0].Min = math.NaN() },
		"all distinct":             func(t *Terms) { t.Columns[1].MissingCodes = []string{"9", "9"} },
		"counted separately": func(t *Terms) {
			var values []string
			for i := range MaxValueCount {
				values = append(values, fmt.Sprintf("%0100d", i))
			}
			for _, name := range values[:100] {
				t.Fields[0].Columns, t.Columns = append(t.Fields[0].Columns, name), append(t.Columns, cells.Column{Name: name, Type: cells.TypeCategory, Values: values})
			}
		},
	} {
		terms := newTypedTerms()
		change(terms)
		require.ErrorContains(t, terms.Validate(), expected)
	}
}
