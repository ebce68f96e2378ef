package statemachine

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// recordRetention outlasts the reads that follow a write: its receipt, and the consent streams.
const recordRetention = time.Hour

func (a *archiver) findOldRecords(h *head) (series, error) {
	lastPosition := a.catalog.getArchivedPosition() + spanLength
	if lastPosition >= h.Position {
		return series{}, nil
	}
	record, err := readRecord(a.db, lastPosition)
	if err != nil || record.TimeMs > h.TimeMs-recordRetention.Milliseconds() {
		return series{}, err
	}
	return recordSeries, nil
}

func (a *archiver) findOldStudyRows(h *head) (series, error) {
	for _, entry := range h.studies {
		versions, rounds := series{versionSegment, entry.study.Id}, series{roundSegment, entry.study.Id}
		if a.catalog.countSegments(series{manifestSegment, entry.study.Id})*auditindex.BlockSize/spanLength > a.catalog.countSegments(versions) {
			return versions, nil
		}
		if entry.study.LastRound.GetNumber() > uint64(a.catalog.countSegments(rounds)+1)*spanLength+retainedBlockCount*auditindex.BlockSize {
			return rounds, nil
		}
	}
	return series{}, nil
}

// getOffset returns the position or the row number that precedes the segment's first.
func (b *segmentBuilder) getOffset() uint64 { return uint64(b.number-1) * spanLength }

func (b *segmentBuilder) copyRow(k key, value []byte) {
	page, _ := locatePage(k)
	b.entries[page.entryKey] = appendPageRow(b.entries[page.entryKey], k, value)
}

func (b *segmentBuilder) moveRow(k key, value []byte) error {
	b.copyRow(k, value)
	return b.batch.DeleteSized(k, uint32(len(value)), nil)
}

func (b *segmentBuilder) moveRange(prefix key) error {
	start, end := append(key(nil), prefix...).addUint64(b.getOffset()+1), prefix.addUint64(b.getOffset()+spanLength+1)
	err := scanRows(b.db, start, end, func(k key, value []byte) error {
		b.copyRow(k, value)
		return nil
	})
	return errors.Join(err, b.batch.DeleteRange(start, end, nil))
}

func (b *segmentBuilder) moveStudyRows() error {
	if b.kind == roundSegment {
		return b.moveRange(roundTable.newKey().addUint32(b.studyID))
	}
	return b.moveRange(versionTable.newKey().addUint32(b.studyID))
}

func (b *segmentBuilder) moveRecords() error {
	offset := b.getOffset()
	// The hashes within a subtree have consecutive indexes, which end at that of its root.
	firstHash, root := getTreeHashKey(minStoredLevel, offset>>minStoredLevel), getTreeHashKey(spanLevel, offset>>spanLevel)
	return errors.Join(
		scanRows(b.db, getRecordKey(offset+1), getRecordKey(offset+spanLength+1), b.moveRecord),
		scanRows(b.db, firstHash, root, b.moveRow),
		b.moveRange(roundEventTable.newKey()))
}

// moveRecord leaves a record in the database while it is live state: a grant until a
// record that ends its mandate is archived, and a version's record until its block is.
func (b *segmentBuilder) moveRecord(k key, value []byte) error {
	row := recordRow(value)
	record, err := row.parseRecord()
	if err != nil {
		return err
	}
	isLive := record.Granted != nil || record.Command.GetRollback() != nil || record.Command.GetKeyAuthorization() != nil
	if publish := record.Command.GetPublish(); publish != nil && !row.isStub() {
		if row, err = encodeStub(row); err != nil {
			return err
		}
		isLive = true
	}
	if b.copyRow(k, row); !isLive {
		err = b.reduceToResult(record.Position, row)
	}
	return errors.Join(err, b.reduceEndedGrants(record))
}

func (b *segmentBuilder) reduceToResult(position uint64, row recordRow) error {
	result, err := encodeResultRow(row)
	return errors.Join(err, b.replaceRecord(position, row, result))
}

// reduceEndedGrants removes the grants of the mandates that record ended. This segment or an earlier one has them.
func (b *segmentBuilder) reduceEndedGrants(record *fedfencev1.Record) (err error) {
	if len(record.Ended) == 0 {
		return nil
	}
	patient := findPatientID(record.Command)
	remaining := make(map[consentEvent]bool)
	for _, mandate := range record.Ended {
		remaining[consentEvent{study: mandate.StudyId, isGrant: true, index: mandate.Index}] = true
	}
	events, err := b.db.NewIter(&pebble.IterOptions{LowerBound: getHistoryKey(patient, 0), UpperBound: getHistoryKey(patient, record.Position)})
	if err != nil {
		return err
	}
	for valid := events.Last(); valid && err == nil && len(remaining) > 0; valid = events.Prev() {
		var event consentEvent
		if event, err = parseConsentEvent(events.Value()); remaining[event] {
			delete(remaining, event)
			position := bigEndian.Uint64(events.Key()[1+patientIDSize:])
			err = readRequiredRow(b.db.DB, getRecordKey(position), func(grant []byte) error { return b.reduceToResult(position, grant) })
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
