package witness

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// stalledFile blocks Sync until release is closed.
type stalledFile struct {
	logFile
	release chan struct{}
}

func (f stalledFile) Sync() error {
	<-f.release
	return f.logFile.Sync()
}

func TestReplicaIsDisconnectedWhileItsDiskStalls(t *testing.T) {
	cluster, err := provision.CreateCluster(t.TempDir(), []provision.Node{
		{Role: pki.RoleLedger, Address: "127.0.0.1:1"},
		{Role: pki.RoleAggregator, Address: "127.0.0.1:2", PeerAddress: "127.0.0.1:3"},
	}, func(*node.Config) error { return nil })
	require.NoError(t, err)
	verifier, err := audit.NewVerifier(cluster)
	require.NoError(t, err)
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, os.Mkdir(getDataPath(config.Directory, ""), directoryMode))
	require.NoError(t, os.WriteFile(getDataPath(config.Directory, cosigningKeyFileName), make([]byte, ed25519.SeedSize), fileMode))
	s, err := openStore(t.Context(), config.Directory, verifier, config.Logger)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.log.closeFiles()) }()

	synctest.Test(t, func(t *testing.T) {
		exchange, err := client.New(cluster, client.Options{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no ledger") }})
		require.NoError(t, err)
		defer exchange.Close()
		// A snapshot is due, and syncs the hashes.
		release := make(chan struct{})
		s.log.hashes, s.replayDuration = stalledFile{s.log.hashes, release}, 2*s.snapshotThreshold
		ctx, cancel := context.WithCancel(t.Context())
		r := &replica{
			Config: config, settings: new(settings), pinned: cluster, exchange: exchange, store: s, list: new(protocol.WitnessList),
			changed: make(chan struct{}), stopFollowing: cancel,
		}
		result := make(chan error)
		go func() { result <- r.followLedger(ctx) }()
		time.Sleep(disconnectionTimeout - time.Second)
		beforeTimeout := r.getStatus()
		time.Sleep(2 * time.Second)
		afterTimeout := r.getStatus()
		close(release)
		time.Sleep(time.Second)
		afterRelease := r.getStatus()
		cancel()
		require.NoError(t, <-result)

		require.Equal(t, protocol.WitnessCosigning, beforeTimeout.State)
		require.Equal(t, protocol.WitnessDisconnected, afterTimeout.State)
		require.Contains(t, afterTimeout.Detail, "check its disk")
		require.Equal(t, protocol.WitnessCosigning, afterRelease.State)
	})
}

func TestReplicasWithDifferentBatchesCosignACommonRecentSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxBatchLength := rapid.Uint64Range(1, 5000).Draw(t, "maxBatchLength")
		minSize := rapid.Uint64Range(1, 30*maxBatchLength).Draw(t, "minSize")
		listSizes := func() (sizes []uint64) {
			for size := uint64(0); size < minSize; size = sizes[len(sizes)-1] {
				next := size + rapid.Uint64Range(1, maxBatchLength).Draw(t, "batchLength")
				sizes = append(sizes, listCosignedSizes(size, next)...)
				require.Equal(t, next, sizes[len(sizes)-1])
			}
			require.True(t, slices.IsSorted(sizes))
			return sizes
		}
		first, second, commonSize := listSizes(), listSizes(), uint64(0)
		for _, size := range first {
			if _, isCommon := slices.BinarySearch(second, size); isCommon {
				commonSize = size
			}
		}
		require.Greater(t, commonSize+2*maxBatchLength, minSize)
	})
}
