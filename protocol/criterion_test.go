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
		"age == 40.0": {"40", "4e1"}, "sex = F": {"F"}, "smoker = true": {"TRUE"}, "age != 40": {"39.9", "41", "inf", "F", "f", "TRUE"},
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
