// Package storage owns a replica's data directory: the Raft log, the ledger,
// snapshots in transit and the disk reserve. It carries out the core's storage
// tasks synchronously, for the production runtime and the simulation alike.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Names in the data directory.
const (
	LogDirectoryName        = "raft"
	StateDirectoryName      = "state"
	QuarantineDirectoryName = "quarantine"
	snapshotDirectoryName   = "snapshots"
	lockName                = "LOCK"
)

const defaultMaxLoadedLogBytes = 512 << 20

// Options configures a Storage.
type Options struct {
	FS        vfs.FS
	Directory string
	// Name is the replica that the directory belongs to.
	Name    string
	Cluster protocol.ClusterID
	// PreviousClusters is as in statemachine.Options.
	PreviousClusters []protocol.ClusterID
	// HasPeers allows Open to set damaged data aside. The only replica keeps it and fails.
	HasPeers bool
	// DetectOtherMajority, unless nil, must confirm that a majority serves without this replica before Open
	// sets unreadable data aside. That data may be intact, and the cluster may be unable to continue without it.
	DetectOtherMajority func() bool
	// IgnoresWatermark is that of raftlog.Options. It also accepts a damaged MANIFEST, if the log has the entries that it omits.
	IgnoresWatermark bool
	SegmentBytes     int
	GetFileID        func(path string) (raftlog.FileID, error)
	// GetInodeUsage may be nil.
	GetInodeUsage func(path string) InodeUsage
	// MaxLoadedLogBytes is raftlog.Options.MaxLoadedBytes. It defaults to 512 MiB.
	MaxLoadedLogBytes int
	Logger            *slog.Logger
}

// Storage is an open data directory. RunWriteTask, RunApplyTask and FlushLedger each have one caller
// at a time. All methods except Close may run concurrently with each other.
type Storage struct {
	options Options
	lock    io.Closer
	log     *raftlog.Log
	ledger  *statemachine.Ledger
	// Numbers the temporary snapshot directories.
	transferCount atomic.Uint64
	removalMutex  sync.Mutex
	// partialMutex guards the directory partialName.
	partialMutex sync.Mutex
	// snapshotDamage is the damage of the ledger that SendSnapshot has found, if any.
	snapshotDamage atomic.Pointer[error]
	// hasCreatedBallast is false until this process has allocated the ballast. A copy of that file has no blocks.
	hasCreatedBallast atomic.Bool
}

func (o Options) getPath(names ...string) string {
	return o.FS.PathJoin(append([]string{o.Directory}, names...)...)
}

func (o Options) openLog() (*raftlog.Log, *raftlog.Content, error) {
	return raftlog.Open(raftlog.Options{
		FS: o.FS, Directory: o.getPath(LogDirectoryName), Cluster: o.Cluster, SegmentBytes: o.SegmentBytes, GetFileID: o.GetFileID,
		IgnoresWatermark: o.IgnoresWatermark, MaxLoadedBytes: cmp.Or(o.MaxLoadedLogBytes, defaultMaxLoadedLogBytes),
	}, o.Name)
}

// BootstrapMember prepares the directory of one member of a new cluster. Without options.Cluster, the first Open sets the cluster ID.
func BootstrapMember(options Options, members []*v1.Member, clusterVersion uint32) error {
	return BootstrapAfterEntry(options, members, clusterVersion, nil)
}

// BootstrapAfterEntry is BootstrapMember for a ledger that has applied the entries through base, unless that is nil.
func BootstrapAfterEntry(options Options, members []*v1.Member, clusterVersion uint32, base *peerv1.EntryID) error {
	record, err := core.NewBootstrapRecord(options.Name, members, clusterVersion)
	if err != nil {
		return err
	}
	if record.Snapshot = base; options.Cluster != (protocol.ClusterID{}) {
		record.Identity.ClusterId = options.Cluster[:]
	}
	for _, entry := range record.Entries {
		entry.Index += base.GetIndex()
	}
	record.HardState.Commit += base.GetIndex()
	if names, _ := options.FS.List(options.getPath(LogDirectoryName)); len(names) > 0 {
		return fmt.Errorf("%s already holds a Raft log", options.Directory)
	}
	log, _, err := options.openLog()
	if err != nil {
		return err
	}
	return errors.Join(log.AppendRecord(record), log.Close())
}

