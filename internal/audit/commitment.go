package audit

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// WithholdManifest replaces a Publish record in content with its summary and its commitment. It keeps any other record.
// The record's request_id has 128 random bits that no researcher receives, so the commitment confirms no guess of the manifest.
func WithholdManifest(content *fedfencev1.ReceiptContent) (err error) {
	record := new(fedfencev1.Record)
	if err := proto.Unmarshal(content.GetRecord(), record); err != nil || record.GetCommand().GetPublish() == nil {
		return err
	}
	content.RecordHash = new(tlog.RecordHash(content.GetRecord()))[:]
	content.Record, err = proto.Marshal(summarizeRecord(record))
	return err
}

// summarizeRecord returns the fields of a Publish record that identify its version.
func summarizeRecord(record *fedfencev1.Record) *fedfencev1.Record {
	publish := record.GetCommand().GetPublish()
	return &fedfencev1.Record{
		FormatVersion: record.GetFormatVersion(), Position: record.GetPosition(), TimeMs: record.GetTimeMs(),
		Command: &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
			StudyId: publish.GetStudyId(), Round: publish.GetRound(), ParentVersion: publish.GetParentVersion(), ModelHash: publish.GetModelHash(),
		}}},
	}
}

// parseSummary is parseEntry for the result of summarizeRecord.
func parseSummary(position uint64, summary []byte) (Entry, error) {
	record := new(fedfencev1.Record)
	if proto.Unmarshal(summary, record) != nil || record.GetPosition() != position || !proto.Equal(record, summarizeRecord(record)) {
		return Entry{}, errors.New("receipt has a record_hash, but not the summary of a Publish record at this position")
	}
	return Entry{Record: record}, nil
}

// checkSummary compares the ledger's signed summary with the record that the receipt commits to.
func (r *Receipt) checkSummary(record *fedfencev1.Record) error {
	if r.isSummary && !proto.Equal(r.Record, summarizeRecord(record)) {
		publish := r.Record.GetCommand().GetPublish()
		return fmt.Errorf("receipt names version %d of study %d with the model %x, but the record differs",
			publish.GetParentVersion()+1, publish.GetStudyId(), publish.GetModelHash())
	}
	return nil
}
