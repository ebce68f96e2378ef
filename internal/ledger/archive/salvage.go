package archive

// These functions serve a restore, whose databases have no other user.

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// ArchiveCompleteSegments writes each segment whose rows all exist, whatever their age. No segment may be due.
// The order makes none due either, so the database's own Archiver stays idle. The database cannot be loaded again.
func (d *Database) ArchiveCompleteSegments(h Head) (err error) {
	writeSegments := func(s series, count uint64) {
		for err == nil && uint64(d.countSegments(s)) < count {
			err = NewArchiver(d).WriteSegment(s)
		}
	}
	writeSegments(RecordSeries, h.Position/SpanLength)
	for _, study := range h.Studies {
		writeSegments(series{roundSegment, study.Id}, (max(study.LastRound.GetNumber(), 1)-1)/SpanLength)
		writeSegments(series{versionSegment, study.Id}, study.HeadVersion/SpanLength)
		indexedCount, readErr := auditindex.ReadBlockCount(d, study.Id)
		err = errors.Join(err, readErr)
		writeSegments(series{manifestSegment, study.Id}, uint64(indexedCount))
	}
	return err
}

// CopyLostRows copies the live records, versions and rounds of an earlier state of the same
// ledger that d has only in missing segments. Reads prefer live rows, so they need no segment for these.
func (d *Database) CopyLostRows(earlier *Database) (err error) {
	reader := &Reader{Reader: d.DB, segments: d.segments}
	for _, table := range []schema.Table{schema.RecordTable, schema.VersionTable, schema.RoundTable} {
		isRecord := table == schema.RecordTable
		err = errors.Join(err, schema.ScanPrefix(earlier, table.NewKey(), func(k schema.Key, value []byte) error {
			if isRecord && schema.RecordRow(value).IsResult() {
				return nil
			}
			err := schema.ReadRequiredRow(reader, k, func(row []byte) (err error) {
				if isRecord {
					_, err = reader.ReadLeaf(row)
				}
				return err
			})
			if _, isMissing := errors.AsType[*segment.MissingError](err); isMissing {
				return d.Set(k, value, pebble.NoSync)
			}
			return err
		}))
	}
	return err
}

// DeleteModelReferences makes each model need its own file again, so that a lost one hides no other of its segment.
func (d *Database) DeleteModelReferences() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.counts, func(s series, _ uint32) bool { return s.kind == modelSegment })
	clear(d.gaps)
	d.allReferences = slices.Clone(d.stateReferences)
	prefix := append(schema.SegmentTable.NewKey(), byte(modelSegment))
	return d.DeleteRange(prefix, prefix.GetPrefixEnd(), pebble.NoSync)
}
