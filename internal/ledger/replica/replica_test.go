package replica_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestWritesSurviveRestartOfAll(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, replicaCount, nil)
			for _, s := range c.servers {
				c.enrollPatients(s, 50)
			}
			for _, s := range c.servers {
				c.stopServer(s)
			}
			for _, s := range c.servers {
				c.startServer(s)
			}
			c.enrollPatients(c.servers[0], 50)
			c.checkHistory(c.servers...)
			for i, s := range c.servers {
				holder, ok := s.GetModelHolder()
				require.True(t, ok)
				require.Equal(t, uint64(i+1), holder.RaftId, "an intact replica was replaced")
				require.Equal(t, s.ListMembers()[i].Incarnation, holder.Incarnation)
			}
		})
	}
}

func TestWritesResumeWithOneReplicaDead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	servers := c.listByRole()
	c.stopServer(servers[0])
	c.enrollPatients(servers[1], 50)
	c.stopServer(servers[1])

	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, servers[2].ReadBarrier(ctx), context.DeadlineExceeded)
	require.ErrorIs(t, servers[1].ReadBarrier(c.ctx), replica.ErrClosed)

	c.startServer(servers[1])
	c.enrollPatients(servers[1], 50)
	c.checkHistory(servers[1:]...)
}

func findFile(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return slices.Max(paths)
}

func TestDamagedReplicaRejoinsFromSnapshot(t *testing.T) {
	for name, scenario := range map[string]struct {
		damage        func(t *testing.T, directory, oldCopy string) error
		isQuarantined bool
	}{
		"empty": {damage: func(_ *testing.T, directory, _ string) error { return os.RemoveAll(directory) }},
		"older copy": {damage: func(t *testing.T, directory, oldCopy string) error {
			require.NoError(t, os.RemoveAll(directory))
			return os.Rename(oldCopy, directory)
		}},
		"truncated log": {isQuarantined: true, damage: func(t *testing.T, directory, _ string) error {
			return os.Truncate(findFile(t, directory, "raft/*.log"), 1000)
		}},
		"missing log": {isQuarantined: true, damage: func(_ *testing.T, directory, _ string) error {
			return os.RemoveAll(filepath.Join(directory, "raft"))
		}},
		"truncated state": {isQuarantined: true, damage: func(t *testing.T, directory, _ string) error {
			return os.Truncate(findFile(t, directory, "state/*/*.sst"), 10)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var areModelsRepaired atomic.Bool
			c := newTestCluster(t, 3, func(config *replica.Config) {
				config.RetainedLogBytes, config.AreModelsRepaired = 8<<10, areModelsRepaired.Load
			})
			target, other, oldCopy := c.servers[0], c.servers[1], filepath.Join(t.TempDir(), "copy")
			c.stopServer(target)
			require.NoError(t, os.CopyFS(oldCopy, os.DirFS(target.config.Directory)))
			c.startServer(target)
			for range 10 {
				c.enrollPatients(target, 100)
			}
			c.checkHistory(target)
			c.stopServer(target)
			require.NoError(t, scenario.damage(t, target.config.Directory, oldCopy))
			c.enrollPatients(other, 100)
			c.startServer(target)
			c.checkHistory(c.servers...)
			require.False(t, target.GetStatus().Member.Voter)
			areModelsRepaired.Store(true)
			c.waitUntilHealthy()
			_, err := os.Stat(filepath.Join(target.config.Directory, "quarantine", "1", "state"))
			require.Equal(t, scenario.isQuarantined, err == nil)

			c.stopServer(target)
			c.startServer(target)
			c.stopServer(other)
			c.enrollPatients(target, 10)
			c.checkHistory(target)
		})
	}
}

func TestOnlyReplicaKeepsDamagedData(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	s := c.servers[0]
	c.stopServer(s)
	segment := findFile(t, s.config.Directory, "raft/*.log")
	require.NoError(t, os.Truncate(segment, 1000))
	_, err := replica.Start(s.config)
	require.ErrorContains(t, err, "raft log is corrupt")
	require.FileExists(t, segment)
}

func TestDataDirectoryIsGuarded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	config := c.servers[0].config
	_, err := replica.Start(config)
	require.ErrorContains(t, err, "another process")
	require.ErrorContains(t, replica.BootstrapDirectory(vfs.Default, config.Directory, config.Name, c.seeds), "already holds")
	c.stopServer(c.servers[0])
	config.Name = "ledger-9"
	_, err = replica.Start(config)
	require.ErrorContains(t, err, "belongs to replica")
}

func TestFailedSyncStopsReplica(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	var failureCount atomic.Int32
	c := newTestCluster(t, 1, func(config *replica.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData && filepath.Ext(operation.Path) == ".log" {
				failureCount.Add(1)
				return errorfs.ErrInjected
			}
			return nil
		}))
	})
	s := c.servers[0]
	c.enrollPatients(s, 1)
	isFailing.Store(true)
	_, err := s.ProposeCommands(c.ctx, c.newEnrollment(protocol.NewID()))
	require.ErrorIs(t, err, errorfs.ErrInjected)
	<-s.WatchShutdown()
	require.False(t, s.IsServing())
	require.Equal(t, int32(1), failureCount.Load())
	isFailing.Store(false)
}

func TestMemberIsAddedAndRemoved(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	first := c.servers[0]
	c.enrollPatients(first, 10)
	added := c.addServer(c.nodes.AddNode(t, pki.RoleLedger))
	c.startServer(added)
	require.ErrorIs(t, first.AddMember(c.ctx, added.node.Name, "no port", nil), replica.ErrInvalidMembership)
	require.ErrorIs(t, first.AddMember(c.ctx, first.node.Name, added.node.Address, nil), replica.ErrInvalidMembership)
	require.ErrorIs(t, first.RemoveMember(c.ctx, added.node.Name, nil), replica.ErrInvalidMembership)
	require.NoError(t, first.AddMember(c.ctx, added.node.Name, added.node.Address, nil))
	c.waitUntilHealthy()
	require.NoError(t, first.RemoveMember(c.ctx, first.node.Name, nil))
	c.enrollPatients(added, 10)
	c.checkHistory(c.servers[1:]...)
	require.Len(t, added.ListMembers(), 3)
}

func TestProposalSizeIsLimited(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	follower := c.listByRole()[1]
	newCommand := func(sizeBytes int) *v1.Command { return &v1.Command{RequestId: make([]byte, sizeBytes)} }
	_, err := follower.ProposeCommands(c.ctx, newCommand(replica.MaxProposalBytes))
	require.ErrorContains(t, err, "above the limit")
	results, err := follower.ProposeCommands(c.ctx, newCommand(replica.MaxProposalBytes-16))
	require.NoError(t, err)
	require.NotNil(t, results[0].Rejection)
}
