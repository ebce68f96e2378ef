package storage

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

func TestKnownBugSnapshotIsRefusedWithinTheLastQuarterOfTheReserve(t *testing.T) {
	disk, snapshot := vfs.NewMem(), createSnapshot(t)
	s := openWithRecords(t, newOptions(disk))
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: maxReservedBytes / 4, TotalBytes: 1 << 40})
	require.Less(t, len(snapshot), maxReservedBytes/4/100)
	_, err := s.ReadSnapshot(bufio.NewReader(bytes.NewReader(snapshot)))
	require.ErrorIs(t, err, ErrDiskReserved, "if the snapshot is now accepted, update snapshot-refused-for-space.md")
}

func TestKnownBugBallastStaysOnAVolumeWithoutInodes(t *testing.T) {
	disk, inodes := vfs.NewMem(), InodeUsage{FreeCount: 1 << 19, TotalCount: 1 << 20}
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 40})
	options := newOptions(disk)
	options.GetInodeUsage = func(string) InodeUsage { return inodes }
	s := openWithRecords(t, options)
	s.AdjustBallast()
	inodes.FreeCount = 0
	s.AdjustBallast()
	_, err := disk.Stat(options.getPath(ballastName))
	require.NoError(t, err, "if a lack of inodes now releases the ballast, update inode-exhaustion-panics-replicas.md")
}

// The store's own reads, such as those of a compaction, do not wait until the other voters are a majority.
func TestKnownBugReadOfADamagedTableStopsTheSenderOfASnapshot(t *testing.T) {
	options := newOptions(vfs.NewMem())
	s := openWithRecords(t, options)
	damageColdBlock(t, options.FS)
	require.NoError(t, s.Close())
	s, _, err := Open(options) // The block cache is now empty.
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	_, err = writeSnapshot(t, s)
	require.ErrorIs(t, err, statemachine.ErrCorrupt)
	_, err = s.GetLedger().ListRecords(0, recordCount, 1<<30)
	require.ErrorContains(t, err, "checksum mismatch")
	require.ErrorIs(t, s.CheckLedger(), statemachine.ErrCorrupt, "if the replica now continues, update failed-checkpoint-ends-majority.md")
}
