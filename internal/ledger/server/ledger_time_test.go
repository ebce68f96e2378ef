package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestReportedTimeNeverDecreasesAcrossReplicasAndRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var previousMs int64
	readTime := func(index int) {
		var response *fedfencev1.GetClusterInfoResponse
		c.waitUntil(func() bool {
			var err error
			response, err = c.connectAs("", index).GetClusterInfo(c.ctx, new(fedfencev1.GetClusterInfoRequest))
			return err == nil
		})
		require.GreaterOrEqual(t, response.GetCluster().GetTimeMs(), previousMs)
		previousMs = response.GetCluster().GetTimeMs()
	}
	for index, endTime := 0, time.Now().Add(time.Second); previousMs < endTime.UnixMilli(); index++ {
		require.Less(t, time.Since(endTime), waitTimeout, "ledger time must advance")
		readTime(index % replicaCount)
	}
	for _, stopNode := range c.stopFuncs {
		stopNode()
	}
	// No two clocks agree.
	for index := range replicaCount {
		config := c.LoadNode(t, c.Ledgers[index].Name)
		config.ClockOffset = time.Duration(index) * time.Minute
		c.startNode(index, config)
	}
	for index := range replicaCount {
		readTime(index)
	}
}

func TestReadsDoNotWaitForSlowTimeCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refreshes timeRefreshes
		measureWait := func(ctx context.Context, commitDuration time.Duration) time.Duration {
			startTime := time.Now()
			err := refreshes.awaitCommit(ctx, func() bool { return false }, func() error {
				time.Sleep(commitDuration)
				return nil
			})
			require.Equal(t, ctx.Err(), err)
			return time.Since(startTime)
		}
		const fastCommit, slowCommit = 100 * time.Millisecond, 3 * time.Second
		require.Equal(t, timeRefreshTimeout, measureWait(t.Context(), slowCommit))
		require.Zero(t, measureWait(t.Context(), slowCommit), "the pending entry is overdue")
		time.Sleep(2 * slowCommit)
		require.Equal(t, fastCommit, measureWait(t.Context(), fastCommit))

		ctx, cancel := context.WithTimeout(t.Context(), fastCommit)
		defer cancel()
		require.Equal(t, fastCommit, measureWait(ctx, slowCommit))
		time.Sleep(slowCommit)
	})
}
