package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCheckerAndProtocolKeepConsentOnlyForNarrowerDeclarations(t *testing.T) {
	typed := &protocol.Terms{
		Purpose: "research", Currency: "USD", MinContributorCount: 1, Texts: []protocol.Text{{Language: "en"}},
		Fields: []protocol.Field{{Name: "all", Columns: []string{"age", "sex", "weight"}}}, Criteria: []protocol.Criterion{{Column: "age", Operator: ">", Value: "1"}},
		Columns: []cells.Column{
			{Name: "age", Type: cells.TypeNumber}, {Name: "sex", Type: cells.TypeCategory, Values: []string{"F", "M"}},
			{Name: "weight", Type: cells.TypeNumber, Unit: "kg", Min: 1, Max: 300, MissingCodes: []string{"99"}},
		},
	}
	requireConsent := func(expected bool, signed, next *protocol.Terms) {
		var parsed []*terms
		for _, source := range []*protocol.Terms{signed, next} {
			document, err := source.Marshal()
			require.NoError(t, err)
			result, ok := parseTerms(document)
			require.True(t, ok)
			parsed = append(parsed, result)
		}
		require.Equal(t, [2]bool{expected, expected}, [2]bool{protocol.KeepsConsent(signed, next, true), parsed[0].keepsConsent(parsed[1], true)}, protocol.ListDifferences(signed, next))
	}
	for expected, changes := range map[bool][]func(*protocol.Terms){
		true: {
			func(t *protocol.Terms) { t.Columns[1].Values = []string{"F"} },
			func(t *protocol.Terms) { t.Columns[2].Min++ },
			func(t *protocol.Terms) { t.Columns[2].Max-- },
			func(t *protocol.Terms) { t.Columns[2].MissingCodes = []string{"99", "88"} },
			func(t *protocol.Terms) { t.Fields[0].Columns, t.Columns = t.Fields[0].Columns[:2], t.Columns[:2] },
		},
		false: {
			func(t *protocol.Terms) { t.Columns[0].Max = 120 },
			func(t *protocol.Terms) { t.Columns[1].Type, t.Columns[1].Values = cells.TypeText, nil },
			func(t *protocol.Terms) { t.Columns[2].Unit = "lb" },
			func(t *protocol.Terms) { t.Columns[2].DecimalSeparator = "," },
			func(t *protocol.Terms) { t.Columns[2].HasExactName = true },
			func(t *protocol.Terms) { t.Columns = nil },
		},
	} {
		for _, change := range changes {
			changed := typed.Clone()
			change(changed)
			requireConsent(expected, typed, changed)
			requireConsent(false, changed, typed)
		}
	}
	typed.Criteria = nil
	untyped := typed.Clone()
	untyped.Columns = nil
	requireConsent(true, untyped, typed)
	requireConsent(false, typed, untyped)
}
