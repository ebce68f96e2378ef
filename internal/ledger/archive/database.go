package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protowire"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/ledger/writequeue"
)

// A span is SpanLength positions, which are one subtree of the Merkle tree, or as many rows of a study.
// The entries of its segment are pages: keys and values of rows in turn, each after a varint with its size.
const (
	spanLevel  = 10
	SpanLength = 1 << spanLevel
	// pageLength rows are read and verified together. A span's Merkle hashes are one page, and so are its round events.
	pageLength = 16
	// maxCachedPageCount bounds the memory of one Reader.
	maxCachedPageCount = 64
)

// pageID locates an entry of a segment.
type pageID struct {
	series
	number   uint32
	entryKey uint64
}

// locatePage returns the page that has the row with key k once it is archived, or false if it never is.
func locatePage(k schema.Key) (pageID, bool) {
	page := pageID{series: RecordSeries, entryKey: uint64(k[0]) << 32}
	var index uint64
	switch schema.Table(k[0]) {
	case schema.RecordTable, schema.RoundEventTable:
		index = binary.BigEndian.Uint64(k[1:]) - 1
	case schema.VersionTable:
		page.series, index = series{versionSegment, binary.BigEndian.Uint32(k[1:])}, binary.BigEndian.Uint64(k[5:])-1
	case schema.RoundTable:
		page.series, index = series{roundSegment, binary.BigEndian.Uint32(k[1:])}, binary.BigEndian.Uint64(k[5:])-1
	case schema.TreeHashTable:
		level, offset := tlog.SplitStoredHashIndex(int64(binary.BigEndian.Uint64(k[1:])))
		page.number = uint32(offset<<level/SpanLength) + 1
		return page, level < spanLevel
	default:
		return page, false
	}
	if page.number = uint32(index/SpanLength) + 1; schema.Table(k[0]) != schema.RoundEventTable {
		page.entryKey += index % SpanLength / pageLength
	}
	return page, index/SpanLength < math.MaxUint32
}

func appendPageRow(page []byte, k schema.Key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(page, k), value)
}

// iteratePageRows requires a page that was verified against its hash.
func iteratePageRows(page []byte) iter.Seq2[schema.Key, []byte] {
	return func(yield func(schema.Key, []byte) bool) {
		for rest := page; len(rest) > 0; {
			k, keySize := protowire.ConsumeBytes(rest)
			value, valueSize := protowire.ConsumeBytes(rest[keySize:])
			if rest = rest[keySize+valueSize:]; !yield(k, value) {
				return
			}
		}
	}
}

// Database is a Pebble database whose Get, like that of its snapshots, also finds archived
// rows. Iterators and the field DB see only the live rows.
type Database struct {
	*writequeue.DB
	catalog
	segments *segment.Store
	// stubSearches maps the pageID of a segment of manifests to its *stubSearch.
	stubSearches sync.Map
}

// LoadDatabase returns db with its archived rows, also after an error, so that the caller can close it.
func LoadDatabase(db *pebble.DB, segments *segment.Store) (*Database, error) {
	d := &Database{DB: writequeue.New(db), segments: segments}
	return d, d.loadRows(db)
}

// Get implements pebble.Reader.
func (d *Database) Get(k []byte) ([]byte, io.Closer, error) {
	return (&Reader{Reader: d.DB, segments: d.segments}).Get(k)
}

// QueueSnapshot is that of package writequeue. The caller must close the reader.
func (d *Database) QueueSnapshot() (await func() (*Reader, error)) {
	awaitLiveRows := d.DB.QueueSnapshot()
	return func() (*Reader, error) {
		snapshot, err := awaitLiveRows()
		return &Reader{Reader: snapshot, segments: d.segments}, err
	}
}

// Reader adds the archived rows to the Get of a reader of live rows. It is not safe for concurrent use.
type Reader struct {
	pebble.Reader
	segments *segment.Store
	pages    map[pageID][]byte
}

