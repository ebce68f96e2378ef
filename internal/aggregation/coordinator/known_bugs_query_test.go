package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// A query has one round, and selects the full cohort although training has measured the link.
func TestKnownBugQuerySaturatesALinkOnWhichTrainingPublishes(t *testing.T) {
	countAnswers := func(linkCapacity int) uint64 {
		e := newLinkEnvironment(t, linkCapacity)
		_, publishedCount := e.runRounds(6)
		require.Positive(t, publishedCount)
		e.study.LastRound = &fedfencev1.Round{Number: 7, Query: new(fedfencev1.Query)}
		e.driver.getOpenQuotaLocked(e.study)
		return e.CollectShares(t.Context(), nil)[0].GetTotalWeight()
	}
	require.GreaterOrEqual(t, countAnswers(4*linkCohortSize), uint64(linkCohortSize))
	require.Zero(t, countAnswers(linkCohortSize/2), "if the query now gets answers, update stale-cohort-limit-truncates-query.md")
}
