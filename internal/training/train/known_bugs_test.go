package train

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// This is an expected failure: it passes while journal/bugs/signed-integer-criterion-misses-padded-cell.md is open.
func TestKnownBugSignedIntegerCriterionMissesPaddedCell(t *testing.T) {
	// Release 1f132b5 wrote the criterion in this form.
	document, err := (&protocol.Terms{
		Purpose: "research", Currency: "USD", MinContributorCount: 1, Fields: []protocol.Field{{Name: "vitals", Columns: []string{"pulse"}}},
		Criteria: []protocol.Criterion{{Column: "hour", Operator: "=", Value: "6"}}, Texts: []protocol.Text{{Language: "en", Title: "Pulse"}},
	}).Marshal()
	require.NoError(t, err)
	terms, err := protocol.ParseTerms(document)
	require.NoError(t, err)
	for cell, expected := range map[string]bool{"6": true, "06": false} {
		isEligible, err := csvfile.HasEligibleRow(writeFile(t, "hour,pulse\n"+cell+",70\n"), terms)
		require.NoError(t, err)
		require.Equal(t, expected, isEligible, "cell %q: update signed-integer-criterion-misses-padded-cell.md", cell)
	}
}

// This is an expected failure: it passes while journal/bugs/eligibility-reads-other-letter-case.md is open.
func TestKnownBugEligibilityReadsOtherLetterCase(t *testing.T) {
	spec, err := buildSampleSpec(t, "T,t,y\n36,500,0\n38,510,1\n", "fields: {vitals: [T, y]}")
	require.NoError(t, err)
	path := writeFile(t, "t,y\n500,0\n")
	terms := &protocol.Terms{Criteria: []protocol.Criterion{{Column: "T", Operator: ">", Value: "38"}}}
	_, err = spec.LoadSignedFile(path, spec.ListFieldColumns(), terms.Criteria...)
	require.ErrorContains(t, err, `no column is named "T"`)
	isEligible, _ := csvfile.HasEligibleRow(path, terms)
	require.True(t, isEligible, "the decision now agrees with the reader: update eligibility-reads-other-letter-case.md")
}

// This is an expected failure: it passes while journal/bugs/exclusion-reads-other-spelling.md is open.
func TestKnownBugExclusionReadsOtherSpelling(t *testing.T) {
	terms := &protocol.Terms{Criteria: []protocol.Criterion{{Column: "smoker", Operator: "!=", Value: "current"}}}
	for cell, expected := range map[string]bool{"current": false, "Current": true} {
		isEligible, err := csvfile.HasEligibleRow(writeFile(t, "smoker,pulse\n"+cell+",70\n"), terms)
		require.NoError(t, err)
		require.Equal(t, expected, isEligible, "cell %q: update exclusion-reads-other-spelling.md", cell)
	}
}
