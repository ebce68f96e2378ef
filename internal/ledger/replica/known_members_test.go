package replica_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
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
			c.requireWaiting(first, "the addition of ledger-1")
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

func (c *testCluster) requireWaiting(s *testServer, expectedState string) {
	require.Eventually(c.t, func() bool {
		return s.IsServing() || strings.Contains(s.GetStatus().RecoveryState, expectedState)
	}, testTimeout, 5*time.Millisecond)
	require.Never(c.t, s.IsServing, time.Second, 5*time.Millisecond)
}

// moveData leaves the original at the returned path, as a move to a new disk does.
func (c *testCluster) moveData(s *testServer) string {
	originalPath := s.config.Directory + "-original"
	require.NoError(c.t, os.Rename(s.config.Directory, originalPath))
	require.NoError(c.t, os.CopyFS(s.config.Directory, os.DirFS(originalPath)))
	return originalPath
}

func TestOriginalDataFromBeforeGrowthWaitsForLaterMembers(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	first := c.servers[0]
	c.stopServer(first)
	originalPath := c.moveData(first)
	c.startServer(first)
	c.growCluster(func() {})
	for _, s := range c.servers {
		c.stopServer(s)
	}
	require.NoError(t, os.RemoveAll(first.config.Directory))
	require.NoError(t, os.Rename(originalPath, first.config.Directory))
	c.startServer(first)
	c.requireWaiting(first, "the addition of ledger-1")
}

func TestUnusedCopyOfSingleReplicaStartsOnlyWithItsMembersFile(t *testing.T) {
	for _, hasFile := range []bool{false, true} {
		c := &testCluster{t: t, ctx: t.Context(), nodes: nodetest.NewCluster(t, 1, 1)}
		s := c.addServer(c.nodes.Ledgers[0])
		require.NoError(t, replica.BootstrapDirectory(vfs.Default, s.config.Directory, s.node.Name, s.node.ListLedgerMembers()))
		c.moveData(s)
		if !hasFile {
			require.NoError(t, os.RemoveAll(s.config.KnownMembersPath))
		}
		if c.startServer(s); hasFile {
			c.waitUntilHealthy()
		} else {
			c.requireWaiting(s, "has never run")
		}
	}
}

func TestDamagedMembersFileIsReplaced(t *testing.T) {
	c := newTestCluster(t, 3, nil)
	s := c.servers[0]
	c.stopServer(s)
	require.NoError(t, os.WriteFile(s.config.KnownMembersPath, []byte("z"), 0o600))
	c.startServer(s)
	c.waitUntilVotersAreStored(s)
}

func (c *testCluster) waitUntilVotersAreStored(s *testServer) {
	require.Eventually(c.t, func() bool {
		known, err := node.LoadKnownMembers(s.config.KnownMembersPath, s.config.Cluster)
		return err == nil && len(known.VoterNames) == 3
	}, testTimeout, 5*time.Millisecond)
}

func TestUnusedOriginalWaitsForLaterMembers(t *testing.T) {
	c := &testCluster{t: t, ctx: t.Context(), nodes: nodetest.NewCluster(t, 1, 1)}
	s := c.addServer(c.nodes.Ledgers[0])
	require.NoError(t, replica.BootstrapDirectory(vfs.Default, s.config.Directory, s.node.Name, s.node.ListLedgerMembers()))
	c.seeds = s.node.ListLedgerMembers()
	added := c.addServer(c.nodes.AddNode(t, pki.RoleLedger))
	c.startServer(s)
	c.requireWaiting(s, "the addition of ledger-1")
	c.startServer(added)
	require.Eventually(t, s.IsServing, testTimeout, 5*time.Millisecond, "ledger-1 shows that it never was a member")
}

