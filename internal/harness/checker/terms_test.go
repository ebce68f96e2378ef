package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestOnlyNarrowerTermsKeepConsent(t *testing.T) {
	parseChanged := func(change func(*protocol.Terms)) *terms {
		changed := newTerms()
		change(changed)
		document, err := changed.Marshal()
		require.NoError(t, err)
		_, ok := parseTerms(document[:len(document)-1])
		require.False(t, ok)
		parsed, ok := parseTerms(document)
		require.True(t, ok)
		return parsed
	}
	signed := parseChanged(func(*protocol.Terms) {})
	// The key holds the expected results without and with the reviewer's editorial mark.
	for expected, changes := range map[[2]bool][]func(*protocol.Terms){
		{true, true}: {
			func(t *protocol.Terms) { t.Compensation++ },
			func(t *protocol.Terms) { t.MinContributorCount++ },
			func(t *protocol.Terms) { t.Privacy.Budget-- },
			func(t *protocol.Terms) { t.Privacy.Charge-- },
			func(t *protocol.Terms) { t.Fields[0].Columns = t.Fields[0].Columns[1:] },
		},
		{false, true}: {
			func(t *protocol.Terms) { t.Texts[0].Description = "Licensed to insurers." },
			func(t *protocol.Terms) { t.Texts[0].FieldLabels = map[string]string{"ecg": "Steps"} },
		},
		{false, false}: {
			func(t *protocol.Terms) { t.Purpose = "marketing" },
			func(t *protocol.Terms) { t.Compensation-- },
			func(t *protocol.Terms) { t.MinContributorCount-- },
			func(t *protocol.Terms) { t.Privacy.Budget++ },
			func(t *protocol.Terms) { t.Privacy.Charge++ },
			func(t *protocol.Terms) { t.Privacy = protocol.Privacy{} },
			func(t *protocol.Terms) { t.Fields[0].Columns[0] = "diagnosis" },
			func(t *protocol.Terms) { t.Fields[0].Name = "genome" },
			func(t *protocol.Terms) {
				t.Criteria = []protocol.Criterion{{Column: "lead_1", Operator: ">", Value: "1"}}
			},
		},
	} {
		for index, change := range changes {
			next := parseChanged(change)
			require.Equal(t, expected, [2]bool{signed.keepsConsent(next, false), signed.keepsConsent(next, true)}, "change %d", index)
		}
	}
}

func TestNoiseBelowTheScaleOfItsChargeIsCaught(t *testing.T) {
	for sampledCharge, expectedCount := range map[uint64]int{charge: 0, charge * 11 / 10: 1} {
		c := new(checker)
		c.noise.addNoise(privacy.SampleNoise(noiseSeed, sampledCharge, 100_000), charge)
		c.checkNoiseScale()
		require.Equal(t, expectedCount, c.violationCount)
	}
}

func TestCriterionThatBecomesExactNeedsNewSignatures(t *testing.T) {
	parseCriteria := func(description string, criteria ...protocol.Criterion) *terms {
		source := protocol.NewScopeTerms(protocol.Scope{Purpose: "research", Fields: []string{"dose"}, Currency: "USD"}, "Title", description, 1)
		source.Criteria = criteria
		document, err := source.Marshal()
		require.NoError(t, err)
		parsed, ok := parseTerms(document)
		require.True(t, ok)
		return parsed
	}
	const description, labeled = "Description", "Description\n\ndose: Dose"
	for text, isQuoted := range map[string]bool{"dose != 2.5": false, "dose = 02": true, "dose != 2": false, "dose = 2": false, "dose > 2.5": false, "dose = high": false} {
		criterion, err := protocol.ParseCriterion(text)
		require.NoError(t, err)
		signed := parseCriteria(description, criterion)
		require.True(t, signed.keepsConsent(signed, false), text)
		require.True(t, signed.keepsConsent(parseCriteria(labeled, criterion), true), text)
		require.False(t, signed.keepsConsent(parseCriteria(labeled, criterion, protocol.NewCodeCriterion("dose")), true), text)
		if isQuoted {
			criterion.Value = `"` + criterion.Value + `"`
		}
		require.Equal(t, !isQuoted, signed.keepsConsent(parseCriteria(labeled, criterion), true), text)
	}
}
