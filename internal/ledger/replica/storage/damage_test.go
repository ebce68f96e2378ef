package storage

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// coldActor occurs only in one block of records, which neither a start nor a checkpoint reads.
const (
	coldActor   = "Zq7#cold!Xw9"
	recordCount = 1000
)

func openWithRecords(t *testing.T, options Options) *Storage {
	require.NoError(t, BootstrapMember(options, []*v1.Member{{Name: "ledger-0", Address: "host:1"}}, statemachine.MaxClusterVersion))
	s, _, err := Open(options)
	require.NoError(t, err)
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
	require.NoError(t, err)
	batch := new(peerv1.Batch)
	for i := range recordCount {
		patient := protocol.PatientID{1, byte(i), byte(i >> 8)}
		command := &v1.Command{Actor: "registrar", Kind: &v1.Command_Enroll{Enroll: &v1.Enroll{PatientId: patient[:], PublicKey: key.PublicKey()}}}
		if i == recordCount/2 {
			command.Actor = coldActor
		}
		data, err := proto.Marshal(command)
		require.NoError(t, err)
		batch.Commands = append(batch.Commands, data)
	}
	data, err := proto.Marshal(batch)
	require.NoError(t, err)
	entries := []*peerv1.LogEntry{{Term: 1, Index: s.GetLedger().GetState().AppliedIndex + 1, Data: data}}
	require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{Entries: entries}}))
	_, err = s.RunApplyTask(&core.ApplyTask{Entries: entries})
	require.NoError(t, err)
	_, err = s.FlushLedger(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, recordCount, s.GetLedger().GetState().Position)
	return s
}

func damageColdBlock(t *testing.T, disk vfs.FS) {
	const directory = "data/state/store-000001"
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(coldActor)); offset >= 0 {
			_, err := file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
			require.NoError(t, err)
			return
		}
	}
	require.FailNow(t, "no file contains coldActor")
}

func writeSnapshot(t *testing.T, s *Storage) ([]byte, error) {
	var stream bytes.Buffer
	err := s.WriteSnapshot(t.Context(), core.SnapshotTask{Header: new(peerv1.SnapshotHeader)}, &stream)
	return stream.Bytes(), err
}

func getPositionAfterRestart(t *testing.T, options Options) uint64 {
	s, _, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	return s.GetLedger().GetState().Position
}

func TestSenderOfSnapshotFindsItsDamagedBlock(t *testing.T) {
	options := newOptions(vfs.NewMem())
	s := openWithRecords(t, options)
	damageColdBlock(t, options.FS)
	_, err := writeSnapshot(t, s)
	require.ErrorIs(t, err, statemachine.ErrCorrupt)
	requireLatentDamage(t, s)
}

// requireLatentDamage closes s, which must keep working until its replica records the damage.
func requireLatentDamage(t *testing.T, s *Storage) {
	require.NoError(t, s.CheckLedger(), "the replica must continue until the other voters are a majority")
	_, err := s.FlushLedger(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, s.RecordDamage(s.GetSnapshotDamage()), statemachine.ErrCorrupt)
	require.NoError(t, s.Close())
	require.Zero(t, getPositionAfterRestart(t, s.options))
}

// A sender of an earlier release computes the stream's checksum over its damaged files.
func TestRecipientRefusesDamagedBlockAndKeepsItsState(t *testing.T) {
	options := newOptions(vfs.NewMem())
	s := openWithRecords(t, options)
	stream, err := writeSnapshot(t, s)
	require.NoError(t, err)
	stream[bytes.Index(stream, []byte(coldActor))] ^= 1
	_, headerBytes := protowire.ConsumeBytes(stream)
	stream = stream[:len(stream)-sha256.Size]
	checksum := sha256.Sum256(stream[headerBytes:])

	_, err = s.ReadSnapshot(bufio.NewReader(bytes.NewReader(append(stream, checksum[:]...))))
	require.ErrorContains(t, err, "block checksums")
	require.NoError(t, errors.Join(s.CheckLedger(), s.Close()))
	require.EqualValues(t, recordCount, getPositionAfterRestart(t, options))
}

// newFailingOptions fails as many reads of files with extension as failureCount says. It spares the files that follow a quarantine.
func newFailingOptions(extension string) (options Options, failureCount *atomic.Int64) {
	disk := vfs.NewMem()
	options, failureCount = newOptions(disk), new(atomic.Int64)
	options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, QuarantineDirectoryName) {
			failureCount.Store(0)
		}
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && filepath.Ext(op.Path) == extension && failureCount.Add(-1) >= 0 {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	return options, failureCount
}

const permanentFailureCount = 1 << 30

func TestOnlyPersistentReadFailureAtStartIsQuarantined(t *testing.T) {
	for _, extension := range []string{".log", ".sst"} {
		t.Run(extension, func(t *testing.T) {
			options, failureCount := newFailingOptions(extension)
			require.NoError(t, openWithRecords(t, options).Close())
			failureCount.Store(1)
			require.EqualValues(t, recordCount, getPositionAfterRestart(t, options))

			failureCount.Store(permanentFailureCount)
			options.HasPeers = false
			_, _, err := Open(options)
			require.ErrorIs(t, err, syscall.EIO)
			options.HasPeers, options.DetectOtherMajority = true, func() bool { return false }
			_, _, err = Open(options)
			require.ErrorIs(t, err, syscall.EIO)
			options.DetectOtherMajority = func() bool { return true }
			require.Zero(t, getPositionAfterRestart(t, options))
		})
	}
}

func TestReadFailureWhileRunningIsFatal(t *testing.T) {
	for name, readLedger := range map[string]func(*Storage) error{
		"snapshot": func(s *Storage) error { _, err := writeSnapshot(t, s); return err },
		"records":  func(s *Storage) error { _, err := s.GetLedger().ListRecords(0, recordCount, 1<<20); return err },
	} {
		t.Run(name, func(t *testing.T) {
			for laterFailureCount, expectedPosition := range map[int64]uint64{0: recordCount, permanentFailureCount: 0} {
				options, failureCount := newFailingOptions(".sst")
				s := openWithRecords(t, options)
				failureCount.Store(permanentFailureCount)
				require.Error(t, readLedger(s))
				require.ErrorIs(t, s.CheckLedger(), syscall.EIO)
				require.NoError(t, s.Close())
				failureCount.Store(laterFailureCount)
				require.Equal(t, expectedPosition, getPositionAfterRestart(t, options))
			}
		})
	}
}

// The ballast has blocks but no size, so its copy has no blocks.
func TestCopiedBallastIsAllocatedAgain(t *testing.T) {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 40})
	require.NoError(t, disk.MkdirAll("data", 0o700))
	require.NoError(t, createBallast(disk, "data/"+ballastName, 0))
	options, allocationCount := newOptions(disk), 0
	options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate && filepath.Base(op.Path) == ballastName {
			allocationCount++
		}
		return nil
	}))
	s, _, err := Open(options)
	require.NoError(t, err)
	s.AdjustBallast()
	require.NoError(t, s.Close())
	require.Equal(t, 1, allocationCount)
}
