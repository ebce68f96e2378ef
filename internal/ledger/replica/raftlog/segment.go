package raftlog

import (
	"errors"
	"fmt"
	"hash/fnv"

	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
)

const (
	segmentNameFormat = "%016d.log"
	spareName         = "spare"
	// The marker is never modified, so a new change time means that it was copied.
	markerName = "marker"
	// zeroBlockBytes is one page. Linux caches a larger write as one unit, all of which each later sync must visit.
	zeroBlockBytes = 4 << 10
)

func (l *Log) getPath(name string) string {
	return l.options.FS.PathJoin(l.options.Directory, name)
}

func (l *Log) getSegmentPath(number uint64) string {
	return l.getPath(fmt.Sprintf(segmentNameFormat, number))
}

// PrepareSegment allocates the next segment, so that AppendRecord does not have to.
func (l *Log) PrepareSegment() error {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	return l.createSpare()
}

func (l *Log) createSpare() error {
	if l.hasSpare {
		return nil
	}
	file, err := l.options.FS.Create(l.getPath(spareName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("allocate raft log segment: %w", err)
	}
	zeros := make([]byte, min(zeroBlockBytes, l.options.SegmentBytes))
	for offset := 0; offset < l.options.SegmentBytes && err == nil; offset += len(zeros) {
		_, err = file.WriteAt(zeros[:min(len(zeros), l.options.SegmentBytes-offset)], int64(offset))
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("allocate raft log segment: %w", err)
	}
	l.hasSpare = true
	return nil
}

// startSegment switches to a new segment. The segment gets its name only after
// its header is durable, and its predecessor is marked as continued only after that.
func (l *Log) startSegment() error {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	if err := l.createSpare(); err != nil {
		return err
	}
	l.hasSpare = false
	file, err := l.options.FS.OpenReadWrite(l.getPath(spareName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open raft log segment: %w", err)
	}
	number := l.getSegmentNumber() + 1
	size, err := l.publishSegment(file, number)
	if err == nil && l.file != nil {
		err = l.writeRecord(&peerv1.LogRecord{Continued: true})
	}
	err = errors.Join(err, closeFile(l.file))
	l.file, l.offset = file, size
	l.segments = append(l.segments, segment{number: number, previousIndex: l.lastEntry.GetIndex()})
	return err
}

func (l *Log) publishSegment(file vfs.File, number uint64) (headerSize int, err error) {
	fingerprint, err := l.computeFingerprint(l.getPath(spareName))
	if err != nil {
		return 0, err
	}
	headerSize, err = l.writeFrame(file, number, 0, &peerv1.LogRecord{
		Header: &peerv1.SegmentHeader{
			FormatVersion:     formatVersion,
			AllocatedBytes:    uint64(l.options.SegmentBytes),
			PreviousEntry:     l.lastEntry,
			PreviousEndOffset: uint64(l.offset),
		},
		FileFingerprint: fingerprint,
		Identity:        l.identity,
		HardState:       l.hardState,
		HasWatermark:    true,
	})
	if err != nil {
		return 0, err
	}
	if err := file.SyncData(); err != nil {
		return 0, fmt.Errorf("sync raft log segment %d: %w", number, err)
	}
	if err := l.options.FS.Rename(l.getPath(spareName), l.getSegmentPath(number)); err != nil {
		return 0, fmt.Errorf("rename raft log segment %d: %w", number, err)
	}
	return headerSize, durablevfs.SyncDirectory(l.options.FS, l.options.Directory)
}

// computeFingerprint digests the marker's inode and change time, which reveal a
// copied directory, and the segment's inode, which reveals a replacement of changed files only.
func (l *Log) computeFingerprint(segmentPath string) (uint64, error) {
	marker, markerErr := l.options.GetFileID(l.getPath(markerName))
	segmentID, segmentErr := l.options.GetFileID(segmentPath)
	if err := errors.Join(markerErr, segmentErr); err != nil {
		return 0, fmt.Errorf("read raft log file metadata: %w", err)
	}
	digest := fnv.New64a()
	_, _ = fmt.Fprintln(digest, marker.Inode, marker.ChangeTimeNs, segmentID.Inode)
	return digest.Sum64() | 1, nil
}

func (l *Log) createMarker() error {
	file, err := l.options.FS.Create(l.getPath(markerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("create raft log marker: %w", err)
	}
	return durablevfs.SyncDirectory(l.options.FS, l.options.Directory)
}
