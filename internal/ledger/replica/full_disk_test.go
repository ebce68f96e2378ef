package replica_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
)

// Writes fail as on a full copy-on-write file system, where even an overwrite needs space.
// Pebble's MANIFEST is exempt, because that failure ends the process, which is the test's own.
func TestFullDiskStopsReplicaAndLosesNothing(t *testing.T) {
	for roleIndex, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			var fullReplica atomic.Value
			c := newTestCluster(t, 3, func(config *replica.Config) {
				config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
					if isWrite && fullReplica.Load() == config.Name && !strings.Contains(operation.Path, "MANIFEST") {
						return fmt.Errorf("write %s: %w", operation.Path, syscall.ENOSPC)
					}
					return nil
				}))
			})
			servers := c.listByRole()
			target, other := servers[roleIndex], servers[2]
			c.enrollPatients(target, 50)
			fullReplica.Store(target.config.Name)
			c.enrollPatients(other, 50)
			<-target.WatchShutdown()
			require.ErrorIs(t, target.GetError(), syscall.ENOSPC)
			require.NoError(t, target.server.Close())
			_ = target.Close() // It fails if the ledger has anything to flush, but must return.
			target.server = nil
			_, err := replica.Start(target.config)
			require.ErrorIs(t, err, syscall.ENOSPC)

			fullReplica.Store("")
			c.startServer(target)
			c.checkHistory(c.servers...)
			_, err = os.Stat(filepath.Join(target.config.Directory, "quarantine"))
			require.ErrorIs(t, err, os.ErrNotExist, "a full disk was taken for corruption")
		})
	}
}

// smallDisk has 256 MiB, of which 32 MiB are the reserve.
type smallDisk struct {
	vfs.FS
	usedBytes atomic.Uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 256<<20 - d.usedBytes.Load()}, nil
}

func TestClusterLacksSpaceOnceAMajorityHasOnlyItsReserve(t *testing.T) {
	t.Parallel()
	servers := newTestCluster(t, 3, func(config *replica.Config) { config.FS = &smallDisk{FS: vfs.Default} }).listByRole()
	for _, server := range servers[:2] {
		server.config.FS.(*smallDisk).usedBytes.Store(230 << 20)
	}
	require.Eventually(t, func() bool { return errors.Is(servers[2].CheckClusterDiskSpace(0), replica.ErrDiskReserved) }, time.Minute, 10*time.Millisecond)
	servers[0].config.FS.(*smallDisk).usedBytes.Store(0)
	require.Eventually(t, func() bool { return servers[2].CheckClusterDiskSpace(0) == nil }, time.Minute, 10*time.Millisecond)
}
