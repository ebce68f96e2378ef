package query_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugOneDeviceMovesAMeanBeyondTheDeclaredRange(t *testing.T) {
	statistics := newStatistics(0)
	devices := append(slices.Repeat([]cells{{"age": {"50"}, "sex": {"F"}}}, 9), cells{"age": {"1600000"}, "sex": {"F"}})
	file := runQuery(t, statistics, computeVectors(t, statistics.ComputeValues, devices...), 0, 0)
	mean, err := strconv.ParseFloat(formatEstimates(t, file)["age: mean"], 64)
	require.NoError(t, err)
	require.Greater(t, mean, 1000*statistics.Columns[0].Max, "if the value is now bounded, update one-device-determines-query.md")
}
