package replica_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestKnownBugExitAfterAFatalErrorWaitsForABlockedFlush(t *testing.T) {
	t.Parallel()
	var blocksTables, isBlocked, failsLog atomic.Bool
	unblocked := make(chan struct{})
	c := newTestCluster(t, 1, func(config *replica.Config) {
		config.RetainedLogBytes = 8 << 10
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch extension := filepath.Ext(operation.Path); {
			case blocksTables.Load() && operation.Kind == errorfs.OpCreate && extension == ".sst":
				isBlocked.Store(true)
				<-unblocked
			case failsLog.Load() && operation.Kind == errorfs.OpFileSyncData && extension == ".log":
				return errorfs.ErrInjected
			}
			return nil
		}))
	})
	defer close(unblocked)
	s := c.servers[0]
	blocksTables.Store(true)
	c.enrollPatients(s, 100)
	require.Eventually(t, isBlocked.Load, testTimeout, time.Millisecond)
	failsLog.Store(true)
	_, err := s.ProposeCommands(c.ctx, c.newEnrollment(protocol.NewID()))
	require.ErrorIs(t, err, errorfs.ErrInjected)
	<-s.WatchShutdown()
	failsLog.Store(false)

	var isClosed atomic.Bool
	go func() {
		_ = s.Close()
		isClosed.Store(true)
	}()
	require.Never(t, isClosed.Load, 500*time.Millisecond, 10*time.Millisecond, "if Close no longer waits, update fatal-error-waits-for-disk.md")
}