// Open opens or creates the directory, and applies the committed entries that
// the ledger lost in a crash. Damaged data is quarantined, which leaves an empty replica.
func Open(options Options) (*Storage, *raftlog.Content, error) {
	if err := durablevfs.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, nil, err
	}
	lock, err := options.FS.Lock(options.getPath(lockName))
	if err != nil {
		return nil, nil, fmt.Errorf("lock %s, which another process may be using: %w", options.Directory, err)
	}
	s := &Storage{options: options, lock: lock}
	s.AdjustBallast()
	if err := s.saveDivergedRevocations(); err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	content, err := s.loadContent()
	if statemachine.IsReadFailure(err) {
		if options.DetectOtherMajority != nil && !options.DetectOtherMajority() {
			return nil, nil, errors.Join(fmt.Errorf("keeping the unreadable data, because no majority serves without it: %w", err), s.Close())
		}
		// Only a failure that repeats is damage. Closing may fail for the same reason.
		_ = s.closeData()
		content, err = s.loadContent()
	}
	if isDamage(err) && options.HasPeers {
		if err = s.quarantineData(err); err == nil {
			content, err = s.loadContent()
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	return s, content, nil
}

func (s *Storage) loadContent() (*raftlog.Content, error) {
	if err := cmp.Or(s.checkDamageMarker(), s.checkReadFailureMarker()); err != nil {
		return nil, cmp.Or(s.checkStartSpace(), err)
	}
	return s.openData()
}

func (s *Storage) openData() (content *raftlog.Content, err error) {
	options := s.options
	if err := s.checkStartSpace(); err != nil {
		return nil, err
	}
	if s.log, content, err = options.openLog(); err != nil {
		return nil, err
	}
	ledgerOptions := statemachine.Options{
		FS: options.FS, Directory: options.getPath(StateDirectoryName), Cluster: options.Cluster, PreviousClusters: options.PreviousClusters, Logger: options.Logger,
		CheckDiskSpace: s.CheckDiskSpace,
	}
	// Opening the ledger deletes the tables that its MANIFEST does not list, so these checks come first.
	if err := statemachine.VerifyManifest(options.FS, ledgerOptions.Directory); err != nil && !options.IgnoresWatermark {
		return nil, err
	}
	stored, err := statemachine.ReadStoredState(ledgerOptions)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkLoggedWrites(content.Identity, content.Entries, stored.AppliedIndex), s.checkLogContinues(content, stored)); err != nil {
		return nil, err
	}
	if s.ledger, err = statemachine.Open(ledgerOptions); err != nil {
		return nil, err
	}
	if err := s.removeTransfers(); err != nil {
		return nil, err
	}
	if err := s.replayContent(content); err != nil || !options.HasPeers {
		return content, err
	}
	if err := s.saveUncommittedRevocations(content); err != nil {
		options.Logger.Warn("saving the revocations of uncommitted entries failed", "error", err)
	}
	return content, nil
}

// checkLogContinues returns an error unless the log, or the snapshot that it names, continues a ledger with state.
func (s *Storage) checkLogContinues(content *raftlog.Content, state statemachine.State) error {
	baseIndex, commitIndex := content.Base.GetIndex(), max(content.HardState.GetCommit(), state.AppliedIndex)
	if storedIndex := content.GetStoredBaseIndex(); state.AppliedIndex < storedIndex {
		if _, err := s.options.FS.Stat(s.getSnapshotPath(storedIndex)); err != nil {
			return fmt.Errorf("%w: it ends at index %d and the log begins after index %d", statemachine.ErrCorrupt, state.AppliedIndex, storedIndex)
		}
	}
	if commitIndex > content.GetLastIndex() {
		return fmt.Errorf("%w: it ends at index %d, before the committed index %d", raftlog.ErrCorrupt, content.GetLastIndex(), commitIndex)
	}
	if state.AppliedIndex > baseIndex {
		return checkAppliedEntry(content.Entries[state.AppliedIndex-baseIndex-1], state)
	}
	return nil
}

// GetLedger returns the ledger, which stays the same until Close.
func (s *Storage) GetLedger() *statemachine.Ledger {
	return s.ledger
}

// RunWriteTask carries out a task of the core. An error is fatal.
func (s *Storage) RunWriteTask(task *core.WriteTask) error {
	if err := s.log.AppendRecord(task.Record); err != nil || task.CompactIndex == 0 {
		return err
	}
	return s.log.CompactSegments(task.CompactIndex)
}

// PrepareSegment allocates the next log segment ahead of RunWriteTask.
func (s *Storage) PrepareSegment() error {
	return s.log.PrepareSegment()
}

// RunApplyTask carries out a task of the core and returns the results of each entry. An error is fatal.
func (s *Storage) RunApplyTask(task *core.ApplyTask) ([][]*v1.Result, error) {
	if task.Snapshot != nil {
		return nil, s.RecordDamage(s.restoreSnapshot(task.Snapshot.Index))
	}
	results := make([][]*v1.Result, len(task.Entries))
	for i, entry := range task.Entries {
		decoded, err := core.DecodeEntry(entry)
		if err == nil {
			results[i], err = s.ledger.ApplyEntry(decoded)
		}
		if err != nil {
			return nil, s.RecordDamage(err)
		}
	}
	return results, nil
}

// FlushLedger makes the ledger durable and returns the index through which it is.
// After an error that index is 0; the log still holds everything.
func (s *Storage) FlushLedger(ctx context.Context) (uint64, error) {
	governor.RequestCores()
	index, err := s.ledger.FlushEntries(ctx)
	return index, errors.Join(err, s.removeObsoleteSnapshots(), s.removePartialSnapshot())
}

// Close flushes the ledger and releases the directory.
func (s *Storage) Close() error {
	return errors.Join(s.closeData(), s.lock.Close())
}

func (s *Storage) closeData() error {
	var ledgerErr, logErr error
	if s.ledger != nil {
		ledgerErr = s.ledger.Close()
	}
	if s.log != nil {
		logErr = s.log.Close()
	}
	s.ledger, s.log = nil, nil
	return errors.Join(ledgerErr, logErr)
}
