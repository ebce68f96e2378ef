package storage

import (
	"bufio"
	"bytes"
	"io/fs"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

func newOptions(disk *vfs.MemFS) Options {
	return Options{
		FS: disk, Directory: "data", Name: "ledger-0", HasPeers: true, SegmentBytes: 4096, Logger: slog.New(slog.DiscardHandler),
		GetFileID: func(string) (raftlog.FileID, error) { return raftlog.FileID{}, nil },
	}
}

func openStorage(t testing.TB, disk *vfs.MemFS) *Storage {
	s, _, err := Open(newOptions(disk))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func openBootstrapped(t testing.TB, disk *vfs.MemFS) *Storage {
	require.NoError(t, BootstrapMember(newOptions(disk), []*v1.Member{{Name: "ledger-0", Address: "host:1"}}, statemachine.MaxClusterVersion))
	return openStorage(t, disk)
}

func createSnapshot(t testing.TB) []byte {
	var stream bytes.Buffer
	require.NoError(t, openBootstrapped(t, vfs.NewMem()).WriteSnapshot(t.Context(), core.SnapshotTask{Header: new(peerv1.SnapshotHeader)}, &stream))
	return stream.Bytes()
}

func TestRestartFinishesSnapshotThatTheLogNames(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openStorage(t, disk)
	header, err := s.ReadSnapshot(bufio.NewReader(bytes.NewReader(createSnapshot(t))))
	require.NoError(t, err)
	require.Zero(t, openStorage(t, disk.CrashClone(vfs.CrashCloneCfg{})).GetLedger().GetState().AppliedIndex)

	require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{Snapshot: header.LastEntry}}))
	require.Len(t, openStorage(t, disk.CrashClone(vfs.CrashCloneCfg{})).GetLedger().GetState().Membership.Members, 1)
}

func FuzzReadSnapshot(f *testing.F) {
	valid := createSnapshot(f)
	flipped := bytes.Clone(valid)
	flipped[len(flipped)/2] ^= 1
	f.Add(valid[:len(valid)-1])
	f.Add(valid[:len(valid)/2])
	f.Add(flipped)
	f.Add(bytes.Replace(valid, []byte("MANIFEST"), []byte("../../ab"), 1))
	f.Fuzz(func(t *testing.T, stream []byte) {
		disk := vfs.NewMem()
		_, err := openStorage(t, disk).ReadSnapshot(bufio.NewReader(bytes.NewReader(stream)))
		names, listErr := disk.List("data/snapshots")
		require.NoError(t, listErr)
		require.Equal(t, err != nil, len(names) == 0, "a refused snapshot must leave nothing, and an accepted one its directory")
	})
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	stream := createSnapshot(t)
	stream[len(stream)/2] ^= 1
	_, err := openStorage(t, vfs.NewMem()).ReadSnapshot(bufio.NewReader(bytes.NewReader(stream)))
	require.ErrorContains(t, err, "checksum")
}

func TestDamageFoundWhileRunningIsQuarantinedAtRestart(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.ErrorIs(t, openBootstrapped(t, disk).RecordDamage(statemachine.ErrCorrupt), statemachine.ErrCorrupt)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	require.Zero(t, openStorage(t, disk).GetLedger().GetState().AppliedIndex)
	names, err := disk.List("data/quarantine/1")
	require.NoError(t, err)
	require.Subset(t, names, []string{LogDirectoryName, StateDirectoryName})
}

func TestDiskSpaceIsReservedForConsentWrites(t *testing.T) {
	disk := vfs.NewMem()
	s := openStorage(t, disk)
	hasBallastWith := func(availableBytes uint64) bool {
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 40})
		s.AdjustBallast()
		_, err := disk.Stat("data/" + ballastName)
		return err == nil
	}
	require.True(t, hasBallastWith(1<<30))
	require.True(t, hasBallastWith(maxReservedBytes+100))
	require.NoError(t, s.CheckDiskSpace(100))
	require.ErrorIs(t, s.CheckDiskSpace(101), ErrDiskReserved)
	_, err := s.ReadSnapshot(bufio.NewReader(bytes.NewReader(createSnapshot(t))))
	require.NoError(t, err, "a replica takes no consent write without its snapshot")
	require.True(t, hasBallastWith(maxReservedBytes/4+100))
	require.NoError(t, s.checkSnapshotSpace(100), "a snapshot may use three quarters of the reserve")
	require.ErrorIs(t, s.checkSnapshotSpace(101), ErrDiskReserved)
	_, err = s.ReadSnapshot(bufio.NewReader(bytes.NewReader(createSnapshot(t))))
	require.ErrorIs(t, err, ErrDiskReserved)
	require.False(t, hasBallastWith(maxReservedBytes/4-1))
	require.False(t, hasBallastWith(maxReservedBytes/2))
}

func TestUnknownEntryHaltsWithoutQuarantine(t *testing.T) {
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil)
	encodeMessage := func(message proto.Message) []byte {
		data, err := proto.Marshal(message)
		require.NoError(t, err)
		return data
	}
	for name, entry := range map[string]*peerv1.LogEntry{
		"command":          {Data: encodeMessage(&peerv1.Batch{Commands: [][]byte{unknownField}})},
		"batch field":      {Data: unknownField},
		"cluster version":  {Data: encodeMessage(&peerv1.Batch{ClusterVersion: statemachine.MaxClusterVersion + 1})},
		"membership field": {MembershipChange: true, Data: encodeMessage(&raftpb.ConfChange{Context: unknownField})},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			s := openBootstrapped(t, disk)
			entry.Term, entry.Index = 1, s.GetLedger().GetState().AppliedIndex+1
			record := &peerv1.LogRecord{Entries: []*peerv1.LogEntry{entry}, HardState: &peerv1.HardState{Term: 1, Commit: entry.Index}}
			require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: record}))
			_, err := s.RunApplyTask(&core.ApplyTask{Entries: record.Entries})
			require.ErrorIs(t, err, statemachine.ErrUnsupported)

			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			_, _, err = Open(newOptions(disk))
			require.ErrorIs(t, err, statemachine.ErrUnsupported)
			_, err = disk.Stat("data/" + QuarantineDirectoryName)
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}
