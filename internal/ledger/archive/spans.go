package archive

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// recordRetention outlasts the reads that follow a write: its receipt, and the consent streams.
const recordRetention = time.Hour

func (a *Archiver) findOldRecords(h Head) (series, error) {
	lastPosition := a.db.GetArchivedPosition() + SpanLength
	if lastPosition >= h.Position {
		return series{}, nil
	}
	record, err := schema.ReadRecord(a.db, lastPosition)
	if err != nil || record.TimeMs > h.TimeMs-recordRetention.Milliseconds() {
		return series{}, err
	}
	return RecordSeries, nil
}

func (a *Archiver) findOldStudyRows(h Head) (series, error) {
	for _, study := range h.Studies {
		versions, rounds := series{versionSegment, study.Id}, series{roundSegment, study.Id}
		if a.db.countSegments(series{manifestSegment, study.Id})*auditindex.BlockSize/SpanLength > a.db.countSegments(versions) {
			return versions, nil
		}
		if study.LastRound.GetNumber() > uint64(a.db.countSegments(rounds)+1)*SpanLength+RetainedBlockCount*auditindex.BlockSize {
			return rounds, nil
		}
	}
	return series{}, nil
}

// getOffset returns the position or the row number that precedes the segment's first.
func (b *segmentBuilder) getOffset() uint64 { return uint64(b.number-1) * SpanLength }

func (b *segmentBuilder) copyRow(k schema.Key, value []byte) {
	page, _ := locatePage(k)
	b.entries[page.entryKey] = appendPageRow(b.entries[page.entryKey], k, value)
}

func (b *segmentBuilder) moveRow(k schema.Key, value []byte) error {
	b.copyRow(k, value)
	return b.batch.DeleteSized(k, uint32(len(value)), nil)
}

func (b *segmentBuilder) moveRange(prefix schema.Key) error {
	start, end := append(schema.Key(nil), prefix...).AddUint64(b.getOffset()+1), prefix.AddUint64(b.getOffset()+SpanLength+1)
	err := schema.ScanRows(b.db, start, end, func(k schema.Key, value []byte) error {
		b.copyRow(k, value)
		return nil
	})
	return errors.Join(err, b.batch.DeleteRange(start, end, nil))
}

func (b *segmentBuilder) moveStudyRows() error {
	if b.kind == roundSegment {
		return b.moveRange(schema.RoundTable.NewKey().AddUint32(b.studyID))
	}
	return b.moveRange(schema.VersionTable.NewKey().AddUint32(b.studyID))
}

func (b *segmentBuilder) moveRecords() error {
	offset := b.getOffset()
	// The hashes within a subtree have consecutive indexes, which end at that of its root.
	firstHash, root := schema.GetTreeHashKey(schema.MinStoredLevel, offset>>schema.MinStoredLevel), schema.GetTreeHashKey(spanLevel, offset>>spanLevel)
	return errors.Join(
		schema.ScanRows(b.db, schema.GetRecordKey(offset+1), schema.GetRecordKey(offset+SpanLength+1), b.moveRecord),
		schema.ScanRows(b.db, firstHash, root, b.moveRow),
		b.moveRange(schema.RoundEventTable.NewKey()))
}

// moveRecord leaves a record in the database while it is live state: a grant until a
// record that ends its mandate is archived, and a version's record until its block is.
func (b *segmentBuilder) moveRecord(k schema.Key, value []byte) error {
	row := schema.RecordRow(value)
	record, err := row.ParseRecord()
	if err != nil {
		return err
	}
	isLive := record.Granted != nil || record.Command.GetRollback() != nil || record.Command.GetKeyAuthorization() != nil
	if publish := record.Command.GetPublish(); publish != nil && !row.IsStub() {
		if row, err = schema.EncodeStub(row); err != nil {
			return err
		}
		isLive = true
	}
	if b.copyRow(k, row); !isLive {
		err = b.reduceToResult(record.Position, row)
	}
	return errors.Join(err, b.reduceEndedGrants(record))
}

func (b *segmentBuilder) reduceToResult(position uint64, row schema.RecordRow) error {
	result, err := schema.EncodeResultRow(row)
	return errors.Join(err, b.replaceRecord(position, row, result))
}

// reduceEndedGrants removes the grants of the mandates that record ended. This segment or an earlier one has them.
func (b *segmentBuilder) reduceEndedGrants(record *fedfencev1.Record) (err error) {
	if len(record.Ended) == 0 {
		return nil
	}
	patient := findPatientID(record.Command)
	remaining := make(map[schema.ConsentEvent]bool)
	for _, mandate := range record.Ended {
		remaining[schema.ConsentEvent{Study: mandate.StudyId, IsGrant: true, Index: mandate.Index}] = true
	}
	events, err := b.db.NewIter(&pebble.IterOptions{LowerBound: schema.GetHistoryKey(patient, 0), UpperBound: schema.GetHistoryKey(patient, record.Position)})
	if err != nil {
		return err
	}
	for valid := events.Last(); valid && err == nil && len(remaining) > 0; valid = events.Prev() {
		var event schema.ConsentEvent
		if event, err = schema.ParseConsentEvent(events.Value()); remaining[event] {
			delete(remaining, event)
			position := binary.BigEndian.Uint64(events.Key()[1+schema.PatientIDSize:])
			err = schema.ReadRequiredRow(b.db.DB, schema.GetRecordKey(position), func(grant []byte) error { return b.reduceToResult(position, grant) })
		}
	}
	return errors.Join(err, events.Close())
}

// findPatientID returns the patient whom a recorded command names, or the zero ID.
func findPatientID(command *fedfencev1.Command) (patient protocol.PatientID) {
	message := command.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind"))
	switch kind := message.Get(field).Message().Interface().(type) {
	case *fedfencev1.SignedPayload:
		if payload, err := protocol.ParsePayload(kind.Payload); err == nil {
			return payload.GetHeader().Patient
		}
	case interface{ GetPatientId() []byte }:
		copy(patient[:], kind.GetPatientId())
	}
	return patient
}
