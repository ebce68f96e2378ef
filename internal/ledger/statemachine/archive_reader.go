package statemachine

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protowire"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// A span is spanLength positions, which are one subtree of the Merkle tree, or as many rows of a study.
// The entries of its segment are pages: keys and values of rows in turn, each after a varint with its size.
const (
	spanLevel  = 10
	spanLength = 1 << spanLevel
	// pageLength rows are read and verified together. A span's Merkle hashes are one page, and so are its round events.
	pageLength = 16
	// maxCachedPageCount bounds the memory of one archiveReader.
	maxCachedPageCount = 64
)

// pageID locates an entry of a segment.
type pageID struct {
	series
	number   uint32
	entryKey uint64
}

// locatePage returns the page that has the row with key k once it is archived, or false if it never is.
func locatePage(k key) (pageID, bool) {
	page := pageID{series: recordSeries, entryKey: uint64(k[0]) << 32}
	var index uint64
	switch table(k[0]) {
	case recordTable, roundEventTable:
		index = bigEndian.Uint64(k[1:]) - 1
	case versionTable:
		page.series, index = series{versionSegment, bigEndian.Uint32(k[1:])}, bigEndian.Uint64(k[5:])-1
	case roundTable:
		page.series, index = series{roundSegment, bigEndian.Uint32(k[1:])}, bigEndian.Uint64(k[5:])-1
	case treeHashTable:
		level, offset := tlog.SplitStoredHashIndex(int64(bigEndian.Uint64(k[1:])))
		page.number = uint32(offset<<level/spanLength) + 1
		return page, level < spanLevel
	default:
		return page, false
	}
	if page.number = uint32(index/spanLength) + 1; table(k[0]) != roundEventTable {
		page.entryKey += index % spanLength / pageLength
	}
	return page, index/spanLength < math.MaxUint32
}

func appendPageRow(page []byte, k key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(page, k), value)
}

// iteratePageRows requires a page that was verified against its hash.
func iteratePageRows(page []byte) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		for rest := page; len(rest) > 0; {
			k, keySize := protowire.ConsumeBytes(rest)
			value, valueSize := protowire.ConsumeBytes(rest[keySize:])
			if rest = rest[keySize+valueSize:]; !yield(k, value) {
				return
			}
		}
	}
}

// database is a Pebble database whose Get, like that of its snapshots, also finds archived
// rows. Iterators and the field DB see only the live rows.
type database struct {
	*pebble.DB
	segments *segment.Store
}

func (d *database) newReader() *archiveReader {
	return &archiveReader{Reader: d.DB, segments: d.segments}
}

// Get implements pebble.Reader.
func (d *database) Get(k []byte) ([]byte, io.Closer, error) { return d.newReader().Get(k) }

// NewSnapshot returns a reader of the current state, which the caller must close.
func (d *database) NewSnapshot() *archiveReader {
	return &archiveReader{Reader: d.DB.NewSnapshot(), segments: d.segments}
}

// archiveReader adds the archived rows to the Get of a reader of live rows. It is not safe for concurrent use.
type archiveReader struct {
	pebble.Reader
	segments *segment.Store
	pages    map[pageID][]byte
}

// Get implements pebble.Reader. It can fail with a *segment.MissingError.
func (r *archiveReader) Get(k []byte) ([]byte, io.Closer, error) {
	value, closer, err := r.Reader.Get(k)
	if err == nil && table(k[0]) == recordTable && recordRow(value).isResult() {
		err = errors.Join(pebble.ErrNotFound, closer.Close())
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return value, closer, err
	}
	value, err = r.readArchivedRow(k)
	return value, io.NopCloser(nil), err
}

func (r *archiveReader) readArchivedRow(k key) ([]byte, error) {
	id, isArchivable := locatePage(k)
	if !isArchivable {
		return nil, pebble.ErrNotFound
	}
	page, err := r.readPage(id)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	for rowKey, value := range iteratePageRows(page) {
		if bytes.Equal(rowKey, k) {
			return value, nil
		}
	}
	return nil, pebble.ErrNotFound
}

// readPage returns ErrNotFound if the state has no such segment, and nil if the segment has no such entry.
func (r *archiveReader) readPage(id pageID) ([]byte, error) {
	if page, found := r.pages[id]; found {
		return page, nil
	}
	page, err := readEntry(r.Reader, r.segments, id)
	if err != nil {
		return nil, err
	}
	if r.pages == nil || len(r.pages) == maxCachedPageCount {
		r.pages = make(map[pageID][]byte)
	}
	r.pages[id] = page
	return page, nil
}

// readEntry is readPage without a cache.
func readEntry(reader pebble.Reader, segments *segment.Store, id pageID) ([]byte, error) {
	reference, err := id.readReference(reader, id.number)
	if err != nil {
		return nil, err
	}
	value, err := segments.ReadValue(reference, id.entryKey)
	if errors.Is(err, segment.ErrNoEntry) {
		return nil, nil
	}
	return value, err
}

// listStudyRows returns up to limit consecutive rows of versionTable or roundTable.
func listStudyRows[T any](s *store, t table, studyID uint32, number uint64, limit int, parse func(key, []byte) (T, error)) ([]T, error) {
	var rows []T
	for reader := s.db.newReader(); len(rows) < limit; number++ {
		k := t.newKey().addUint32(studyID).addUint64(number)
		err := readRow(reader, k, func(value []byte) error {
			row, err := parse(k, value)
			rows = append(rows, row)
			return err
		})
		if errors.Is(err, ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// listRoundEvents returns the first limit round events after afterPosition, through throughPosition. r must read a snapshot.
func (r *archiveReader) listRoundEvents(afterPosition, throughPosition uint64, limit int) (rounds []*fedfencev1.Round, err error) {
	start, end := roundEventTable.newKey().addUint64(afterPosition+1), roundEventTable.newKey().addUint64(throughPosition+1)
	for id, _ := locatePage(start); len(rounds) < limit; id.number++ {
		page, err := readEntry(r.Reader, r.segments, id)
		if errors.Is(err, ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		for k, value := range iteratePageRows(page) {
			if bytes.Compare(k, start) < 0 || bytes.Compare(k, end) >= 0 || len(rounds) == limit {
				continue
			}
			round, err := parseRoundRow(k, value)
			if err != nil {
				return nil, err
			}
			rounds = append(rounds, round)
		}
	}
	liveRounds, err := listRows(r, start, end, limit-len(rounds), parseRoundRow)
	return append(rounds, liveRounds...), err
}
