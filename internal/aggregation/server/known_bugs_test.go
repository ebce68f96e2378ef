package server

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// The quota file is a FIFO without a reader, so opening it blocks as on a stalled disk.
func TestKnownBugQuotaRequestWaitsForAStalledDiskAfterItsCancellation(t *testing.T) {
	files := &stateFiles{directory: t.TempDir()}
	path := files.getPath(quotaFile, 1)
	require.NoError(t, unix.Mkfifo(path, 0o600))
	s := newServer(nodetest.NewCluster(t, 1, 1).Aggregators[0], nil, files)
	s.peers.httpClient.Transport = slowPeer{response: new(fedfencev1.RequestQuotaResponse)}
	// The fake clock keeps the call to the coordinator from timing out. It stops during a system call, so the waits use poll.
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{
			SnapshotStart: true, Position: new(uint64(1)), Studies: []*fedfencev1.Study{{Id: 1, Coordinator: "peer"}},
		}))
		s.view.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
			Aggregators: []*fedfencev1.AggregatorPresence{{Name: "peer", PeerAddress: "peer", ProcessId: 1}},
		}, time.Now(), time.Now())
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() {
			_, err := savingEnvironment{s.environment}.RequestQuota(ctx, &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1})
			result <- err
		}()
		for isSaving := false; !isSaving && len(result) == 0; _, isSaving = files.quotaFiles.Load(uint32(1)) {
			_, _ = unix.Poll(nil, 1)
		}
		cancel()
		_, _ = unix.Poll(nil, 200)
		isBlocked := len(result) == 0

		reader, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, <-result)
		require.True(t, isBlocked, "if the request now returns, update stalled-aggregator-disk-shortens-cohorts.md")
	})
}
