package writequeue

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullDiskBlocksTheWriterAndLosesNoBatch(t *testing.T) {
	const batchCount, paddingBytes = 200, 32 << 10
	var isFull, isStalled atomic.Bool
	isFull.Store(true)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && strings.HasSuffix(operation.Path, ".sst") {
			time.Sleep(time.Millisecond) // Pebble repeats a failed flush without a pause.
			return syscall.ENOSPC
		}
		return nil
	}))
	db, err := pebble.Open("", &pebble.Options{FS: fileSystem, DisableWAL: true, MemTableSize: 256 << 10, EventListener: &pebble.EventListener{
		BackgroundError: func(error) {},
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { isStalled.Store(true) },
	}})
	require.NoError(t, err)
	d := New(db)
	var writer sync.WaitGroup
	writer.Go(func() {
		for value := range uint64(batchCount) {
			d.queueCounter(t, value+1, paddingBytes)
		}
	})
	require.Eventually(t, func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return isStalled.Load() && d.queuedBytes > maxQueuedBytes
	}, time.Minute, time.Millisecond)
	require.Less(t, d.queuedCount.Load(), uint64(batchCount/2))

	isFull.Store(false)
	writer.Wait()
	require.EqualValues(t, batchCount, readCounter(t, d))
	require.NoError(t, d.Close())
}
