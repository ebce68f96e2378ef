// Package statemachine is the deterministic state machine that Raft replicates, and
// its storage. It performs no network I/O, and no result depends on a clock:
// time is an input of ApplyEntry.
//
// Each accepted command becomes a Record at the next position. Records are the
// permanent history, and every other row can be derived from them, except those of final rejections.
//
// Invariants:
//   - An entry is one atomic Pebble batch that includes its Raft index. Pebble's
//     write-ahead log is off, so a crash returns the ledger to an earlier entry
//     boundary, at or after the last FlushEntries, and the caller applies the rest again.
//   - ApplyEntry only queues that batch. Package writequeue inserts it on another goroutine, and before any read.
//   - A command is first checked, which changes nothing, and then executed,
//     which cannot be rejected.
//   - A snapshot has the head, the rows and the in-memory tables of one entry. Package reader
//     answers reads from snapshots, and no error of a read stops the store.
//   - ApplyEntry waits only for readers of the in-memory tables, which do work
//     proportional to one patient or one manifest, and no I/O.
//   - Open and ApplyEntry read no segment. Other reads can fail with a *segment.MissingError.
//
// Reads answer from local state; the caller makes them linearizable. Messages
// that the ledger returns are shared and must not be modified.
package statemachine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Errors that callers test with errors.Is.
var (
	ErrNotFound = schema.ErrNotFound
	// ErrCorrupt means that stored data is damaged. If it stops the store, the state must be replaced from another replica.
	ErrCorrupt = schema.ErrCorrupt
	ErrClosed  = errors.New("ledger is closed")
)

// Options configure Open.
type Options struct {
	// FS defaults to vfs.Default.
	FS vfs.FS
	// Directory belongs to the ledger alone. It is created if it is missing.
	Directory string
	// Cluster is the ID that signed payloads must name.
	Cluster protocol.ClusterID
	// PreviousClusters are those that Cluster replaces, oldest first. The first is the exchange ID.
	PreviousClusters []protocol.ClusterID
	// CheckDiskSpace, unless nil, can refuse the write of a segment.
	CheckDiskSpace func(sizeBytes uint64) error
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// State describes the ledger after an entry.
type State struct {
	AppliedIndex uint64
	AppliedTerm  uint64
	// Position is that of the last record.
	Position uint64
	TimeMs   int64
	// Membership is never nil.
	Membership *fedfencev1.Membership
	// Metadata is the last non-nil Entry.Metadata.
	Metadata []byte
	// ClusterVersion is at least 1.
	ClusterVersion uint32
	IsBenchmark    bool
	// NodeTrust is nil before the first rotation of a secret. It must not be modified.
	NodeTrust *fedfencev1.NodeTrust
	// ArchiveKeys encrypt the object store, oldest first. They must not be modified.
	ArchiveKeys []*fedfencev1.ArchiveKey
	// AcceptedLosses has each item that a HistoryLoss names, until its repair. It must not be modified.
	AcceptedLosses map[HistoryItem]bool
	// UnreconciledRegistrars are the sorted names of those for whom grants wait after a restore. They must not be modified.
	UnreconciledRegistrars []string
	// LogArchive is nil before the cluster's first LogArchiveEvent. It must not be modified.
	LogArchive *fedfencev1.LogArchiveState
}

// GetClusterInfo describes the ledger at nowMs or at ledger time, whichever is later.
func (s State) GetClusterInfo(nowMs int64) *fedfencev1.ClusterInfo {
	return &fedfencev1.ClusterInfo{TimeMs: max(nowMs, s.TimeMs), ClusterVersion: s.ClusterVersion, Benchmark: s.IsBenchmark, AwaitsReconciliation: len(s.UnreconciledRegistrars) > 0}
}

// head is the immutable summary of the ledger after an entry.
type head struct {
	State
	// studies is indexed by study ID minus 1.
	studies     []studyHead
	credentials *credentialRegistry
	// superseded is closed once the next head is published.
	superseded chan struct{}
}

type studyHead struct {
	study *fedfencev1.Study
	// changePosition is at or after the last record that changed study.
	changePosition uint64
	// hasPartRows is set if the row of study omits its studyParts.
	hasPartRows bool
}

// getStudy returns nil for an unknown ID.
func (h *head) getStudy(id uint32) *fedfencev1.Study {
	if id == 0 || uint64(id) > uint64(len(h.studies)) {
		return nil
	}
	return h.studies[id-1].study
}

// Ledger is one replica's state machine. All methods are safe for concurrent use.
type Ledger struct {
	*reader.Reader
	options  Options
	segments *segment.Store

	// writeMutex serializes ApplyEntry, RestoreCheckpoint and Close, and guards the next three fields.
	writeMutex sync.Mutex
	// storeName is the subdirectory of the current store, which marker records on disk.
	storeName string
	marker    *atomicfs.Marker
	// directoryLock is nil after Close.
	directoryLock io.Closer

	// swapMutex orders new references to the current store against its retirement.
	swapMutex sync.RWMutex
	current   atomic.Pointer[store]
	// retirements counts replaced stores that wait for their last reader.
	retirements sync.WaitGroup

	// studiesChanged is closed and replaced, under writeMutex, after a study changes.
	studiesChanged atomic.Pointer[chan struct{}]
}

// Open loads the ledger in options.Directory, or creates an empty one.
func Open(options Options) (*Ledger, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	l := &Ledger{options: options}
	l.Reader = reader.New(snapshotSource{l})
	l.studiesChanged.Store(new(make(chan struct{})))
	if err := l.openDirectory(); err != nil {
		return nil, errors.Join(fmt.Errorf("open ledger in %s: %w", options.Directory, err), l.closeDirectory())
	}
	return l, nil
}

// Close flushes the ledger, waits for reads in progress, and releases its files.
func (l *Ledger) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.directoryLock == nil {
		return nil
	}
	s := l.current.Load()
	var flushErr error
	if s.getFailure() == nil {
		flushErr = s.flushBeforeClose()
	}
	l.swapMutex.Lock()
	s.stop(ErrClosed)
	l.swapMutex.Unlock()
	l.retirements.Wait()
	return errors.Join(flushErr, s.closeDatabase(), l.closeDirectory())
}

