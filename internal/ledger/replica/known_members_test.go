package replica_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// growCluster adds two voters to a cluster of one. It calls onProvisioned before they start.
func (c *testCluster) growCluster(onProvisioned func()) {
	added := []*testServer{c.addServer(c.nodes.AddNode(c.t, pki.RoleLedger)), c.addServer(c.nodes.AddNode(c.t, pki.RoleLedger))}
	onProvisioned()
	for _, s := range added {
		c.startServer(s)
		require.NoError(c.t, c.servers[0].AddMember(c.ctx, s.node.Name, s.node.Address, nil))
	}
	c.waitUntilHealthy()
	c.enrollPatients(c.servers[0], 1)
}

func (c *testCluster) damageLog(s *testServer) {
	c.stopServer(s)
	require.NoError(c.t, os.Truncate(filepath.Join(s.config.Directory, "raft", "0000000000000001.log"), 10))
}

func TestCopyFromBeforeGrowthWaitsForLaterMembers(t *testing.T) {
	for name, subdirectory := range map[string]string{"data directory": ".", "node directory": ".."} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, nil)
			first, copyDirectory := c.servers[0], t.TempDir()
			directory := filepath.Join(first.config.Directory, subdirectory)
			c.stopServer(first)
			c.growCluster(func() {
				require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
				c.startServer(first)
			})
			for _, s := range c.servers {
				c.stopServer(s)
			}
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(copyDirectory)))
			c.startServer(first)
			require.Eventually(t, func() bool {
				return first.IsServing() || strings.Contains(first.GetStatus().RecoveryState, "the addition of ledger-1")
			}, testTimeout, 5*time.Millisecond)
			require.Never(t, first.IsServing, time.Second, 5*time.Millisecond)
			c.startServer(c.servers[1])
			c.startServer(c.servers[2])
			c.waitUntilHealthy()
			c.checkHistory(c.servers...)
		})
	}
}

func TestQuarantineFollowsTheMembership(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	c.growCluster(func() {})
	first, last := c.servers[0], c.servers[2]
	c.damageLog(first)
	c.startServer(first)
	c.waitUntilHealthy()
	c.checkHistory(c.servers...)

	for _, s := range c.servers[:2] {
		require.Eventually(t, func() bool { return last.RemoveMember(c.ctx, s.node.Name, nil) == nil }, testTimeout, 5*time.Millisecond)
	}
	c.enrollPatients(last, 1)
	c.damageLog(last)
	_, err := replica.Start(last.config)
	require.ErrorIs(t, err, raftlog.ErrCorrupt)
	require.NoDirExists(t, filepath.Join(last.config.Directory, "quarantine"))
}
