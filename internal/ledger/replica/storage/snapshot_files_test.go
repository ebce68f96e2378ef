package storage

import (
	"bufio"
	"crypto/rand"
	"io"
	"math"
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// transferSnapshot closes the connection after maxBytes, and returns the bytes that arrived.
func transferSnapshot(t *testing.T, sender, recipient *Storage, maxBytes int64) (*peerv1.SnapshotHeader, int64, error) {
	sending, receiving := net.Pipe()
	var group sync.WaitGroup
	defer group.Wait()
	defer receiving.Close()
	group.Go(func() {
		_ = sender.SendSnapshot(t.Context(), core.SnapshotTask{Header: new(peerv1.SnapshotHeader)}, sending, sending)
		_ = sending.Close()
	})
	limited := &io.LimitedReader{R: receiving, N: maxBytes}
	header, err := recipient.ReceiveSnapshot(bufio.NewReader(limited), receiving)
	return header, maxBytes - limited.N, err
}

func TestInterruptedSnapshotResumesWithItsIntactFiles(t *testing.T) {
	const patientCount = 2000
	sender := openBootstrapped(t, vfs.NewMem())
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	entry := statemachine.Entry{Index: sender.GetLedger().GetState().AppliedIndex + 1}
	for range patientCount {
		enroll := &v1.Enroll{PatientId: new(protocol.NewID())[:], PublicKey: key.PublicKey()}
		entry.Commands = append(entry.Commands, &v1.Command{Actor: "registrar", Kind: &v1.Command_Enroll{Enroll: enroll}})
	}
	_, err = sender.GetLedger().ApplyEntry(entry)
	require.NoError(t, err)
	_, totalBytes, err := transferSnapshot(t, sender, openStorage(t, vfs.NewMem()), math.MaxInt64)
	require.NoError(t, err)

	for _, isCorrupt := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		recipient, _, err := Open(newOptions(disk))
		require.NoError(t, err)
		_, _, err = transferSnapshot(t, sender, recipient, totalBytes-100)
		require.Error(t, err)
		require.NoError(t, recipient.Close())
		names, err := disk.List("data/snapshots/partial")
		require.NoError(t, err)
		for i := 0; isCorrupt && i < len(names); i++ {
			file, err := disk.OpenReadWrite("data/snapshots/partial/"+names[i], vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte(rand.Text()), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}

		recipient = openStorage(t, disk)
		header, resumedBytes, err := transferSnapshot(t, sender, recipient, math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, isCorrupt, resumedBytes > totalBytes/10, "%d of %d bytes were sent again", resumedBytes, totalBytes)
		require.NoError(t, recipient.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{Snapshot: header.LastEntry}}))
		require.Equal(t, patientCount, openStorage(t, disk.CrashClone(vfs.CrashCloneCfg{})).GetLedger().GetPatientCount())
	}
}
