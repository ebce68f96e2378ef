package storage

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// A restarted replica cannot tell its last acknowledged entry from an uncommitted one, and saves neither command for a resubmission.
func TestKnownBugClosureAndDeviceRemovalBeyondTheStoredCommitIndexAreNotSaved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openBootstrapped(t, disk)
	revocation := enrollRevokingPatient(t, s)
	closure := &v1.Command{
		Kind:     &v1.Command_RegistrarRevoke{RegistrarRevoke: &v1.RegistrarRevoke{ClosesAccount: true}},
		Validity: &v1.Validity{ClusterVersion: statemachine.MaxClusterVersion, ExpiryMs: 1},
	}
	removal := &v1.Command{Kind: &v1.Command_DeviceRemoval{DeviceRemoval: revocation.GetRevocation()}}
	appendCommands(t, s, false, closure, removal, revocation)
	var saved []*v1.Record
	require.NoError(t, openStorage(t, disk.CrashClone(vfs.CrashCloneCfg{})).DrainSavedRevocations(func(records []*v1.Record, _ bool) error {
		saved = append(saved, records...)
		return nil
	}))
	require.Len(t, saved, 1, "if all three commands are now saved, update resubmission-ends-later-grant.md")
	require.NotNil(t, saved[0].GetCommand().GetRevocation())
}

func TestKnownBugFailedTableSyncsDoNotStopTheStore(t *testing.T) {
	const expectedFailureCount = 3
	flushContext, cancelFlush := context.WithCancel(t.Context())
	defer cancelFlush()
	var remainingFailureCount atomic.Int64
	options := newOptions(vfs.NewCrashableMem())
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if !isSync || filepath.Ext(operation.Path) != ".sst" || remainingFailureCount.Load() <= 0 {
			return nil
		}
		if remainingFailureCount.Add(-1) == 0 {
			cancelFlush()
		}
		return syscall.EIO
	}))
	s := openAtClusterVersion(t, options, statemachine.MaxClusterVersion)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	revocation := enrollRevokingPatient(t, s)
	remainingFailureCount.Store(expectedFailureCount)

	const message = "if the first failed fsync now stops the store, update failed-table-sync-does-not-exit.md"
	_, err := s.FlushLedger(flushContext)
	require.NotErrorIs(t, err, syscall.EIO, message)
	require.LessOrEqual(t, remainingFailureCount.Load(), int64(0), message)
	commitCommands(t, s, revocation)
}

// Without a free inode, each creation of a file fails with ENOSPC while bytes are free.
// A goroutine of Pebble panics, so the start runs in a child process.
func TestKnownBugStartWithoutFreeInodesPanics(t *testing.T) {
	const childVariable = "FEDFENCE_TEST_WITHOUT_INODES"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, _ := child.CombinedOutput()
		require.Regexp(t, "panic: ledger storage: .*no space left on device", string(output),
			"if the start no longer panics, update inode-exhaustion-panics-replicas.md")
		return
	}
	disk := vfs.NewCrashableMem()
	commitRevocation(t, openBootstrapped(t, disk))
	options := newOptions(disk.CrashClone(vfs.CrashCloneCfg{}))
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, _, err := Open(options)
	require.NoError(t, err)
}
