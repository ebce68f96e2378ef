package storage

import (
	"bufio"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// mountedFS fails the operations that Linux refuses if mountPath is a mount point.
type mountedFS struct {
	vfs.FS
	mountPath string
}

func (m mountedFS) isSameVolume(source, destination string) bool {
	return strings.HasPrefix(source, m.mountPath+"/") == strings.HasPrefix(destination, m.mountPath+"/")
}

func (m mountedFS) Rename(source, destination string) error {
	if source == m.mountPath {
		return syscall.EBUSY
	} else if !m.isSameVolume(source, destination) {
		return syscall.EXDEV
	}
	return m.FS.Rename(source, destination)
}

func (m mountedFS) Link(source, destination string) error {
	if !m.isSameVolume(source, destination) {
		return syscall.EXDEV
	}
	return m.FS.Link(source, destination)
}

func TestReplicaWithAMountedSubdirectoryRecoversFromASnapshot(t *testing.T) {
	for _, name := range []string{LogDirectoryName, StateDirectoryName, snapshotDirectoryName, QuarantineDirectoryName} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(vfs.NewMem())
			options.FS = mountedFS{options.FS, options.getPath(name)}
			s := openWithRecords(t, options)
			snapshot, err := writeSnapshot(t, s)
			require.NoError(t, err)
			for quarantineCount := 1; quarantineCount <= 2; quarantineCount++ {
				require.ErrorIs(t, s.MarkDiverged(statemachine.ErrCorrupt), statemachine.ErrCorrupt)
				require.NoError(t, s.Close())
				s, _, err = Open(options)
				require.NoError(t, err)
				require.Zero(t, s.GetLedger().GetState().AppliedIndex)
				require.Equal(t, quarantineCount, s.CountDivergedLedgers())

				header, err := s.ReadSnapshot(bufio.NewReader(bytes.NewReader(snapshot)))
				require.NoError(t, err)
				require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{Snapshot: header.LastEntry}}))
				_, err = s.RunApplyTask(&core.ApplyTask{Snapshot: header.LastEntry})
				require.NoError(t, err)
			}
			require.NoError(t, s.Close())
			require.EqualValues(t, recordCount, getPositionAfterRestart(t, options))
		})
	}
}

func TestFailedTableSyncIsFatalUnlessTheDiskIsFull(t *testing.T) {
	for failure, isFatal := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false} {
		t.Run(failure.Error(), func(t *testing.T) {
			var isFailing atomic.Bool
			options := newOptions(vfs.NewMem())
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
				if isSync && filepath.Ext(operation.Path) == ".sst" && isFailing.Swap(false) {
					return failure
				}
				return nil
			}))
			s := openAtClusterVersion(t, options, statemachine.MaxClusterVersion)
			enrollRevokingPatient(t, s)
			position := s.GetLedger().GetState().Position
			isFailing.Store(true)
			_, _ = s.FlushLedger(t.Context()) // Pebble's retry may succeed first.
			if isFatal {
				require.ErrorIs(t, s.CheckLedger(), failure)
			} else {
				require.NoError(t, s.CheckLedger())
			}
			require.NoError(t, s.Close())
			require.Equal(t, position, getPositionAfterRestart(t, options))
		})
	}
}

func TestInodesAreReservedForConsentWrites(t *testing.T) {
	options, inodes := newOptions(vfs.NewMem()), InodeUsage{FreeCount: maxReservedInodes, TotalCount: 1 << 20}
	options.GetInodeUsage = func(string) InodeUsage { return inodes }
	s := openWithRecords(t, options)
	require.NoError(t, s.CheckDiskSpace(0))
	inodes.FreeCount--
	require.ErrorIs(t, s.CheckDiskSpace(0), ErrDiskReserved)
	require.NoError(t, s.Close())

	inodes.FreeCount = minStartInodes - 1
	_, _, err := Open(options)
	require.ErrorContains(t, err, "is full: 7 inodes are free")
	inodes = InodeUsage{}
	require.EqualValues(t, recordCount, getPositionAfterRestart(t, options), "the file system has no limit")
}

func TestSenderWithoutItsOptionsFileReportsLatentDamage(t *testing.T) {
	options := newOptions(nil)
	options.FS, options.Directory = vfs.Default, t.TempDir()
	s := openWithRecords(t, options)
	paths, err := filepath.Glob(options.getPath(StateDirectoryName, "*", "OPTIONS-*"))
	require.NoError(t, err)
	require.NoError(t, options.FS.Remove(paths[0]))
	_, err = writeSnapshot(t, s)
	require.ErrorIs(t, err, syscall.ENOENT)
	requireLatentDamage(t, s)
}

func TestSenderWhoseCheckpointDoesNotOpenReportsLatentDamage(t *testing.T) {
	options := newOptions(nil)
	options.FS, options.Directory = vfs.Default, t.TempDir()
	s := openWithRecords(t, options)
	paths, err := filepath.Glob(filepath.Join(options.Directory, "state", "store-*", "OPTIONS-*"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte("[Options]\n  comparer=damaged\n"), 0o600))
	_, err = writeSnapshot(t, s)
	require.ErrorContains(t, err, "read checkpoint")
	requireLatentDamage(t, s)
}

func TestSenderWithADamagedManifestReportsLatentDamage(t *testing.T) {
	options := newOptions(vfs.NewMem())
	s := openWithRecords(t, options)
	file, err := options.FS.OpenReadWrite("data/state/store-000001/MANIFEST-000001", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 10)
	require.NoError(t, errors.Join(err, file.Close()))
	_, err = writeSnapshot(t, s)
	require.Error(t, err)
	requireLatentDamage(t, s)
}

func TestFailureOfTheSnapshotDirectoryIsNeitherFatalNorDamage(t *testing.T) {
	for _, failure := range []syscall.Errno{syscall.EROFS, syscall.EIO, syscall.ENOENT} {
		var isFailing atomic.Bool
		options := newOptions(vfs.NewMem())
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpMkdirAll {
				return &fs.PathError{Op: "mkdir", Path: operation.Path, Err: failure}
			}
			return nil
		}))
		s := openWithRecords(t, options)
		isFailing.Store(true)
		_, err := writeSnapshot(t, s)
		require.ErrorIs(t, err, failure)
		require.NoError(t, errors.Join(s.CheckLedger(), s.GetSnapshotDamage(), s.Close()))
	}
}

// Each creation of a file fails with ENOSPC although statfs reports free inodes. The start ends its process, so it runs in a child.
func TestStartWithoutFreeInodesExitsAndSucceedsOnceSomeAreFree(t *testing.T) {
	const directoryVariable = "FEDFENCE_TEST_DIRECTORY_WITHOUT_INODES"
	options := newOptions(nil)
	options.FS, options.Directory = vfs.Default, os.Getenv(directoryVariable)
	if options.Directory != "" {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		_, _, err := Open(options)
		require.FailNow(t, "Open returned", "error: %v", err)
	}
	options.Directory = t.TempDir()
	require.NoError(t, openWithRecords(t, options).Close())
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
	child.Env = append(os.Environ(), directoryVariable+"="+options.Directory)
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1", "%s", output)
	require.Contains(t, string(output), "disk has no free space or inodes")
	require.EqualValues(t, recordCount, getPositionAfterRestart(t, options))
}