// acquireStore returns the current store, which stays open until its release.
func (l *Ledger) acquireStore() (*store, error) {
	l.swapMutex.RLock()
	defer l.swapMutex.RUnlock()
	s := l.current.Load()
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	s.references.Add(1)
	return s, nil
}

// readStore runs read on the current store. An error of read does not stop the store.
func readStore[T any](l *Ledger, read func(*store) (T, error)) (T, error) {
	s, err := l.acquireStore()
	if err != nil {
		var zero T
		return zero, err
	}
	defer s.releaseReference()
	return read(s)
}

func (l *Ledger) getHead() *head { return l.current.Load().head.Load() }

// GetFailure returns the error that stopped the current store, or nil.
func (l *Ledger) GetFailure() error { return l.current.Load().getFailure() }

// GetState returns the state after the last applied entry.
func (l *Ledger) GetState() State { return l.getHead().State }

// GetPatientCount returns the number of enrolled patients. It can be one entry ahead of GetState.
func (l *Ledger) GetPatientCount() int { return int(l.current.Load().patientCount.Load()) }

// WaitForPosition returns once the record at position is applied.
func (l *Ledger) WaitForPosition(ctx context.Context, position uint64) error {
	for {
		s := l.current.Load()
		h := s.head.Load()
		if h.Position >= position {
			return nil
		}
		select {
		case <-h.superseded:
		case <-s.lifetime.Done():
			if l.current.Load() == s {
				return s.getFailure()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// WatchStudies returns a channel that is closed once the next change of a study,
// of its round, or of State.NodeTrust is readable.
func (l *Ledger) WatchStudies() <-chan struct{} { return *l.studiesChanged.Load() }

func (l *Ledger) announceStudyChange() { close(*l.studiesChanged.Swap(new(make(chan struct{})))) }
