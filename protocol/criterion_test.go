package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCriterionMatchesCells(t *testing.T) {
	cells := []string{"", "39.9", "40", "4e1", "41", "inf", "F", "f", "TRUE"}
	for text, expected := range map[string][]string{
		"age >= 40": {"40", "4e1", "41"}, "age>40": {"41"}, "body mass < 40": {"39.9"}, "age <= 40": {"39.9", "40", "4e1"},
		"age == 40": {"40"}, "sex = F": {"F"}, "smoker = true": {"TRUE"}, "age != 40": {"39.9", "41"},
	} {
		criterion, err := protocol.ParseCriterion(text)
		require.NoError(t, err)
		require.Equal(t, expected, slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !criterion.MatchesCell(cell) }), text)
	}
	for _, text := range []string{"age", "age >=", ">= 40", "age => 40", "age <> 40", "age > forty", "40 <= age < 65", "age > 40 and sex = F"} {
		_, err := protocol.ParseCriterion(text)
		require.Error(t, err, text)
	}
}

func TestCriterionHasOneValue(t *testing.T) {
	for _, text := range []string{"sex != F or M", "sex = F, M", "sex = F|M", `sex != "F" or "M"`, "sex = [F]", "dx = I48*", "sex != Nam hoặc Nữ"} {
		_, err := protocol.ParseCriterion(text)
		require.ErrorContains(t, err, "several values", text)
	}
	for text, expected := range map[string]string{
		`race = "Black or African American"`: "Black or African American", "sex = “F”": "F", "dx = Parkinson's": "Parkinson's", "sex = Nu\u031b\u0303": "Nữ",
	} {
		criterion, err := protocol.ParseCriterion(text)
		require.NoError(t, err)
		require.Equal(t, expected, criterion.Value)
	}
}

func TestCriterionRefusesCharactersThatAnEditorAdded(t *testing.T) {
	for text, expected := range map[string]string{
		"pregnant != yes\u200b": `\u200b" has an invisible`, "smoker != every\u00a0day": "invisible", "pregnant != y\u00ades": "invisible",
		"pregnant != yes\u00a0# comment": "comment", "pregnant != ‹yes›": "several values", "sex != F\u00a0or M": "several values",
	} {
		_, err := protocol.ParseCriterion(text)
		require.ErrorContains(t, err, expected, text)
	}
	for value, expected := range map[string]string{
		"«yes»": "yes", "«\u00a0yes\u00a0»": "yes", "„yes“": "yes", "\u00a0\"yes\"": "yes", "\u00a0yes": "yes", `"ward #2"`: "ward #2", "Clinique «Nord»": "Clinique «Nord»",
		"می\u200cرود": "می\u200cرود", "មាន\u200bផ្ទៃ": "មាន\u200bផ្ទៃ", "\"yes\u200b\"": "yes\u200b",
	} {
		criterion, err := protocol.ParseCriterion("pregnant != " + value)
		require.NoError(t, err)
		require.Equal(t, expected, criterion.Value)
	}
}

func TestCriterionRefusesAnUnquotedDate(t *testing.T) {
	for _, date := range []string{"2024-03-15", "15/3/2024"} {
		_, err := protocol.ParseCriterion("visit != " + date)
		require.ErrorContains(t, err, "compares a date")
		criterion, err := protocol.ParseCriterion(`visit != "` + date + `"`)
		require.NoError(t, err)
		require.Equal(t, date, criterion.Value)
	}
}

func TestSignedCriterionIsExactOnlyForAColumnOfCodes(t *testing.T) {
	var versions []*protocol.Terms
	for _, isNumeric := range []bool{true, false} {
		criteria := []protocol.Criterion{{Column: "dose", Operator: "=", Value: "2.5"}, {Column: "site", Operator: "!=", Value: "1"}}
		if !isNumeric {
			criteria = append(criteria, protocol.NewCodeCriterion("dose"), protocol.NewCodeCriterion("site"))
		}
		document, err := (&protocol.Terms{
			Purpose: "research", Currency: "USD", MinContributorCount: 1, Fields: []protocol.Field{{Name: "dose", Columns: []string{"dose"}}},
			Criteria: criteria,
			Texts:    []protocol.Text{{Language: "en"}},
		}).Marshal()
		require.NoError(t, err)
		require.Contains(t, string(document), "fedfence/terms/1", "released devices parse no other format")
		terms, err := protocol.ParseTerms(document)
		require.NoError(t, err)
		dose, site := terms.Criteria[len(criteria)/2-1], terms.Criteria[len(criteria)/2]
		require.Equal(t, isNumeric, dose.MatchesCell("2.50"))
		require.Equal(t, !isNumeric, site.MatchesCell("A1"))
		require.False(t, site.MatchesCell("01"))
		require.True(t, site.MatchesCell("2"))
		versions = append(versions, terms)
	}
	require.ErrorContains(t, protocol.CheckNarrowing(versions[0], versions[1]), "criteria")
}
