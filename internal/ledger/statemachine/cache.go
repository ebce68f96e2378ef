package statemachine

import "github.com/cockroachdb/pebble/v2"

// Pebble caches every block that it reads, and most blocks of versions and rounds
// are read once. What is read again is the filters, indexes and rows of patients,
// so the cache grows with them and not with the history. See journal/growth.md.
const (
	minBlockCacheBytes        = 2 << 20
	blockCacheBytesPerPatient = 512
	// maxCacheBytes includes the memtables, which Pebble charges to the cache.
	maxCacheBytes = 160 << 20
)

// cacheSizer limits Pebble's cache, whose capacity is fixed, by reserving the
// excess. A reservation allocates no memory.
type cacheSizer struct {
	cache              *pebble.Cache
	releaseReservation func()
	flushSignal        chan struct{}
}

// newCacheSizer sets options.Cache, whose first reference the caller must release.
func newCacheSizer(options *pebble.Options) *cacheSizer {
	c := &cacheSizer{cache: pebble.NewCache(options.CacheSize), releaseReservation: func() {}, flushSignal: make(chan struct{}, 1)}
	options.Cache = c.cache
	// A flush begins when a memtable is added, and ends when one is freed.
	signalFlush := func(pebble.FlushInfo) {
		select {
		case c.flushSignal <- struct{}{}:
		default:
		}
	}
	options.EventListener.FlushBegin, options.EventListener.FlushEnd = signalFlush, signalFlush
	return c
}

// resizeAfterFlushes follows the sizes of the memtables and the population until s stops.
func (c *cacheSizer) resizeAfterFlushes(s *store) {
	for {
		select {
		case <-c.flushSignal:
			c.resizeCache(s)
		case <-s.lifetime.Done():
			return
		}
	}
}

func (c *cacheSizer) resizeCache(s *store) {
	memTables := s.db.Metrics().MemTable
	sizeBytes := minBlockCacheBytes + blockCacheBytesPerPatient*s.patientCount.Load() + int64(memTables.Size+memTables.ZombieSize)
	c.releaseReservation()
	c.releaseReservation = c.cache.Reserve(int(max(0, maxCacheBytes-sizeBytes)))
	// Trimming locks each arena in turn, for a time that grows with the cache.
	if sizeBytes < maxCacheBytes/2 {
		releaseFreedBlocks()
	}
}
