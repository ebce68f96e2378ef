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
	}
	c.checkHistory(c.servers...)
}
