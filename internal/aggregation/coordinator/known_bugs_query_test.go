package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// A query has one round, and selects the full cohort although training has measured the link.
func TestKnownBugQuerySaturatesALinkOnWhichTrainingPublishes(t *testing.T) {
	publishesQuery := func(linkCapacity int) bool {
		e := newLinkEnvironment(t, linkCapacity)
		_, publishedCount := e.runRounds(6)
		require.Positive(t, publishedCount)
		e.study.LastRound = &fedfencev1.Round{Number: 7, Query: new(fedfencev1.Query)}
		e.driver.getOpenQuotaLocked(e.study)
		require.NoError(t, e.driver.finishRound(t.Context(), e.study))
		return e.published != nil
	}
	require.True(t, publishesQuery(4*linkCohortSize))
	require.False(t, publishesQuery(linkCohortSize/2), "if the query now has a result, update stale-cohort-limit-truncates-query.md")
}
