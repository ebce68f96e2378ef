// Package archive moves what grows with the ledger's age, and is not an input of apply, from the database to segments.
// Each replica archives on its own schedule, and the content of a segment does not depend on that schedule. It
// makes the segment durable, and then replaces the rows in one batch, so a crash only repeats the work.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

const (
	// RetainedBlockCount indexed blocks of each study stay in the database. loadSpent needs one.
	RetainedBlockCount = 2
	// compactionThresholdBytes of archived records start a compaction. Pebble
	// cannot tell that the small rows that replace them make large ones obsolete.
	compactionThresholdBytes = 32 << 20
	// tileKeyBase plus a chunk number is the key of a tile in a manifestSegment. That of a record is its position.
	tileKeyBase = 1 << 63
)

// Archiver moves rows to segments. Only the audit indexer's goroutine uses it.
type Archiver struct {
	db *Database
	// obsoleteBytes of archived records, from firstPosition through lastPosition, await a compaction.
	obsoleteBytes               int
	firstPosition, lastPosition uint64
	// obsoleteTileBytes were archived since the last compaction of the audit index.
	obsoleteTileBytes uint64
}

// segmentBuilder holds the content of one segment, and the changes of the database that depend on it.
type segmentBuilder struct {
	*Archiver
	series
	number  uint32
	batch   *pebble.Batch
	entries map[uint64][]byte
	timeMs  int64
}

// Head describes the applied state, whose old rows may be archived.
type Head struct {
	Position uint64
	TimeMs   int64
	Studies  []*fedfencev1.Study
}

// NewArchiver returns an archiver of db, which must have no other.
func NewArchiver(db *Database) *Archiver { return &Archiver{db: db, firstPosition: math.MaxUint64} }

// ArchiveNextSegment reports whether a segment was due.
func (a *Archiver) ArchiveNextSegment(h Head) (bool, error) {
	// Each function returns the zero series if no segment is due.
	for _, findSeries := range []func(Head) (series, error){a.findOldestBlock, a.findOldRecords, a.findOldStudyRows} {
		if due, err := findSeries(h); err != nil {
			return false, err
		} else if due.kind != 0 {
			return true, a.WriteSegment(due)
		}
	}
	return false, nil
}

// WriteSegment archives the next segment of s, whose rows must all exist.
func (a *Archiver) WriteSegment(s series) (err error) {
	b := &segmentBuilder{a, s, a.db.countSegments(s) + 1, a.db.NewBatch(), make(map[uint64][]byte), segment.PinnedTimeMs}
	defer func() { err = errors.Join(err, b.batch.Close()) }()
	moveRows := b.moveStudyRows
	switch s.kind {
	case manifestSegment:
		moveRows = b.moveBlock
	case recordSegment:
		moveRows = b.moveRecords
	}
	if err := moveRows(); err != nil {
		return fmt.Errorf("build segment %d of kind %d for study %d: %w", b.number, s.kind, s.studyID, err)
	}
	var entries []segment.Entry
	for entryKey, value := range b.entries {
		entries = append(entries, segment.Entry{Key: entryKey, Value: value})
	}
	reference, data := segment.EncodeSegment(entries, b.timeMs)
	if err := a.db.segments.WriteSegment(reference, data); err != nil {
		return err
	}
	return a.db.commitReference(b.batch, s, a.db.countSegments(s)+1, reference)
}

// findOldestBlock follows position order, which keeps the key range of each compaction small.
func (a *Archiver) findOldestBlock(h Head) (oldest series, err error) {
	oldestPosition := uint64(math.MaxUint64)
	for _, study := range h.Studies {
		s := series{manifestSegment, study.Id}
		archivedCount := a.db.countSegments(s)
		if study.HeadVersion/auditindex.BlockSize <= uint64(archivedCount)+RetainedBlockCount {
			continue
		}
		indexedCount, err := auditindex.ReadBlockCount(a.db, s.studyID)
		if err != nil {
			return oldest, err
		}
		if indexedCount <= archivedCount+RetainedBlockCount {
			continue
		}
		row, err := schema.ReadBlockVersion(a.db, s.studyID, archivedCount+1, 0)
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
		row, err := schema.ReadBlockVersion(b.db, b.studyID, b.number, offset)
		if err != nil {
			return err
		}
		position := row.PinnedPosition
		err = schema.ReadRequiredRow(b.db.DB, schema.GetRecordKey(position), func(leaf []byte) error {
			b.entries[position], b.timeMs = bytes.Clone(leaf), row.PublishTimeMs
			stub, err := schema.EncodeStub(leaf)
			if err == nil && stub.IsStub() && position <= b.db.GetArchivedPosition() {
				stub, err = schema.EncodeResultRow(stub)
			}
			return errors.Join(err, b.replaceRecord(position, leaf, stub))
		})
		if err != nil {
			return err
		}
	}
	return auditindex.ExtractTiles(b.db, b.batch, b.studyID, b.number, func(chunk uint32, tile []byte) {
		b.entries[tileKeyBase+uint64(chunk)] = tile
		b.obsoleteTileBytes += uint64(len(tile))
	})
}

func (b *segmentBuilder) replaceRecord(position uint64, previous, next schema.RecordRow) error {
	b.obsoleteBytes += len(previous)
	b.firstPosition, b.lastPosition = min(b.firstPosition, position), max(b.lastPosition, position)
	return b.batch.Set(schema.GetRecordKey(position), next, nil)
}

// CompactRecords reclaims the space of archived records, once that is worth a compaction.
func (a *Archiver) CompactRecords(ctx context.Context, flushBatches func(context.Context) error) error {
	if a.obsoleteBytes < compactionThresholdBytes {
		return nil
	}
	start, end := schema.GetRecordKey(a.firstPosition), schema.GetRecordKey(a.lastPosition+1)
	// Ended grants are spread over all positions, so the range can be most of the database.
	const maxRewriteFactor = 8
	if rangeBytes, err := a.db.EstimateDiskUsage(start, end); err != nil || rangeBytes > maxRewriteFactor*uint64(a.obsoleteBytes) {
		return err
	}
	a.obsoleteBytes, a.firstPosition, a.lastPosition = 0, math.MaxUint64, 0
	// Compact would wait for this flush too, but without regard to ctx.
	if err := flushBatches(ctx); err != nil {
		return err
	}
	return a.db.Compact(ctx, start, end, false)
}

// CompactStudyRows reclaims the space of archived tiles, versions and rounds, once the tiles are a
// quarter of the audit index. Until a compaction, every snapshot includes deleted rows.
func (a *Archiver) CompactStudyRows(ctx context.Context, flushBatches func(context.Context) error) error {
	const minObsoleteBytes, maxRewriteFactor = 256 << 10, 4
	start, end := auditindex.GetKeyRange()
	rangeBytes, err := a.db.EstimateDiskUsage(start, end)
	if err != nil || a.obsoleteTileBytes < max(minObsoleteBytes, rangeBytes/maxRewriteFactor) {
		return err
	}
	a.obsoleteTileBytes = 0
	if err := flushBatches(ctx); err != nil {
		return err
	}
	err = a.db.Compact(ctx, start, end, false)
	for _, prefix := range []schema.Key{schema.RoundTable.NewKey(), schema.VersionTable.NewKey()} {
		err = errors.Join(err, a.db.Compact(ctx, prefix, prefix.GetPrefixEnd(), false))
	}
	return err
}