func TestUnreadableMembersFileIsReplacedOnlyBesideAMajority(t *testing.T) {
	c := newTestCluster(t, 3, nil)
	s := c.servers[0]
	c.stopServer(s)
	// Reading a directory fails with an I/O error.
	require.NoError(t, os.RemoveAll(s.config.KnownMembersPath))
	require.NoError(t, os.Mkdir(s.config.KnownMembersPath, 0o700))
	s.config.DetectOtherMajority = func([]string) bool { return false }
	_, err := replica.Start(s.config)
	require.ErrorContains(t, err, s.config.KnownMembersPath)
	require.DirExists(t, s.config.KnownMembersPath)

	s.config.DetectOtherMajority = func([]string) bool { return true }
	c.startServer(s)
	c.waitUntilVotersAreStored(s)
}

func TestDataWithUnstartedLearnersWaitsForKnownVoters(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	first := c.servers[0]
	for range 2 {
		added := c.addServer(c.nodes.AddNode(t, pki.RoleLedger))
		require.NoError(t, first.AddMember(c.ctx, added.node.Name, added.node.Address, nil))
	}
	c.enrollPatients(first, 1)
	c.stopServer(first)
	originalPath := c.moveData(first)
	c.startServer(first)
	require.Eventually(t, first.IsServing, testTimeout, 5*time.Millisecond, "the learners have never voted")
	for _, s := range c.servers[1:] {
		c.startServer(s)
		require.NoError(t, first.AddMember(c.ctx, s.node.Name, s.node.Address, nil))
	}
	c.waitUntilHealthy()
	c.waitUntilVotersAreStored(first)
	c.enrollPatients(first, 1)
	for _, s := range c.servers {
		c.stopServer(s)
	}
	require.NoError(t, os.RemoveAll(first.config.Directory))
	require.NoError(t, os.Rename(originalPath, first.config.Directory))
	c.startServer(first)
	c.requireWaiting(first, "the addition of ledger-1")
	for _, s := range c.servers[1:] {
		c.startServer(s)
	}
	c.waitUntilHealthy()
	c.checkHistory(c.servers...)
}

func TestCopyOfSingleVoterPromotesOnlyLearnersThatItAdmitted(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	first, learner := c.servers[0], c.addServer(c.nodes.AddNode(t, pki.RoleLedger))
	var areModelsRepaired atomic.Bool
	learner.config.AreModelsRepaired = areModelsRepaired.Load
	c.startServer(learner)
	require.NoError(t, first.AddMember(c.ctx, learner.node.Name, learner.node.Address, nil))
	require.Eventually(t, learner.IsServing, testTimeout, 5*time.Millisecond)
	c.enrollPatients(first, 1)
	c.stopServer(first)
	c.moveData(first)
	areModelsRepaired.Store(true)
	c.startServer(first)
	require.Eventually(t, func() bool {
		return first.IsServing() && strings.Contains(learner.GetStatus().RecoveryState, "waiting to be added")
	}, testTimeout, 5*time.Millisecond)
	require.Len(t, first.ListMembers(), 1)

	require.NoError(t, first.AddMember(c.ctx, learner.node.Name, learner.node.Address, nil))
	c.waitUntilHealthy()
	c.checkHistory(c.servers...)
}

func TestServingReplicaClearsOnlyItsOwnStoredIncarnation(t *testing.T) {
	c := newTestCluster(t, 3, nil)
	for index, s := range c.servers[:2] {
		c.waitUntilVotersAreStored(s)
		require.NoError(t, node.UpdateKnownMembers(s.config.KnownMembersPath, s.config.Cluster, func(known *node.KnownMembers) {
			known.Incarnation, known.AddedNames = s.GetStatus().Member.GetIncarnation()+uint64(index), []string{"ledger-9"}
		}))
	}
	loadKnownMembers := func(s *testServer) node.KnownMembers {
		known, err := node.LoadKnownMembers(s.config.KnownMembersPath, s.config.Cluster)
		require.NoError(t, err)
		return known
	}
	require.Eventually(t, func() bool { return loadKnownMembers(c.servers[0]).Incarnation == 0 }, testTimeout, 5*time.Millisecond)
	require.Equal(t, []string{"ledger-9"}, loadKnownMembers(c.servers[0]).AddedNames)
	require.NotZero(t, loadKnownMembers(c.servers[1]).Incarnation)
}
