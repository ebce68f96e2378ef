package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// What grows with the ledger's age, and is not an input of ApplyEntry, moves from the database to segments.
// Each replica archives on its own schedule, and the content of a segment does not depend on that schedule. It
// makes the segment durable, and then replaces the rows in one batch, so a crash only repeats the work.
const (
	// segmentClusterVersion is the first whose replicas all understand a snapshot with archived rows.
	segmentClusterVersion = 2
	// retainedBlockCount indexed blocks of each study stay in the database. loadSpent needs one.
	retainedBlockCount = 2
	// compactionThresholdBytes of archived records start a compaction. Pebble
	// cannot tell that the small rows that replace them make large ones obsolete.
	compactionThresholdBytes = 32 << 20
	// tileKeyBase plus a chunk number is the key of a tile in a manifestSegment. That of a record is its position.
	tileKeyBase = 1 << 63
)

// archiver moves rows to segments. Only the audit indexer's goroutine uses it.
type archiver struct {
	*store
	// obsoleteBytes of archived records, from firstPosition through lastPosition, await a compaction.
	obsoleteBytes               int
	firstPosition, lastPosition uint64
}

// segmentBuilder holds the content of one segment, and the changes of the database that depend on it.
type segmentBuilder struct {
	*archiver
	series
	number  uint32
	batch   *pebble.Batch
	entries map[uint64][]byte
	timeMs  int64
}

// archiveNextSegment reports whether a segment was due.
func (a *archiver) archiveNextSegment() (bool, error) {
	h := a.head.Load()
	if h.ClusterVersion < segmentClusterVersion {
		return false, nil
	}
	for _, step := range []struct {
		// findSeries returns the zero series if no segment is due.
		findSeries func(*head) (series, error)
		moveRows   func(*segmentBuilder) error
	}{
		{a.findOldestBlock, (*segmentBuilder).moveBlock},
		{a.findOldRecords, (*segmentBuilder).moveRecords},
		{a.findOldStudyRows, (*segmentBuilder).moveStudyRows},
	} {
		if due, err := step.findSeries(h); err != nil {
			return false, err
		} else if due.kind != 0 {
			return true, errors.Join(a.writeSegment(due, step.moveRows), a.compactRecords())
		}
	}
	return false, nil
}

func (a *archiver) writeSegment(s series, moveRows func(*segmentBuilder) error) (err error) {
	b := &segmentBuilder{a, s, a.catalog.countSegments(s) + 1, a.db.NewBatch(), make(map[uint64][]byte), segment.PinnedTimeMs}
	defer func() { err = errors.Join(err, b.batch.Close()) }()
	if err := moveRows(b); err != nil {
		return fmt.Errorf("build segment %d of kind %d for study %d: %w", b.number, s.kind, s.studyID, err)
	}
	var entries []segment.Entry
	for entryKey, value := range b.entries {
		entries = append(entries, segment.Entry{Key: entryKey, Value: value})
	}
	reference, data := segment.EncodeSegment(entries, b.timeMs)
	if err := a.segments.WriteSegment(reference, data); err != nil {
		return err
	}
	return a.catalog.commitReference(b.batch, s, reference)
}

func readBlockVersion(reader pebble.Reader, studyID, block uint32, offset int) (row versionRow, err error) {
	err = readRequiredRow(reader, getVersionKey(studyID, uint64(block-1)*auditindex.BlockSize+uint64(offset)+1), row.parseValue)
	return row, err
}

// findOldestBlock follows position order, which keeps the key range of each compaction small.
func (a *archiver) findOldestBlock(h *head) (oldest series, err error) {
	oldestPosition := uint64(math.MaxUint64)
	for _, entry := range h.studies {
		s := series{manifestSegment, entry.study.Id}
		archivedCount := a.catalog.countSegments(s)
		indexedCount, err := auditindex.ReadBlockCount(a.db, s.studyID)
		if err != nil {
			return oldest, err
		}
		if indexedCount <= archivedCount+retainedBlockCount {
			continue
		}
		row, err := readBlockVersion(a.db, s.studyID, archivedCount+1, 0)
		if err != nil {
			return oldest, err
		}
		if row.PinnedPosition < oldestPosition {
			oldest, oldestPosition = s, row.PinnedPosition
		}
	}
	return oldest, nil
}

func (b *segmentBuilder) moveBlock() error {
	for offset := range auditindex.BlockSize {
		row, err := readBlockVersion(b.db, b.studyID, b.number, offset)
		if err != nil {
			return err
		}
		position := row.PinnedPosition
		err = readRequiredRow(b.db.DB, getRecordKey(position), func(leaf []byte) error {
			b.entries[position], b.timeMs = bytes.Clone(leaf), row.PublishTimeMs
			stub, err := encodeStub(leaf)
			if err == nil && stub.isStub() && position <= b.catalog.getArchivedPosition() {
				stub, err = encodeResultRow(stub)
			}
			return errors.Join(err, b.replaceRecord(position, leaf, stub))
		})
		if err != nil {
			return err
		}
	}
	return auditindex.ExtractTiles(b.db, b.batch, b.studyID, b.number, func(chunk uint32, tile []byte) {
		b.entries[tileKeyBase+uint64(chunk)] = tile
	})
}

func (b *segmentBuilder) replaceRecord(position uint64, previous, next recordRow) error {
	b.obsoleteBytes += len(previous)
	b.firstPosition, b.lastPosition = min(b.firstPosition, position), max(b.lastPosition, position)
	return b.batch.Set(getRecordKey(position), next, nil)
}

func (a *archiver) compactRecords() error {
	if a.obsoleteBytes < compactionThresholdBytes {
		return nil
	}
	start, end := getRecordKey(a.firstPosition), getRecordKey(a.lastPosition+1)
	// Ended grants are spread over all positions, so the range can be most of the database.
	const maxRewriteFactor = 8
	if rangeBytes, err := a.db.EstimateDiskUsage(start, end); err != nil || rangeBytes > maxRewriteFactor*uint64(a.obsoleteBytes) {
		return err
	}
	a.obsoleteBytes, a.firstPosition, a.lastPosition = 0, math.MaxUint64, 0
	// Compact would wait for this flush too, but without regard to a.lifetime.
	if err := a.flushBatches(a.lifetime); err != nil {
		return err
	}
	return a.db.Compact(a.lifetime, start, end, false)
}
