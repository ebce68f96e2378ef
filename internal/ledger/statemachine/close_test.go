package statemachine

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// closeWithFlushHook applies an entry and closes the ledger, with onCreate before the creation of each table file.
// It reports whether the entry was stored, and the error of Close.
func closeWithFlushHook(t *testing.T, onCreate func() error) (isStored bool, closeErr error) {
	m := newMachine(t)
	require.NoError(t, m.ledger.Close())
	options := m.ledger.options
	options.FS = errorfs.Wrap(m.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return onCreate()
		}
		return nil
	}))
	ledger, err := Open(options)
	require.NoError(t, err)
	index := ledger.GetState().AppliedIndex + 1
	_, err = ledger.ApplyEntry(Entry{Index: index})
	require.NoError(t, err)
	closeErr = ledger.Close()
	m.openLedger(t)
	defer m.ledger.Close()
	return m.ledger.GetState().AppliedIndex == index, closeErr
}

func TestCloseWaitsForASlowFlush(t *testing.T) {
	t.Parallel()
	delayFlush := sync.OnceFunc(func() { time.Sleep(closeFlushRetryDuration + time.Second) })
	isStored, err := closeWithFlushHook(t, func() error {
		delayFlush()
		return nil
	})
	require.NoError(t, err)
	require.True(t, isStored)
}

func TestCloseReportsWhyAFlushKeepsFailing(t *testing.T) {
	t.Parallel()
	isStored, err := closeWithFlushHook(t, func() error { return syscall.ENOSPC })
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.False(t, isStored)
}
