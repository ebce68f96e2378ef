package privacy

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckUtilityNamesTheSmallestSufficientChanges(t *testing.T) {
	checkSettings := func(epsilon, maxContributions, parameterCount, cohortSize int) error {
		budget, charge, err := ComputeBudget(float64(epsilon), uint64(maxContributions))
		require.NoError(t, err)
		return CheckUtility(Plan{Budget: budget, Charge: charge, ParameterCount: parameterCount, CohortSize: uint32(cohortSize)})
	}
	refusal := checkSettings(4, 35, 9349, 200)
	require.Error(t, refusal)
	for _, c := range []struct {
		pattern string
		check   func(value, shortfall int) error
	}{
		{`cohort_size: (\d+)`, func(value, shortfall int) error { return checkSettings(4, 35, 9349, value-shortfall) }},
		{`max_contributions: (\d+)`, func(value, shortfall int) error { return checkSettings(4, value+shortfall, 9349, 200) }},
		{`epsilon: (\d+)`, func(value, shortfall int) error { return checkSettings(value-shortfall, 35, 9349, 200) }},
		{`at most (\d+) parameters`, func(value, shortfall int) error { return checkSettings(4, 35, value+shortfall, 200) }},
	} {
		require.Regexp(t, c.pattern, refusal.Error())
		value, err := strconv.Atoi(regexp.MustCompile(c.pattern).FindStringSubmatch(refusal.Error())[1])
		require.NoError(t, err)
		require.NoError(t, c.check(value, 0), c.pattern)
		require.Error(t, c.check(value, 1), c.pattern)
	}
	require.NoError(t, CheckUtility(Plan{ParameterCount: 1e6, CohortSize: 1}), "a study without privacy has no noise")
}
