package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// stubSearch is the cached result of SearchVersionStubs for one block.
type stubSearch struct {
	mutex   sync.Mutex
	records []*fedfencev1.Record
	missing []*segment.MissingError
}

// SearchVersionStubs is ReadVersionRecords for a block whose segment of manifests is lost. It scans all records of the block's
// time range. If it finds no record for a version, that element is nil, and missing has the segments that it could not read.
func (d *Database) SearchVersionStubs(studyID uint32, version uint64) (records []*fedfencev1.Record, missing []*segment.MissingError, err error) {
	block := pageID{series: series{manifestSegment, studyID}, number: getBlock(version)}
	value, _ := d.stubSearches.LoadOrStore(block, new(stubSearch))
	search := value.(*stubSearch)
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if search.records == nil || slices.ContainsFunc(search.missing, func(missing *segment.MissingError) bool { return d.segments.HasSegment(missing.Reference.Hash) }) {
		reader, err := d.QueueSnapshot()()
		if err != nil {
			return nil, nil, err
		}
		records, missing, err = reader.scanVersionStubs(block)
		if err = errors.Join(err, reader.Close()); err != nil {
			return nil, nil, err
		}
		search.records, search.missing = records, missing
	}
	return search.records, search.missing, nil
}

func (r *Reader) scanVersionStubs(block pageID) (records []*fedfencev1.Record, missing []*segment.MissingError, _ error) {
	start, end, err := r.findBlockPositions(block)
	if err != nil {
		return nil, nil, err
	}
	records = make([]*fedfencev1.Record, auditindex.BlockSize)
	var lastMissingSpan uint32
	err = schema.ScanRows(r, schema.GetRecordKey(start), schema.GetRecordKey(end), func(k schema.Key, value []byte) error {
		page, _ := locatePage(k)
		if page.number == lastMissingSpan && schema.RecordRow(value).IsResult() {
			return nil
		}
		row, err := r.ReadRecordRow(k, value)
		if missingErr, isMissing := errors.AsType[*segment.MissingError](err); isMissing {
			missing, lastMissingSpan = append(missing, missingErr), page.number
			return nil
		} else if err != nil {
			return err
		}
		record, err := row.ParseRecord()
		publish := record.GetCommand().GetPublish()
		studyID, version := publish.GetStudyId(), publish.GetParentVersion()+1
		if rollback := record.GetCommand().GetRollback(); rollback != nil {
			studyID, version = rollback.GetStudyId(), record.GetVersion()
		}
		if studyID == block.studyID && getBlock(version) == block.number {
			records[(version-1)%auditindex.BlockSize] = record
		}
		return err
	})
	if err != nil || !slices.Contains(records, nil) {
		return records, nil, err
	}
	if len(missing) == 0 {
		err = fmt.Errorf("positions [%d, %d) lack a version of block %d of study %d", start, end, block.number, block.studyID)
	}
	return records, missing, err
}

// findBlockPositions returns a range [start, end) of positions that includes the records of an archived block's versions.
func (r *Reader) findBlockPositions(block pageID) (start, end uint64, err error) {
	// The time of a segment of manifests is that of its last record.
	var previous segment.Reference
	current, err := block.readReference(r, block.number)
	if err == nil && block.number > 1 {
		previous, err = block.readReference(r, block.number-1)
	}
	if err != nil {
		return 0, 0, err
	}
	prefix := schema.RecordTable.NewKey()
	rows, err := r.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.GetPrefixEnd()})
	if err != nil {
		return 0, 0, err
	}
	var recordCount int
	if rows.Last() {
		recordCount = int(binary.BigEndian.Uint64(rows.Key()[len(prefix):]))
	}
	err = rows.Close()
	findFirstPosition := func(minTimeMs int64) uint64 {
		return 1 + uint64(sort.Search(recordCount, func(index int) bool {
			record, readErr := r.ReadResult(uint64(index) + 1)
			err = errors.Join(err, readErr)
			return record.GetTimeMs() >= minTimeMs
		}))
	}
	start, end = findFirstPosition(previous.TimeMs), findFirstPosition(current.TimeMs+1)
	return start, end, err
}
