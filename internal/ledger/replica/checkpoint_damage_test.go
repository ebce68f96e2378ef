package replica_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// An export reports damage as a snapshot does, and does not depend on which replica leads.
func TestReplicaWithADamagedCheckpointServesUntilTheOthersAreAMajority(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	damaged, healthy, absent := c.servers[0], c.servers[1], c.servers[2]
	c.enrollPatients(damaged, 10)
	c.checkHistory(c.servers...)
	c.stopServer(absent)
	require.NoError(t, os.WriteFile(findFile(t, damaged.config.Directory, "state/*/OPTIONS-*"), []byte("[Options]\n  comparer=damaged\n"), 0o600))
	require.ErrorIs(t, damaged.ExportCheckpoint(c.ctx, io.Discard), statemachine.ErrCorrupt)
	require.Eventually(t, damaged.IsDataDamaged, testTimeout, 5*time.Millisecond)
	c.checkHistory(damaged, healthy)
	require.NoError(t, damaged.GetError())

	c.startServer(absent)
	select {
	case <-damaged.WatchShutdown():
	case <-c.ctx.Done():
		require.FailNow(t, "the damaged replica did not stop")
	}
	require.ErrorIs(t, damaged.GetError(), statemachine.ErrCorrupt)
	require.FileExists(t, filepath.Join(damaged.config.Directory, "state", "DAMAGED"))
	c.stopServer(damaged)
	c.startServer(damaged)
	require.DirExists(t, filepath.Join(damaged.config.Directory, "quarantine"))
	c.checkHistory(c.servers...)
}
