package statemachine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	memTableBytes = 16 << 20
	// diskFullRetryDelay precedes the one retry of a write that found no space. The replica
	// releases its ballast meanwhile, and Pebble would otherwise repeat a failed flush without a pause.
	diskFullRetryDelay = 500 * time.Millisecond
)

// store is one Pebble database with the in-memory tables loaded from it.
// RestoreCheckpoint replaces the store as a whole.
type store struct {
	db   *database
	head atomic.Pointer[head]
	// segments outlives the store.
	segments *segment.Store
	catalog  catalog

	// lifetime ends, with a cause, when the store fails, is replaced or is closed.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// references counts the goroutines that use db, other than ApplyEntry.
	references sync.WaitGroup
	// indexSignal wakes the audit indexer.
	indexSignal chan struct{}

	patientCount  atomic.Int64
	recentEffects recentEffects

	// tableMutex guards the next five fields, which can be one entry ahead of head.
	tableMutex sync.RWMutex
	tableHead  *head
	patients   patientTable
	// mandates is indexed by study ID minus 1.
	mandates []mandateTable
	// restorePosition is that of the last restore from a backup, or 0.
	restorePosition uint64
	// hasRejectedGrant holds the patients with a row in rejectedGrantTable.
	hasRejectedGrant map[protocol.PatientID]bool
	// closureTimes has the ledger time at which each closed account was closed.
	closureTimes map[protocol.PatientID]int64

	// keys, too, can be one entry ahead of head.
	keys keyTable

	// summaries and manifests serve audits.
	summaries versionCache[versionSummary]
	manifests versionCache[*roaring.Bitmap]

	// frontier holds the roots of the Merkle tree's maximal complete subtrees,
	// from left to right. Only ApplyEntry uses it.
	frontier []tlog.Hash
}

func newPebbleOptions(options Options, onCorruption func(error)) *pebble.Options {
	pebbleOptions := &pebble.Options{
		FS:                          vfs.OnDiskFull(options.FS, func() { time.Sleep(diskFullRetryDelay) }),
		Logger:                      pebbleLogger{options.Logger},
		FormatMajorVersion:          pebble.FormatVirtualSSTables,
		DisableWAL:                  true,
		CacheSize:                   maxCacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		// A compaction backlog slows reads rather than stopping revocations.
		L0StopWritesThreshold:      1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onCorruption(fmt.Errorf("%w: file %s: %w", ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return pebbleOptions
}

// openStore opens and loads the database in directory, and starts its audit indexer.
func openStore(options Options, segments *segment.Store, directory string, mustExist bool) (*store, error) {
	s := &store{db: &database{segments: segments}, segments: segments, indexSignal: make(chan struct{}, 1)}
	s.summaries.slotCount, s.manifests.slotCount = cachedSummaryCount, auditindex.BlockSize
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	pebbleOptions := newPebbleOptions(options, s.stop)
	pebbleOptions.ErrorIfNotExists = mustExist
	cache := newCacheSizer(pebbleOptions)
	defer pebbleOptions.Cache.Unref() // The database has its own reference.
	var err error
	if s.db.DB, err = pebble.Open(directory, pebbleOptions); err != nil {
		s.stop(err)
		return nil, classifyOpenError(err)
	}
	// Loading reads each block once, so it gets the smallest cache.
	cache.resizeCache(s)
	if err := cmp.Or(s.loadTables(), s.catalog.loadRows(s.db)); err != nil {
		return nil, errors.Join(s.reportError(err), s.closeDatabase())
	}
	cache.resizeCache(s)
	s.references.Go(func() { cache.resizeAfterFlushes(s) })
	s.references.Go(func() { s.runAuditIndexer(options.Logger) })
	return s, nil
}

func (s *store) releaseReference() { s.references.Done() }

// closeDatabase waits for the last reference. No new one may be taken.
func (s *store) closeDatabase() error {
	s.stop(ErrClosed)
	s.references.Wait()
	return s.db.Close()
}

// getFailure returns nil while the store is usable.
func (s *store) getFailure() error { return context.Cause(s.lifetime) }

// reportError returns err, marked with ErrCorrupt if it shows damaged data.
// Corruption stops the store, so that the replica replaces its state.
func (s *store) reportError(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, ErrCorrupt) && (pebble.IsCorruptionError(err) || errors.Is(err, auditindex.ErrCorrupt)) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if errors.Is(err, ErrCorrupt) {
		s.stop(err)
	}
	return err
}

// flushBatches makes every committed batch durable.
func (s *store) flushBatches(ctx context.Context) error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush ledger: %w", err)
	}
	select {
	case <-flushed:
		return nil
	case <-s.lifetime.Done():
		return fmt.Errorf("flush ledger: %w", s.getFailure())
	case <-ctx.Done():
		return fmt.Errorf("flush ledger: %w", ctx.Err())
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (p pebbleLogger) Infof(format string, arguments ...any) {
	p.logger.Debug("ledger storage", "message", fmt.Sprintf(format, arguments...))
}

func (p pebbleLogger) Errorf(format string, arguments ...any) {
	p.logger.Error("ledger storage", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot tell what is on disk.
func (p pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("ledger storage: " + fmt.Sprintf(format, arguments...))
}
