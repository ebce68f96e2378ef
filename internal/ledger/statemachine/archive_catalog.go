package statemachine

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// segmentKind says what a segment holds.
type segmentKind byte

const (
	// manifestSegment has the Publish records and the audit tiles of one block of a study's versions.
	manifestSegment segmentKind = iota + 1
	// modelSegment has the models of such a block.
	modelSegment
	// recordSegment has the records, Merkle hashes and round events of spanLength positions.
	recordSegment
	// versionSegment and roundSegment have spanLength rows of one study.
	versionSegment
	roundSegment
)

// series is a sequence of segments, which are numbered from 1 without gaps.
type series struct {
	kind    segmentKind
	studyID uint32
}

var recordSeries = series{kind: recordSegment}

func (s series) getKey(number uint32) key {
	return append(segmentTable.newKey(), byte(s.kind)).addUint32(s.studyID).addUint32(number)
}

func parseReference(value []byte) (reference segment.Reference, err error) {
	if size, err := binary.Decode(value, bigEndian, &reference); err != nil || size != len(value) {
		return reference, newMalformedRowError(segmentTable)
	}
	return reference, nil
}

// readReference returns ErrNotFound for a segment that the state does not have.
func (s series) readReference(reader pebble.Reader, number uint32) (reference segment.Reference, err error) {
	err = readRow(reader, s.getKey(number), func(value []byte) (err error) {
		reference, err = parseReference(value)
		return err
	})
	return reference, err
}

// catalog is the in-memory copy of segmentTable. It can lag the database by one segment.
type catalog struct {
	// modelMutex orders ArchiveModels against the replacement of the store.
	modelMutex sync.Mutex

	mutex  sync.Mutex
	counts map[series]uint32
	// Both lists only grow, so callers may keep them.
	stateReferences, allReferences []segment.Reference
}

func (c *catalog) loadRows(reader pebble.Reader) error {
	c.counts = make(map[series]uint32)
	return scanPrefix(reader, segmentTable.newKey(), func(k key, value []byte) error {
		reference, err := parseReference(value)
		if err != nil || len(k) != len(recordSeries.getKey(0)) {
			return newMalformedRowError(segmentTable)
		}
		c.addReference(series{segmentKind(k[1]), bigEndian.Uint32(k[2:])}, reference)
		return nil
	})
}

func (c *catalog) addReference(s series, reference segment.Reference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[s]++
	if c.allReferences = append(c.allReferences, reference); s.kind != modelSegment {
		c.stateReferences = append(c.stateReferences, reference)
	}
}

func (c *catalog) countSegments(s series) uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[s]
}

// getArchivedPosition returns the last position that a recordSegment has.
func (c *catalog) getArchivedPosition() uint64 {
	return uint64(c.countSegments(recordSeries)) * spanLength
}

// commitReference adds the next segment of s, atomically with the rest of batch. Each series has one writer at a time.
func (c *catalog) commitReference(batch *pebble.Batch, s series, reference segment.Reference) error {
	value, err := binary.Append(nil, bigEndian, reference)
	if err = errors.Join(err, batch.Set(s.getKey(c.countSegments(s)+1), value, nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	c.addReference(s, reference)
	return nil
}

// GetSegmentStore returns the local copies of the segments.
func (l *Ledger) GetSegmentStore() *segment.Store { return l.segments }

// ListSegments returns the segments that the state refers to, other than those
// of models. After RestoreCheckpoint, some may have no local copy.
func (l *Ledger) ListSegments() []segment.Reference {
	c := &l.current.Load().catalog
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stateReferences
}

// ListAllSegments is ListSegments with the segments of ArchiveModels.
func (l *Ledger) ListAllSegments() []segment.Reference {
	c := &l.current.Load().catalog
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.allReferences
}
