// Package raftlog stores a replica's identity, hard state and Raft entries.
//
// The log is a sequence of zero-filled segment files. An append overwrites and syncs
// a segment, and then the watermark file. The watermark distinguishes a damaged last
// record, which may have been acknowledged, from a torn write, which was not.
// The seal, an empty frame after the last record, shows that the watermark is synced. The next
// append overwrites it. Earlier releases, to which a replica can return during an upgrade, read only the seal.
package raftlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const formatVersion = 1

// ErrCorrupt reports that data which was once durable is damaged or missing.
var ErrCorrupt = errors.New("raft log is corrupt")

// ErrOtherCluster reports intact data of another cluster than the expected one.
var ErrOtherCluster = errors.New("the data belongs to another cluster: move it away, and use the data directory that 'init' or 'restore' created for this node")

// FileID is metadata that a copy of a file does not preserve.
type FileID struct {
	Inode                            uint64
	ChangeTimeNs, ModificationTimeNs int64
}

// Options configures a log.
type Options struct {
	FS           vfs.FS
	Directory    string
	Cluster      protocol.ClusterID
	SegmentBytes int
	GetFileID    func(path string) (FileID, error)
	// IgnoresWatermark is for salvaging the intact records of a copy that will never vote.
	IgnoresWatermark bool
	// MaxLoadedBytes, unless 0, bounds the memory of Content.Entries, by omitting the oldest committed ones.
	MaxLoadedBytes int
}

// Log is the writer. PrepareSegment and VerifySegments may run concurrently with the other methods,
// which may not run concurrently with each other. After an error the log must be closed.
type Log struct {
	options  Options
	segments []segment
	file     vfs.File
	offset   int
	buffer   []byte

	watermarkFile vfs.File
	// hasWatermark is set once a record says that the watermark file exists.
	hasWatermark bool
	// isFileClockConfirmed is set if the watermark's change time was not ahead of this process's clock when it was last read.
	isFileClockConfirmed bool

	// What the next segment header repeats.
	identity  *peerv1.Identity
	hardState *peerv1.HardState
	lastEntry *peerv1.EntryID

	// These bound the segments that VerifySegments reads.
	firstSegmentNumber atomic.Uint64
	syncedEnd          atomic.Pointer[watermark]

	spareMutex sync.Mutex
	hasSpare   bool
}

type segment struct {
	number uint64
	// Last index in the log when the segment was created.
	previousIndex uint64
}

// AppendRecord sets the WriteTimeNs of record, and makes it durable.
func (l *Log) AppendRecord(record *peerv1.LogRecord) error {
	if l.offset >= l.options.SegmentBytes {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	record.WriteTimeNs = time.Now().UnixNano()
	if err := l.writeRecord(record); err != nil {
		return err
	}
	l.trackRecord(record)
	l.publishSyncedEnd()
	return l.advanceWatermark()
}

func (l *Log) publishSyncedEnd() {
	l.syncedEnd.Store(&watermark{Segment: l.getSegmentNumber(), Offset: uint64(l.offset)})
}

// CompactSegments deletes segments that hold only entries at or below index, which the
// state machine must have made durable. Appends wait meanwhile, so it deletes
// at most maxRemovalCount, and leaves the others to later calls.
func (l *Log) CompactSegments(index uint64) error {
	const maxRemovalCount = 8
	return l.removeSegments(index, maxRemovalCount)
}

// CompactAllSegments is CompactSegments without its limit.
func (l *Log) CompactAllSegments(index uint64) error {
	return l.removeSegments(index, len(l.segments))
}

func (l *Log) removeSegments(index uint64, maxRemovalCount int) error {
	for count := 0; count < maxRemovalCount && len(l.segments) > 1 && l.segments[1].previousIndex <= index; count++ {
		l.firstSegmentNumber.Store(l.segments[1].number)
		if err := l.options.FS.Remove(l.getSegmentPath(l.segments[0].number)); err != nil {
			return fmt.Errorf("compact raft log: %w", err)
		}
		// One sync per removal: a crash must not leave a gap between segments.
		if err := durablevfs.SyncDirectory(l.options.FS, l.options.Directory); err != nil {
			return err
		}
		l.segments = l.segments[1:]
	}
	return nil
}

// Close releases the open files.
func (l *Log) Close() error {
	return errors.Join(closeFile(l.file), closeFile(l.watermarkFile))
}

func closeFile(file vfs.File) error {
	if file == nil {
		return nil
	}
	return file.Close()
}

func (l *Log) trackRecord(record *peerv1.LogRecord) {
	l.hasWatermark = l.hasWatermark || record.HasWatermark
	if record.Identity != nil {
		l.identity = record.Identity
	}
	if record.HardState != nil {
		l.hardState = record.HardState
	}
	if record.Snapshot != nil {
		l.lastEntry = record.Snapshot
	}
	if count := len(record.Entries); count > 0 {
		last := record.Entries[count-1]
		l.lastEntry = &peerv1.EntryID{Term: last.Term, Index: last.Index}
	}
}

func (l *Log) getSegmentNumber() uint64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[len(l.segments)-1].number
}

func (l *Log) writeRecord(record *peerv1.LogRecord) error {
	size, err := l.writeFrame(l.file, l.getSegmentNumber(), l.offset, record)
	if err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("sync raft log: %w", err)
	}
	l.offset += size
	return nil
}

func (l *Log) writeFrame(file vfs.File, number uint64, offset int, record *peerv1.LogRecord) (size int, err error) {
	if l.buffer, err = encodeFrame(l.buffer, number, offset, record); err != nil {
		return 0, err
	}
	if _, err := file.WriteAt(l.buffer, int64(offset)); err != nil {
		return 0, fmt.Errorf("write raft log: %w", err)
	}
	return len(l.buffer), nil
}
