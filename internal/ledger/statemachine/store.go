package statemachine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/base/malloc"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// memTableBytes holds the rows of the entries between two of a replica's flushes.
	memTableBytes = 32 << 20
	// cacheBytes includes the memtables, which Pebble charges to its block cache.
	cacheBytes = 192 << 20
	// diskFullRetryDelay precedes the one retry of a write that found no space. The replica
	// releases its ballast meanwhile, and Pebble would otherwise repeat a failed flush without a pause.
	diskFullRetryDelay = 500 * time.Millisecond
	// closeFlushRetryDuration is for how long Close lets Pebble repeat a failing flush, which it would do forever on a full disk.
	closeFlushRetryDuration = 5 * time.Second
	filterPolicy            = bloom.FilterPolicy(10)
)

// store is one Pebble database with the in-memory tables loaded from it.
// RestoreCheckpoint replaces the store as a whole.
type store struct {
	db          *archive.Database
	compactions *compactionScheduler
	head        atomic.Pointer[head]
	// commitMutex is held from an entry's first change of a table until its head is published. A snapshot opens under its read lock.
	commitMutex sync.RWMutex
	// modelMutex orders ArchiveModels against the replacement of the store.
	modelMutex sync.Mutex

	// lifetime ends, with a cause, when the store fails, is replaced or is closed.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// references counts the goroutines that use db, other than ApplyEntry.
	references sync.WaitGroup
	// indexSignal wakes the audit indexer.
	indexSignal chan struct{}
	// backgroundErrors is unbuffered, and gets the failures of flushes and compactions while a receiver waits.
	backgroundErrors chan error
	// lastArchivalPass is the last one that wrote no segment.
	lastArchivalPass atomic.Pointer[archivalPass]

	patientCount atomic.Int64
	readCaches   reader.Caches

	// tableMutex guards the fields before keys, which can be one entry ahead of head.
	tableMutex sync.RWMutex
	tableHead  *head
	patients   patientTable
	// mandates is indexed by study ID minus 1.
	mandates []mandateTable
	// restorePosition is that of the last restore from a backup, or 0.
	restorePosition uint64
	// hasRejectedGrant holds the patients with a row in RejectedGrantTable.
	hasRejectedGrant map[protocol.PatientID]bool
	// unauthenticatedHashes has the hash of each row of storeUnauthenticatedGrant as a string key, so that other writes read no row.
	unauthenticatedHashes    sync.Map
	hasUnauthenticatedHashes atomic.Bool
	// closures has each closed account.
	closures map[protocol.PatientID]accountClosure
	// cancellations has the patients whose invitation was cancelled before they enrolled.
	cancellations      map[protocol.PatientID]invitationCancellation
	removedDevices     map[patientDevice]bool
	expiringRejections expiringRejections

	// keys, too, can be one entry ahead of head.
	keys keyTable

	// frontier holds the roots of the Merkle tree's maximal complete subtrees,
	// from left to right. Only ApplyEntry uses it.
	frontier []tlog.Hash
	// queuedRecords, too, belongs to ApplyEntry.
	queuedRecords []queuedRecords
}

