package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
)

// VerifySegments reads every synced record again, and calls afterFile with the size of each segment. It may run concurrently with the writer.
func (l *Log) VerifySegments(afterFile func(sizeBytes int) error) error {
	end, previousEndOffset := l.syncedEnd.Load(), -1
	for number := l.firstSegmentNumber.Load(); number <= end.Segment; number++ {
		data, err := readFile(l.options.FS, l.getSegmentPath(number))
		switch {
		case err != nil && number < l.firstSegmentNumber.Load():
			previousEndOffset = -1
			continue
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, number)
		case err != nil:
			return fmt.Errorf("read raft log: %w", err)
		case number == end.Segment:
			data = data[:min(uint64(len(data)), end.Offset)]
		}
		records, endOffset, err := decodeSegment(data, number)
		switch {
		case err != nil:
			return err
		case len(records) == 0 || number == end.Segment && uint64(endOffset) < end.Offset:
			return fmt.Errorf("%w: segment %d has an invalid frame at offset %d", ErrCorrupt, number, endOffset)
		case previousEndOffset >= 0 && uint64(previousEndOffset) < records[0].Header.GetPreviousEndOffset():
			return fmt.Errorf("%w: records before segment %d are missing", ErrCorrupt, number)
		}
		previousEndOffset = endOffset
		if err := afterFile(len(data)); err != nil {
			return err
		}
	}
	return nil
}
