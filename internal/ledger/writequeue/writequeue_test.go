package writequeue

import (
	"encoding/binary"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var counterKey = []byte("counter")

func openDatabase(t *testing.T, fileSystem vfs.FS) *DB {
	db, err := pebble.Open("", &pebble.Options{FS: fileSystem, DisableWAL: true})
	require.NoError(t, err)
	return New(db)
}

func (d *DB) queueCounter(t *testing.T, value uint64, paddingBytes int) uint64 {
	batch := d.NewBatch()
	require.NoError(t, batch.Set(counterKey, append(binary.BigEndian.AppendUint64(nil, value), make([]byte, paddingBytes)...), nil))
	number, err := d.QueueBatch(batch)
	require.NoError(t, err)
	return number
}

func readCounter(t *testing.T, reader pebble.Reader) uint64 {
	value, closer, err := reader.Get(counterKey)
	if !assert.NoError(t, err) {
		return 0
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(value)
}

func TestReadsAndFlushesIncludeQueuedBatches(t *testing.T) {
	fileSystem := vfs.NewMem()
	d := openDatabase(t, fileSystem)
	number := d.queueCounter(t, 1, 0)
	require.False(t, d.IsCommitted(number))
	require.EqualValues(t, 1, readCounter(t, d))
	require.True(t, d.IsCommitted(number))

	d.queueCounter(t, 2, 0)
	iterator, err := d.NewIter(nil)
	require.NoError(t, err)
	require.True(t, iterator.First())
	require.EqualValues(t, 2, binary.BigEndian.Uint64(iterator.Value()))
	require.NoError(t, iterator.Close())

	d.queueCounter(t, 3, 0)
	flushed, err := d.AsyncFlush()
	require.NoError(t, err)
	<-flushed
	require.NoError(t, d.Close())
	d = openDatabase(t, fileSystem)
	require.EqualValues(t, 3, readCounter(t, d))
	require.NoError(t, d.Close())
}

func TestSnapshotHasExactlyTheEarlierBatchesWhileTheQueueIsBounded(t *testing.T) {
	d := openDatabase(t, vfs.NewMem())
	var readers sync.WaitGroup
	for value := range uint64(2000) {
		number := d.queueCounter(t, value, int(value%7)*backgroundBytes/4)
		if value < 1000 {
			await := d.QueueSnapshot()
			readers.Go(func() {
				snapshot, err := await()
				assert.NoError(t, err)
				assert.Equal(t, value, readCounter(t, snapshot))
				assert.NoError(t, snapshot.Close())
			})
		}
		require.True(t, d.IsCommitted(max(number, 300)-300))
	}
	readers.Wait()
	require.NoError(t, d.Close())
}
