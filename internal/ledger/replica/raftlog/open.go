package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
)

// Open reads the log in options.Directory, or creates one for the replica name.
// If the files are a copy, it durably sets Identity.RollbackSuspected.
// It changes no file if it returns ErrCorrupt or ErrOtherCluster.
func Open(options Options, name string) (*Log, *Content, error) {
	log := &Log{options: options, identity: &peerv1.Identity{Name: name}}
	content := new(Content)
	if err := log.loadSegments(content); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	log.firstSegmentNumber.Store(log.segments[0].number)
	log.publishSyncedEnd()
	content.Identity, content.HardState = log.identity, log.hardState
	return log, content, nil
}

func (l *Log) loadSegments(content *Content) error {
	if err := durablevfs.CreateDirectory(l.options.FS, l.options.Directory); err != nil {
		return err
	}
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return fmt.Errorf("list raft log: %w", err)
	}
	slices.Sort(names)
	expectedName := l.identity.Name
	var tail segmentTail
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err != nil || name != fmt.Sprintf(segmentNameFormat, number) {
			continue
		}
		if tail, err = l.readSegment(number, content); err != nil {
			return err
		}
	}
	if tail.continued {
		return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, l.getSegmentNumber()+1)
	}
	if storedID := l.identity.ClusterId; len(storedID) > 0 && !bytes.Equal(storedID, l.options.Cluster[:]) {
		return fmt.Errorf("%s names cluster %x, expected %v: %w", l.options.Directory, storedID, l.options.Cluster, ErrOtherCluster)
	}
	if l.identity.Name != expectedName {
		return fmt.Errorf("%s belongs to replica %q, not to %q", l.options.Directory, l.identity.Name, expectedName)
	}
	durableEnd, err := l.checkWatermark()
	if err != nil {
		return err
	}
	if !slices.Contains(names, markerName) {
		if err := l.createMarker(); err != nil {
			return err
		}
	}
	return l.openFiles(tail, durableEnd)
}

// openFiles records a suspected rollback before it writes the watermark, which removes the evidence.
func (l *Log) openFiles(tail segmentTail, durableEnd *watermark) error {
	if len(l.segments) > 0 {
		if err := l.resumeSegment(tail, durableEnd); err != nil {
			return err
		}
	}
	if err := l.openWatermark(); err != nil || l.hasWatermark {
		return err
	}
	if len(l.segments) == 0 {
		return l.startSegment()
	}
	return l.AppendRecord(&peerv1.LogRecord{HasWatermark: true})
}

// ScanUnloadedEntries reads the segments again, and calls visit in order with the committed entries that Open omitted.
// Those may begin with entries before Content.GetStoredBaseIndex.
func (l *Log) ScanUnloadedEntries(visit func(*peerv1.LogEntry) error) error {
	var unloaded []*peerv1.LogEntry
	reader, content := &Log{options: l.options}, &Content{onUnload: func(entry *peerv1.LogEntry) { unloaded = append(unloaded, entry) }}
	for _, stored := range l.segments {
		if _, err := reader.readSegment(stored.number, content); err != nil {
			return err
		}
		for _, entry := range unloaded {
			if err := visit(entry); err != nil {
				return err
			}
		}
		unloaded = nil
	}
	return nil
}

// segmentTail is what the last records of a segment say about it.
type segmentTail struct {
	fingerprint uint64
	continued   bool
	isSealed    bool
	writeTimeNs int64
}

func (l *Log) readSegment(number uint64, content *Content) (tail segmentTail, err error) {
	data, err := readFile(l.options.FS, l.getSegmentPath(number))
	if err != nil {
		return tail, fmt.Errorf("read raft log: %w", err)
	}
	records, endOffset, err := decodeSegment(data, number)
	if err != nil {
		return tail, err
	}
	if len(records) == 0 || records[0].Header == nil {
		return tail, fmt.Errorf("%w: segment %d has no header", ErrCorrupt, number)
	}
	header := records[0].Header
	switch {
	case uint64(len(data)) < header.AllocatedBytes:
		return tail, fmt.Errorf("%w: segment %d has %d bytes, expected at least %d", ErrCorrupt, number, len(data), header.AllocatedBytes)
	case len(l.segments) == 0:
		content.Base = header.PreviousEntry
	case number != l.getSegmentNumber()+1 || uint64(l.offset) < header.PreviousEndOffset:
		return tail, fmt.Errorf("%w: records before segment %d are missing", ErrCorrupt, number)
	}
	l.lastEntry = header.PreviousEntry
	for _, record := range records {
		if err := content.applyRecord(record); err != nil {
			return tail, err
		}
		l.trackRecord(record)
		content.unloadEntries(l.options.MaxLoadedBytes, l.hardState.GetCommit())
		if record.FileFingerprint != 0 {
			tail.fingerprint = record.FileFingerprint
		}
		tail.continued, tail.writeTimeNs = record.Continued, record.WriteTimeNs
	}
	_, tail.isSealed = decodeFrame(data, number, endOffset)
	l.offset = endOffset
	l.segments = append(l.segments, segment{number: number, previousIndex: header.PreviousEntry.GetIndex()})
	return tail, nil
}

// resumeSegment reopens the last segment. What was read may so far exist only in
// the page cache, so it is synced before anything follows it or relies on it.
func (l *Log) resumeSegment(tail segmentTail, durableEnd *watermark) error {
	path := l.getSegmentPath(l.getSegmentNumber())
	fingerprint, err := l.computeFingerprint(path)
	if err != nil {
		return err
	}
	isOverwritten, err := l.detectOverwrite(durableEnd, tail)
	if err != nil {
		return err
	}
	if l.file, err = l.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return fmt.Errorf("open raft log: %w", err)
	}
	if err := errors.Join(l.file.Sync(), durablevfs.SyncDirectory(l.options.FS, l.options.Directory)); err != nil {
		return fmt.Errorf("sync raft log: %w", err)
	}
	if fingerprint == tail.fingerprint && !isOverwritten {
		return nil
	}
	l.identity = proto.CloneOf(l.identity)
	l.identity.RollbackSuspected = true
	return l.writeRecord(&peerv1.LogRecord{FileFingerprint: fingerprint, Identity: l.identity})
}

func readFile(fs vfs.FS, path string) (data []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}
