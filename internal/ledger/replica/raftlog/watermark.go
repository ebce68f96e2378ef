package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
)

const (
	watermarkName = "watermark"
	// changeTimeToleranceNs is how much later than its writer's clock a write may set the change time.
	changeTimeToleranceNs = int64(20 * time.Millisecond)
	// unsealedToleranceNs is added to it if a crash has interrupted the last append.
	unsealedToleranceNs = int64(time.Minute)
)

// watermark is the end of the records that the replica may have acknowledged. Its file holds
// these fields and a checksum, in the segments' formatVersion. They fit in one sector, so a power loss cannot tear them.
type watermark struct {
	Segment, Offset uint64
	// WriteTimeNs reveals a later overwrite of the file with this content, which sets its change time.
	WriteTimeNs int64
}

func (w watermark) encodeFile() ([]byte, error) {
	data, err := binary.Append(nil, binary.LittleEndian, w)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), err
}

// decodeWatermark returns nil unless data is valid.
func decodeWatermark(data []byte) *watermark {
	w := new(watermark)
	size, err := binary.Decode(data, binary.LittleEndian, w)
	if err != nil || len(data) != size+crc32.Size || binary.LittleEndian.Uint32(data[size:]) != crc32.Checksum(data[:size], castagnoli) {
		return nil
	}
	return w
}

// checkWatermark compares the watermark with the segments that were read. It returns nil for a log that has none yet.
func (l *Log) checkWatermark() (*watermark, error) {
	if l.options.IgnoresWatermark {
		return nil, nil
	}
	data, err := readFile(l.options.FS, l.getPath(watermarkName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read raft log watermark: %w", err)
	}
	w, number := decodeWatermark(data), l.getSegmentNumber()
	switch {
	case w == nil && l.hasWatermark:
		return nil, fmt.Errorf("%w: its watermark file is missing or damaged", ErrCorrupt)
	case w != nil && (w.Segment > number || w.Segment == number && w.Offset > uint64(l.offset)):
		return nil, fmt.Errorf("%w: it ends at offset %d of segment %d, but was durable through offset %d of segment %d", ErrCorrupt, l.offset, number, w.Offset, w.Segment)
	}
	return w, nil
}

// detectOverwrite reports whether another program has replaced the log's content in place.
// Without a watermark, that shows only if it also restored the modification time.
func (l *Log) detectOverwrite(w *watermark, tail segmentTail) (bool, error) {
	segmentID, err := l.options.GetFileID(l.getSegmentPath(l.getSegmentNumber()))
	if err != nil || w == nil {
		return segmentID.ChangeTimeNs > segmentID.ModificationTimeNs+changeTimeToleranceNs, err
	}
	// A crash can follow a delayed write of the watermark, and a power loss can keep that write's time without its data.
	// Neither writes the segment after its last record. A restore that removes records does.
	writeTimeNs := w.WriteTimeNs
	if lastTimeNs := max(writeTimeNs, tail.writeTimeNs); !tail.isSealed && segmentID.ChangeTimeNs <= lastTimeNs+changeTimeToleranceNs {
		writeTimeNs = lastTimeNs + unsealedToleranceNs
	}
	id, err := l.options.GetFileID(l.getPath(watermarkName))
	return id.ChangeTimeNs > min(id.ModificationTimeNs, writeTimeNs)+changeTimeToleranceNs, err
}

func (l *Log) openWatermark() (err error) {
	if l.watermarkFile, err = l.options.FS.OpenReadWrite(l.getPath(watermarkName), vfs.WriteCategoryUnspecified); err != nil {
		return fmt.Errorf("open raft log watermark: %w", err)
	}
	if l.file != nil {
		if _, err := l.file.WriteAt(make([]byte, frameHeaderSize), int64(l.offset)); err != nil {
			return fmt.Errorf("clear raft log seal: %w", err)
		}
	}
	return errors.Join(l.advanceWatermark(), durablevfs.SyncDirectory(l.options.FS, l.options.Directory))
}

// advanceWatermark must follow the sync of the records. One sync for both would let a torn record look damaged.
func (l *Log) advanceWatermark() error {
	err := l.writeWatermark(0)
	if err == nil {
		err = l.watermarkFile.SyncData()
	}
	if err == nil && l.file != nil {
		_, err = l.writeFrame(l.file, l.getSegmentNumber(), l.offset, nil)
	}
	if err != nil {
		return fmt.Errorf("write raft log watermark: %w", err)
	}
	return nil
}

// writeWatermark repeats the write with a larger marginNs if it was delayed, or if the file system's clock is ahead.
func (l *Log) writeWatermark(marginNs int64) error {
	nowNs := time.Now().UnixNano()
	data, err := watermark{l.getSegmentNumber(), uint64(l.offset), nowNs + marginNs}.encodeFile()
	if err == nil {
		_, err = l.watermarkFile.WriteAt(data, 0)
	}
	// After a stat, Linux updates the inode at the next write, which slows the sync.
	if err != nil || l.isFileClockConfirmed && time.Now().UnixNano()-nowNs <= changeTimeToleranceNs {
		return err
	}
	id, err := l.options.GetFileID(l.getPath(watermarkName))
	delayNs := id.ChangeTimeNs - nowNs
	if l.isFileClockConfirmed = delayNs <= changeTimeToleranceNs/2; err == nil && delayNs > marginNs+changeTimeToleranceNs {
		return l.writeWatermark(2 * delayNs)
	}
	return err
}
