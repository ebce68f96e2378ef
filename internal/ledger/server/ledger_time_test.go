package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestReportedTimeNeverDecreasesAcrossReplicasAndRestarts(t *testing.T) {
	t.Parallel()
	checkTimeNeverDecreases(t, func(c *testCluster, index int) (int64, error) {
		response, err := c.connectAs("", index).GetClusterInfo(c.ctx, new(fedfencev1.GetClusterInfoRequest))
		return response.GetCluster().GetTimeMs(), err
	})
}

func TestStatusTimeNeverDecreasesAcrossReplicasAndRestarts(t *testing.T) {
	t.Parallel()
	checkTimeNeverDecreases(t, func(c *testCluster, index int) (int64, error) {
		response, err := c.connectAs(pki.RoleOperator, index).GetClusterStatus(c.ctx, new(fedfencev1.GetClusterStatusRequest))
		return response.GetTimeMs(), err
	})
}

func checkTimeNeverDecreases(t *testing.T, fetchTimeMs func(c *testCluster, index int) (int64, error)) {
	c := startCluster(t)
	var previousMs int64
	readTime := func(index int) {
		var timeMs int64
		c.waitUntil(func() bool {
			var err error
			timeMs, err = fetchTimeMs(c, index)
			return err == nil
		})
		require.GreaterOrEqual(t, timeMs, previousMs)
		previousMs = timeMs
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
