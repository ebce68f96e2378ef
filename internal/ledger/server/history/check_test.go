package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFullCheckSatisfiesARequest(t *testing.T) {
	var checks fileChecks
	runChecks := func() (areFull []bool) {
		for range 2 {
			require.NoError(t, checks.runIfDue(func(isFull bool) error {
				areFull = append(areFull, isFull)
				return nil
			}))
		}
		return areFull
	}
	require.False(t, checks.requestCheck(time.Time{}))
	require.Equal(t, []bool{false}, runChecks())
	require.True(t, checks.requestCheck(time.Time{}))

	minTime := time.Now().Add(-time.Hour)
	require.False(t, checks.requestCheck(minTime))
	require.Equal(t, []bool{true}, runChecks())
	require.True(t, checks.requestCheck(minTime))
}
