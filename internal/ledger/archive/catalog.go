package archive

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// segmentKind says what a segment holds.
type segmentKind byte

const (
	// manifestSegment has the Publish records and the audit tiles of one block of a study's versions.
	manifestSegment segmentKind = iota + 1
	// modelSegment has the models of such a block.
	modelSegment
	// recordSegment has the records, Merkle hashes and round events of SpanLength positions.
	recordSegment
	// versionSegment and roundSegment have SpanLength rows of one study.
	versionSegment
	roundSegment
)

// series is a sequence of segments, which are numbered from 1. Only a series of models can have gaps.
type series struct {
	kind    segmentKind
	studyID uint32
}

var RecordSeries = series{kind: recordSegment}

func (s series) getKey(number uint32) schema.Key {
	return append(schema.SegmentTable.NewKey(), byte(s.kind)).AddUint32(s.studyID).AddUint32(number)
}

func parseReference(value []byte) (reference segment.Reference, err error) {
	if size, err := binary.Decode(value, binary.BigEndian, &reference); err != nil || size != len(value) {
		return reference, schema.NewMalformedRowError(schema.SegmentTable)
	}
	return reference, nil
}

// readReference returns ErrNotFound for a segment that the state does not have.
func (s series) readReference(reader pebble.Reader, number uint32) (reference segment.Reference, err error) {
	err = schema.ReadRow(reader, s.getKey(number), func(value []byte) (err error) {
		reference, err = parseReference(value)
		return err
	})
	return reference, err
}

// catalog is the in-memory copy of SegmentTable. It can lag the database by one segment.
type catalog struct {
	mutex sync.Mutex
	// counts has the number of each series' last segment, and gaps the sorted lower numbers without a segment.
	counts map[series]uint32
	gaps   map[series][]uint32
	// Both lists only grow, so callers may keep them.
	stateReferences, allReferences []segment.Reference
}

func (c *catalog) loadRows(reader pebble.Reader) error {
	c.counts, c.gaps = make(map[series]uint32), make(map[series][]uint32)
	return schema.ScanPrefix(reader, schema.SegmentTable.NewKey(), func(k schema.Key, value []byte) error {
		reference, err := parseReference(value)
		if err != nil || len(k) != len(RecordSeries.getKey(0)) {
			return schema.NewMalformedRowError(schema.SegmentTable)
		}
		c.addReference(series{segmentKind(k[1]), binary.BigEndian.Uint32(k[2:])}, binary.BigEndian.Uint32(k[6:]), reference)
		return nil
	})
}

func (c *catalog) addReference(s series, number uint32, reference segment.Reference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isGap := slices.BinarySearch(c.gaps[s], number); isGap {
		c.gaps[s] = slices.Delete(c.gaps[s], index, index+1)
	}
	for c.counts[s] < number {
		if c.counts[s]++; c.counts[s] < number {
			c.gaps[s] = append(c.gaps[s], c.counts[s])
		}
	}
	if c.allReferences = append(c.allReferences, reference); s.kind != modelSegment {
		c.stateReferences = append(c.stateReferences, reference)
	}
}

func (c *catalog) countSegments(s series) uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[s]
}

// findAbsentSegment returns the first number, from number on, for which s has no segment.
func (c *catalog) findAbsentSegment(s series, number uint32) uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, _ := slices.BinarySearch(c.gaps[s], number); index < len(c.gaps[s]) {
		return c.gaps[s][index]
	}
	return max(number, c.counts[s]+1)
}

func (c *catalog) hasSegment(s series, number uint32) bool {
	return c.findAbsentSegment(s, number) != number
}

// GetArchivedPosition returns the last position that a recordSegment has.
func (c *catalog) GetArchivedPosition() uint64 {
	return uint64(c.countSegments(RecordSeries)) * SpanLength
}

// commitReference adds a segment that s lacks, atomically with the rest of batch. Each series has one writer at a time.
func (c *catalog) commitReference(batch *pebble.Batch, s series, number uint32, reference segment.Reference) error {
	value, err := binary.Append(nil, binary.BigEndian, reference)
	if err = errors.Join(err, batch.Set(s.getKey(number), value, nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	c.addReference(s, number, reference)
	return nil
}

// ListReferences returns the segments other than those of models, and all segments.
func (c *catalog) ListReferences() (stateReferences, allReferences []segment.Reference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stateReferences, c.allReferences
}
