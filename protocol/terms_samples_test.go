package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

func newSampleTerms() *Terms {
	terms := NewScopeTerms(Scope{Purpose: "research", Currency: "USD"}, "Title", "Text", 0)
	terms.Fields = []Field{{"heart", []string{"pulse", "ecg_0", "ecg_1"}}}
	terms.Criteria = []Criterion{{Column: "born", Operator: "<", Value: "1980-01-01"}}
	terms.Columns = []cells.Column{
		{Name: "pulse", Type: cells.TypeNumber, Unit: "/min"}, {Name: "born", Type: cells.TypeDate},
		{Name: "ecg_0", Type: cells.TypeNumber, Unit: "uV"}, {Name: "ecg_1", Type: cells.TypeNumber, Unit: "uV"},
	}
	terms.Samples = SampleTable{RowCount: 5, Sources: []SampleSource{
		{Column: "pulse", Code: "40443-4", Aggregate: AggregateMean, WindowDays: 30}, {Column: "born", Code: BirthDateCode, Aggregate: AggregateLatest},
		{Column: "ecg", Code: "11524-6", Aggregate: AggregateSegment, WindowDays: 90, Length: 2, RateHz: 128},
	}}
	terms.ModelGraph.MemoryBytes = 1
	return terms
}

func TestSampleSourcesAreSignedAndEachChangeNeedsASignature(t *testing.T) {
	document, err := newSampleTerms().Marshal()
	require.NoError(t, err)
	signed, err := ParseTerms(document)
	require.NoError(t, err)
	require.ElementsMatch(t, newSampleTerms().Samples.Sources, signed.Samples.Sources)
	require.Empty(t, ListDifferences(signed, newSampleTerms()))
	require.Equal(t, 119, signed.Samples.CountDays(signed.Samples.Sources[2]))
	for size := range document {
		_, err := ParseTerms(document[:size])
		require.Error(t, err)
	}
	for _, change := range []func(*SampleTable){
		func(s *SampleTable) { *s = SampleTable{} }, func(s *SampleTable) { s.RowCount++ },
		func(s *SampleTable) { s.Sources[0].Code = "8867-4" }, func(s *SampleTable) { s.Sources[0].Aggregate = AggregateMax },
		func(s *SampleTable) { s.Sources[0].WindowDays++ }, func(s *SampleTable) { s.Sources[0].OffsetDays++ }, func(s *SampleTable) { s.Sources[2].RateHz++ },
	} {
		next := newSampleTerms()
		change(&next.Samples)
		require.NoError(t, next.Validate())
		require.ErrorContains(t, CheckNarrowing(signed, next), "samples.")
	}
}

func TestInvalidSampleSourcesAreRefusedByName(t *testing.T) {
	for message, change := range map[string]func(*Terms){
		"check digit":           func(t *Terms) { t.Samples.Sources[0].Code = "40443-5" },
		`aggregate is "median"`: func(t *Terms) { t.Samples.Sources[0].Aggregate = "median" },
		"window has 0 days":     func(t *Terms) { t.Samples.Sources[0].WindowDays = 0 },
		"takes no window":       func(t *Terms) { t.Samples.Sources[1].WindowDays = 1 },
		`"pulse" has no code`:   func(t *Terms) { t.Samples.Sources = t.Samples.Sources[1:] },
		`"ecg_2" has samples`:   func(t *Terms) { t.Samples.Sources[2].Length++ },
		"expected a UCUM code":  func(t *Terms) { t.Columns[0].Unit = "" },
		"gives a date":          func(t *Terms) { t.Samples.Sources[0].Aggregate = AggregateDate },
		"have 0 rows":           func(t *Terms) { t.Samples.RowCount = 0 },
		"expected a date":       func(t *Terms) { t.Criteria[0].Value = "1980-02-30" },
		"expected a decimal":    func(t *Terms) { t.Columns[1].Type = cells.TypeNumber },
	} {
		terms := newSampleTerms()
		change(terms)
		require.ErrorContains(t, terms.Validate(), message)
	}
}

func TestCriterionComparesTheLocalDateOfATimestamp(t *testing.T) {
	criterion, err := ParseEligibilityCriterion("visit >= 2024-03-01")
	require.NoError(t, err)
	for cell, expected := range map[string]bool{
		"2024-03-01": true, "2024-03-01T00:10:00+07:00": true, "2025-01-01 08:00:00 -0800": true,
		"2024-02-29T23:50:00-08:00": false, "": false, "01/04/2024": false, "2024-04-31": false, "20240401": false,
	} {
		require.Equal(t, expected, criterion.MatchesCell(cell), cell)
	}
	_, err = ParseEligibilityCriterion("visit >= 01/03/2024")
	require.ErrorContains(t, err, "2024-03-31")
}
