package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitTimeAdvancesTheStateWithoutARecord(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	for _, s := range c.servers {
		startTimeMs := time.Now().UnixMilli()
		require.Eventually(t, func() bool {
			return s.CommitTime(c.ctx) == nil && s.GetLedger().GetState().TimeMs > startTimeMs
		}, testTimeout, 5*time.Millisecond)
		// An idle leader also stores its time, but only every 5 s, so it cannot add an entry during each call.
		for range 5 {
			previousIndex := s.GetLedger().GetState().AppliedIndex
			require.Eventually(t, func() bool { return s.CommitTime(c.ctx) == nil }, testTimeout, 5*time.Millisecond)
			require.Greater(t, s.GetLedger().GetState().AppliedIndex, previousIndex)
		}
	}
	c.checkHistory(c.servers...)
}
