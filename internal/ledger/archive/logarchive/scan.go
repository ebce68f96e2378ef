package logarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// A scan reads ahead by at most so many objects, and stops adding to them at so many records.
const (
	prefetchObjectCount = 32
	prefetchRecordCount = 128 << 10
)

// End describes the archive after its last intact record.
type End struct {
	Position uint64
	// TimeMs is that of Heartbeat. If IsAttached, the ledger did not detach before DetachTimeout later.
	// The time of a later record gives no such bound, because the leader may not have learned that it was stored.
	TimeMs int64
	// IsAttached reports whether the ledger waited for the archive at Position. It is false after any error.
	IsAttached bool
	Heartbeat  Heartbeat
}

type recordScan struct {
	*Reader
	End
	handle func([]*fedfencev1.Record) error
	// lastRecord is a copy of the one at Position, if the scan has delivered it.
	lastRecord *fedfencev1.Record
	// failedNames are those of objects that were absent or damaged, and lastFailure is the error of one after Position.
	failedNames map[string]bool
	lastFailure error
}

// ScanRecords passes the records after afterPosition to handle, in order and each once. The ledger may be writing meanwhile.
// If the archive has a gap, ends before its heartbeat or has no intact heartbeat, it delivers the records
// before that damage, and returns their End together with ErrDamaged.
func (r *Reader) ScanRecords(ctx context.Context, afterPosition uint64, handle func([]*fedfencev1.Record) error) (End, error) {
	// The heartbeat is read first, so that the listings have all of its records.
	heartbeat, heartbeatErr := r.ReadHeartbeat(ctx)
	if heartbeatErr != nil && !IsAbsentOrDamaged(heartbeatErr) {
		return End{Position: afterPosition}, heartbeatErr
	}
	scan := &recordScan{Reader: r, handle: handle, failedNames: make(map[string]bool)}
	// The records after the heartbeat decide about IsAttached, even if the caller has them already.
	scan.End = End{Position: afterPosition, TimeMs: heartbeat.TimeMs, IsAttached: heartbeat.IsAttached, Heartbeat: heartbeat}
	if heartbeatErr == nil && heartbeat.Position < afterPosition {
		scan.Position, scan.handle = heartbeat.Position, func(records []*fedfencev1.Record) error {
			if records = slices.DeleteFunc(records, func(record *fedfencev1.Record) bool { return record.Position <= afterPosition }); len(records) == 0 {
				return nil
			}
			return handle(records)
		}
	}
	err := cmp.Or(scan.readAllRanges(ctx), r.markDamaged(heartbeatDirectory, heartbeatErr))
	scan.IsAttached = scan.IsAttached && err == nil && !r.IsBackup()
	return scan.End, err
}

func (s *recordScan) readAllRanges(ctx context.Context) error {
	ranges, err := s.ListRanges(ctx)
	for isRelisted := false; err == nil; isRelisted = true {
		expectedEnd, startPosition := s.Heartbeat.Position, s.Position
		for _, object := range ranges {
			expectedEnd = max(expectedEnd, object.Last)
		}
		if err := s.readRanges(ctx, ranges); err != nil || s.Position >= expectedEnd {
			return err
		}
		if isRelisted && s.Position == startPosition {
			return errors.Join(fmt.Errorf("%w: %v lacks the record at position %d, although it reached position %d", ErrDamaged, s.Archive, s.Position+1, expectedEnd), s.lastFailure)
		}
		// A pack may have replaced tail objects during the scan, and tail objects may cover a damaged pack.
		if ranges, err = s.ListTail(ctx, s.Position); err == nil {
			var packs []Range
			packs, err = s.listPacks(ctx)
			ranges = sortRanges(append(packs, ranges...))
		}
	}
	return err
}

// readRanges continues to the first position that no intact one of ranges has.
func (s *recordScan) readRanges(ctx context.Context, ranges []Range) error {
	for {
		ranges = slices.DeleteFunc(ranges, func(object Range) bool { return s.failedNames[object.Name] })
		cover := SelectCover(ranges, s.Position)
		if len(cover) == 0 {
			return nil
		}
		if err := s.readCover(ctx, cover); err != nil {
			return err
		}
	}
}

// readCover stops without an error at an object that is absent or damaged.
func (s *recordScan) readCover(ctx context.Context, cover []Range) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		records []*fedfencev1.Record
		err     error
	}
	results := make([]chan result, 0, len(cover))
	for index, object := range cover {
		for len(results) < min(len(cover), index+prefetchObjectCount) && cover[len(results)].First < object.First+prefetchRecordCount {
			next, done := cover[len(results)], make(chan result, 1)
			results = append(results, done)
			go func() {
				records, err := s.ReadRange(ctx, next)
				done <- result{records, err}
			}()
		}
		read := <-results[index]
		if IsAbsentOrDamaged(read.err) {
			s.failedNames[object.Name], s.lastFailure = true, read.err
			return nil
		} else if read.err != nil {
			return read.err
		}
		if err := s.deliverRecords(object, read.records); err != nil {
			return err
		}
	}
	return nil
}

func (s *recordScan) deliverRecords(object Range, records []*fedfencev1.Record) error {
	overlapCount := s.Position + 1 - object.First
	if overlapCount > 0 && s.lastRecord != nil && !proto.Equal(records[overlapCount-1], s.lastRecord) {
		return s.markDamaged(object.Name, fmt.Errorf("record at position %d differs from that of an earlier object", s.Position))
	}
	records = records[overlapCount:]
	for _, record := range records {
		if record.Position > s.Heartbeat.Position {
			s.IsAttached = isAttachedAfter(record.GetCommand(), s.IsAttached)
		}
	}
	s.lastRecord = proto.CloneOf(records[len(records)-1])
	s.Position, s.lastFailure = object.Last, nil
	return s.handle(records)
}

func isAttachedAfter(command *fedfencev1.Command, wasAttached bool) bool {
	kind := command.GetLogArchiveEvent().GetKind()
	return kind == fedfencev1.LogArchiveEvent_KIND_ATTACHED ||
		wasAttached && kind != fedfencev1.LogArchiveEvent_KIND_DETACHED && command.GetRestore() == nil
}