// Get implements pebble.Reader. It can fail with a *segment.MissingError.
func (r *Reader) Get(k []byte) ([]byte, io.Closer, error) {
	value, closer, err := r.Reader.Get(k)
	if err == nil && schema.Table(k[0]) == schema.RecordTable && schema.RecordRow(value).IsResult() {
		err = errors.Join(pebble.ErrNotFound, closer.Close())
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return value, closer, err
	}
	value, err = r.readArchivedRow(k)
	return value, io.NopCloser(nil), err
}

func (r *Reader) readArchivedRow(k schema.Key) ([]byte, error) {
	id, isArchivable := locatePage(k)
	if !isArchivable {
		return nil, pebble.ErrNotFound
	}
	page, err := r.readPage(id)
	if err != nil && !errors.Is(err, schema.ErrNotFound) {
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
func (r *Reader) readPage(id pageID) ([]byte, error) {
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

// ReadLeaf returns a copy of the whole serialized record of a row.
func (r *Reader) ReadLeaf(row schema.RecordRow) ([]byte, error) {
	if !row.IsStub() {
		return bytes.Clone(row), nil
	}
	record, err := row.ParseRecord()
	if err != nil {
		return nil, err
	}
	publish := record.Command.GetPublish()
	leaf, err := readEntry(r.Reader, r.segments, pageID{series{manifestSegment, publish.GetStudyId()}, getBlock(publish.GetParentVersion() + 1), record.Position})
	if leaf == nil && (err == nil || errors.Is(err, schema.ErrNotFound)) {
		err = schema.NewRowError(schema.SegmentTable, "missing")
	}
	return leaf, err
}

// ReadArchivedTile implements auditindex.Reader.
func (r *Reader) ReadArchivedTile(studyID, block, chunk uint32) ([]byte, error) {
	tile, err := readEntry(r.Reader, r.segments, pageID{series{manifestSegment, studyID}, block, tileKeyBase + uint64(chunk)})
	if errors.Is(err, schema.ErrNotFound) {
		return nil, nil
	}
	return tile, err
}

// ReadRecordRow returns the record or the stub for the live row with key k.
func (r *Reader) ReadRecordRow(k schema.Key, row schema.RecordRow) (schema.RecordRow, error) {
	if row.IsResult() {
		return r.readArchivedRow(k)
	}
	return row, nil
}

// ReadResult returns the record at position with an empty command. It needs no segment.
func (r *Reader) ReadResult(position uint64) (record *fedfencev1.Record, err error) {
	err = schema.ReadRequiredRow(r.Reader, schema.GetRecordKey(position), func(value []byte) (err error) {
		if record, err = schema.RecordRow(value).ParseOriginal(new(fedfencev1.Command)); err == nil {
			record.Command = new(fedfencev1.Command)
		}
		return err
	})
	return record, err
}

// ListRoundEvents returns the round events after afterPosition, through throughPosition. It stops
// after the one with which their size reaches maxBytes. r must read a snapshot.
func (r *Reader) ListRoundEvents(afterPosition, throughPosition uint64, maxBytes int) (rounds []*fedfencev1.Round, isComplete bool, err error) {
	start, end := schema.RoundEventTable.NewKey().AddUint64(afterPosition+1), schema.RoundEventTable.NewKey().AddUint64(throughPosition+1)
	addRound := func(k schema.Key, value []byte) error {
		round, err := schema.ParseRoundRow(k, value)
		if rounds, maxBytes = append(rounds, round), maxBytes-len(value); err == nil && maxBytes <= 0 {
			return schema.ErrStopScan
		}
		return err
	}
	for id, _ := locatePage(start); ; id.number++ {
		page, err := readEntry(r.Reader, r.segments, id)
		if errors.Is(err, schema.ErrNotFound) {
			break
		}
		for k, value := range iteratePageRows(page) {
			if err == nil && bytes.Compare(k, start) >= 0 && bytes.Compare(k, end) < 0 {
				err = addRound(k, value)
			}
		}
		if errors.Is(err, schema.ErrStopScan) {
			return rounds, false, nil
		} else if err != nil {
			return nil, false, err
		}
	}
	err = schema.ScanRows(r, start, end, addRound)
	return rounds, maxBytes > 0, err
}
