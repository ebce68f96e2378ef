package storage

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

func TestKnownBugLogDirectoryThatIsAMountPointBlocksTheQuarantine(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.ErrorIs(t, openBootstrapped(t, disk).RecordDamage(statemachine.ErrCorrupt), statemachine.ErrCorrupt)
	options := newOptions(disk.CrashClone(vfs.CrashCloneCfg{}))
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && operation.Path == options.getPath(LogDirectoryName) {
			return syscall.EBUSY
		}
		return nil
	}))
	_, _, err := Open(options)
	require.ErrorIs(t, err, syscall.EBUSY, "if the replica now recovers, update mounted-raft-directory-blocks-recovery.md")
}
