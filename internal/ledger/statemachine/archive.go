package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// What grows with both a study's size and its age leaves the database: a segment takes the Publish
// records and the audit tiles of one block of versions. Each replica archives on its own schedule. It
// makes the segment durable, and then replaces the rows in one batch, so a crash only repeats the work.
const (
	// segmentClusterVersion is the first whose replicas all understand a snapshot with archived rows.
	segmentClusterVersion = 2
	// retainedBlockCount indexed blocks of each study stay in the database. loadSpent needs one.
	retainedBlockCount = 2
	// compactionThresholdBytes of archived records start a compaction. Pebble
	// cannot tell that the small rows that replace them make large ones obsolete.
	compactionThresholdBytes = 32 << 20
	// tileKeyBase plus a chunk number is the key of a tile in a segment. That of a record is its position.
	tileKeyBase = 1 << 63
)

func getSegmentKey(studyID, block uint32) key {
	return segmentTable.newKey().addUint32(studyID).addUint32(block)
}

func parseReference(value []byte) (reference segment.Reference, err error) {
	if size, err := binary.Decode(value, bigEndian, &reference); err != nil || size != len(value) {
		return reference, newMalformedRowError(segmentTable)
	}
	return reference, nil
}

// GetSegmentStore returns the local copies of the segments.
func (l *Ledger) GetSegmentStore() *segment.Store { return l.segments }

// ListSegments returns the segments that the state refers to. After RestoreCheckpoint, some may have no local copy.
func (l *Ledger) ListSegments() []segment.Reference { return *l.current.Load().segmentList.Load() }

// archiver moves blocks to segments. Only the audit indexer's goroutine uses it.
type archiver struct {
	*store
	// blockCounts is the number of archived blocks by study.
	blockCounts map[uint32]uint32
	// obsoleteBytes of archived records, from firstPosition through lastPosition, await a compaction.
	obsoleteBytes               int
	firstPosition, lastPosition uint64
}

// loadArchiver also sets s.segmentList.
func (s *store) loadArchiver() (*archiver, error) {
	a := &archiver{store: s, blockCounts: make(map[uint32]uint32), firstPosition: math.MaxUint64}
	var references []segment.Reference
	err := scanPrefix(s.db, segmentTable.newKey(), func(k key, value []byte) error {
		reference, err := parseReference(value)
		references = append(references, reference)
		a.blockCounts[bigEndian.Uint32(k[1:])]++
		return err
	})
	s.segmentList.Store(&references)
	return a, err
}

func readBlockVersion(reader pebble.Reader, studyID, block uint32, offset int) (row versionRow, err error) {
	err = readRequiredRow(reader, getVersionKey(studyID, uint64(block-1)*auditindex.BlockSize+uint64(offset)+1), row.parseValue)
	return row, err
}

// archiveOldestBlock reports whether it found a block. Position order keeps the key range of each compaction small.
func (a *archiver) archiveOldestBlock() (bool, error) {
	h := a.head.Load()
	if h.ClusterVersion < segmentClusterVersion {
		return false, nil
	}
	oldestID, oldestPosition := uint32(0), uint64(math.MaxUint64)
	for _, entry := range h.studies {
		id := entry.study.Id
		indexedCount, err := auditindex.ReadBlockCount(a.db, id)
		if err != nil {
			return false, err
		}
		if indexedCount <= a.blockCounts[id]+retainedBlockCount {
			continue
		}
		row, err := readBlockVersion(a.db, id, a.blockCounts[id]+1, 0)
		if err != nil {
			return false, err
		}
		if row.PinnedPosition < oldestPosition {
			oldestID, oldestPosition = id, row.PinnedPosition
		}
	}
	if oldestID == 0 {
		return false, nil
	}
	if err := a.archiveBlock(oldestID, a.blockCounts[oldestID]+1); err != nil {
		return false, fmt.Errorf("archive a block of study %d: %w", oldestID, err)
	}
	return true, a.compactRecords()
}

func (a *archiver) archiveBlock(studyID, block uint32) (err error) {
	batch := a.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	var entries []segment.Entry
	var row versionRow
	for offset := range auditindex.BlockSize {
		if row, err = readBlockVersion(a.db, studyID, block, offset); err != nil {
			return err
		}
		position := row.PinnedPosition
		err := readRequiredRow(a.db, getRecordKey(position), func(leaf []byte) error {
			entries = append(entries, segment.Entry{Key: position, Value: bytes.Clone(leaf)})
			a.obsoleteBytes, a.firstPosition, a.lastPosition = a.obsoleteBytes+len(leaf), min(a.firstPosition, position), max(a.lastPosition, position)
			stub, err := encodeStub(leaf)
			return errors.Join(err, batch.Set(getRecordKey(position), stub, nil))
		})
		if err != nil {
			return err
		}
	}
	err = auditindex.ExtractTiles(a.db, batch, studyID, block, func(chunk uint32, tile []byte) {
		entries = append(entries, segment.Entry{Key: tileKeyBase + uint64(chunk), Value: tile})
	})
	if err != nil {
		return err
	}
	reference, data := segment.EncodeSegment(entries, row.PublishTimeMs)
	value, err := binary.Append(nil, bigEndian, reference)
	if err = errors.Join(err, a.segments.WriteSegment(reference, data), batch.Set(getSegmentKey(studyID, block), value, nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	a.blockCounts[studyID] = block
	a.segmentList.Store(new(append(*a.segmentList.Load(), reference)))
	return nil
}

func (a *archiver) compactRecords() error {
	if a.obsoleteBytes < compactionThresholdBytes {
		return nil
	}
	start, end := getRecordKey(a.firstPosition), getRecordKey(a.lastPosition+1)
	a.obsoleteBytes, a.firstPosition, a.lastPosition = 0, math.MaxUint64, 0
	// Compact would wait for this flush too, but without regard to a.lifetime.
	if err := a.flushBatches(a.lifetime); err != nil {
		return err
	}
	return a.db.Compact(a.lifetime, start, end, false)
}