func newPebbleOptions(options Options, onCorruption func(error)) *pebble.Options {
	pebbleOptions := &pebble.Options{
		FS:                          vfs.OnDiskFull(monitoredFS{options.FS, onCorruption}, func() { time.Sleep(diskFullRetryDelay) }),
		Logger:                      pebbleLogger{options.Logger},
		FormatMajorVersion:          pebble.FormatVirtualSSTables,
		DisableWAL:                  true,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		// A compaction backlog slows reads rather than stopping revocations.
		L0StopWritesThreshold:      1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		// A flush writes one file on each side of splitAtRecords.
		TargetFileSizes: [7]int64{memTableBytes, 8 << 20},
		FlushSplitBytes: 1 << 30,
		EventListener: &pebble.EventListener{
			// The deletion of a table frees its cache blocks.
			TableDeleted: func(pebble.TableDeleteInfo) { malloc.ScheduleTrim() },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onCorruption(fmt.Errorf("%w: file %s: %w", schema.ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	pebbleOptions.Levels[0].FilterPolicy = filterPolicy
	pebbleOptions.Experimental.SpanPolicyFunc = splitAtRecords
	// A storm deletes mandates all over their table, which these compactions would rewrite again and again.
	pebbleOptions.Experimental.TombstoneDenseCompactionThreshold = -1
	// The backlog that compactionScheduler allows takes no second core.
	pebbleOptions.Experimental.L0CompactionConcurrency, pebbleOptions.Experimental.CompactionDebtConcurrency = 2*maxDeferredFlushCount, 8<<30
	return pebbleOptions
}

// splitAtRecords starts a file at the first record. The key range of a recent file then
// excludes all older records, so reading one of those does not visit it.
func splitAtRecords(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if records := schema.RecordTable.NewKey(); bytes.Compare(startKey, records) < 0 {
		endKey = records
	}
	return pebble.SpanPolicy{}, endKey, nil
}

// openStore opens and loads the database in directory, and starts its audit indexer.
func openStore(options Options, segments *segment.Store, directory string, mustExist bool) (*store, error) {
	s := &store{compactions: newCompactionScheduler(), indexSignal: make(chan struct{}, 1), backgroundErrors: make(chan error)}
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	pebbleOptions := newPebbleOptions(options, s.stop)
	pebbleOptions.ErrorIfNotExists = mustExist
	pebbleOptions.Experimental.CompactionScheduler, pebbleOptions.EventListener.FlushEnd = s.compactions, s.compactions.recordFlush
	pebbleOptions.EventListener.BackgroundError = func(err error) {
		pebbleOptions.Logger.Errorf("background error: %s", err)
		if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
			s.reportStorageFailure(err)
		}
		select {
		case s.backgroundErrors <- err:
		default:
		}
	}
	db, err := pebble.Open(directory, pebbleOptions)
	if err != nil {
		s.stop(err)
		return nil, classifyOpenError(err)
	}
	s.db, err = archive.LoadDatabase(db, segments)
	if err := cmp.Or(s.loadTables(), err); err != nil {
		return nil, errors.Join(s.reportError(err), s.closeDatabase())
	}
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
	if !errors.Is(err, schema.ErrCorrupt) && (pebble.IsCorruptionError(err) || errors.Is(err, auditindex.ErrCorrupt)) {
		err = fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
	}
	if errors.Is(err, schema.ErrCorrupt) {
		s.stop(err)
	}
	return err
}

// ErrStorageFailed reports a failed flush or compaction, which would otherwise be repeated without end.
var ErrStorageFailed = errors.New("the ledger's storage failed")

// reportStorageFailure stops the store, unless err is the exhaustion of a resource. The next start finds any damage.
func (s *store) reportStorageFailure(err error) {
	number, _ := errors.AsType[syscall.Errno](err)
	if !slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, number) {
		s.stop(fmt.Errorf("%w: %w", ErrStorageFailed, err))
	}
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
		return fmt.Errorf("flush ledger: %w", context.Cause(ctx))
	}
}

// flushBeforeClose is flushBatches until the first failure after closeFlushRetryDuration.
// A flush that is only slow has no timeout, because closing the database waits for it anyway.
func (s *store) flushBeforeClose() error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timer := time.AfterFunc(closeFlushRetryDuration, func() {
		select {
		case err := <-s.backgroundErrors:
			cancel(err)
		case <-ctx.Done():
		}
	})
	defer timer.Stop()
	return s.flushBatches(ctx)
}

type pebbleLogger struct{ logger *slog.Logger }

func (p pebbleLogger) Infof(format string, arguments ...any) {
	p.logger.Debug("ledger storage", "message", fmt.Sprintf(format, arguments...))
}

func (p pebbleLogger) Errorf(format string, arguments ...any) {
	p.logger.Error("ledger storage", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot tell what is on disk. A full disk is no defect, so it ends the process without a panic.
func (p pebbleLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if err, _ := argument.(error); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			// A server's logger queues its records, and the exit would drop them.
			fmt.Fprintf(os.Stderr, "fedfence: the ledger's disk has no free space or inodes: free some, and restart the replica: %v\n", err)
			os.Exit(1)
		}
	}
	panic("ledger storage: " + fmt.Sprintf(format, arguments...))
}
