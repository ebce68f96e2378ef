package replica

import (
	"bufio"
	"bytes"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
)

func TestReceivedSnapshotsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	startReplica := func(name string, disk vfs.FS) *Replica {
		r, err := Start(Config{Name: name, FS: disk, Directory: "data", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, r.Close()) })
		return r
	}
	senderDisk, disk := vfs.NewMem(), vfs.NewMem()
	require.NoError(t, BootstrapDirectory(senderDisk, "data", "ledger-0", []*v1.Member{{Name: "ledger-0", Address: "host:1"}}))
	var snapshot bytes.Buffer
	task := core.SnapshotTask{Header: &peerv1.SnapshotHeader{From: "ledger-0"}}
	require.NoError(t, startReplica("ledger-0", senderDisk).storage.WriteSnapshot(t.Context(), task, &snapshot))

	restoreGate := make(chan struct{})
	allowRestore := sync.OnceFunc(func() { close(restoreGate) })
	defer allowRestore()
	r := startReplica("ledger-1", errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, "state/incoming") {
			<-restoreGate
		}
		return nil
	})))
	r.transport.Close() // The replica has no Dial.
	receiveSnapshot := func() error {
		return peerHandler{r}.ReceiveSnapshot("ledger-0", bufio.NewReader(bytes.NewReader(snapshot.Bytes())), nil)
	}
	const ignoredPath = "data/snapshots/1000"
	require.NoError(t, disk.MkdirAll(ignoredPath, 0o700))
	require.NoError(t, receiveSnapshot())
	_, err := disk.Stat(ignoredPath)
	require.ErrorIs(t, err, fs.ErrNotExist)

	startTime := time.Now()
	require.ErrorContains(t, receiveSnapshot(), "not restored yet")
	require.GreaterOrEqual(t, time.Since(startTime), restoreWaitTimeout, "each refusal costs the sender a checkpoint")
	allowRestore()
	require.Eventually(t, func() bool { return len(r.ListMembers()) == 1 }, time.Minute, time.Millisecond)
}
