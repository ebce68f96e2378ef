package logarchive

import (
	"context"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// PackBytes is the size of the records at which a writer ends a pack.
const PackBytes = 4 << 20

// Batch has at least one serialized record, from position First. It is stored as an ExportRecordsResponse.
type Batch struct {
	First   uint64
	Records [][]byte
	// TreeHash is the Merkle root after the last record. With it, a ledger recognizes its own history. A backup may omit it.
	TreeHash tlog.Hash
}

// GetLast returns the position of the last record.
func (b Batch) GetLast() uint64 { return b.First + uint64(len(b.Records)) - 1 }

// WritePack stores records permanently. The archive must have their models, and every earlier record.
func (w *Writer) WritePack(ctx context.Context, batch Batch) error {
	return w.writeBatch(ctx, packDirectory, batch)
}

// WriteTail is WritePack for a small batch, whose object may be deleted once packs have its records.
func (w *Writer) WriteTail(ctx context.Context, batch Batch) error {
	return w.writeBatch(ctx, tailDirectory, batch)
}

func (w *Writer) writeBatch(ctx context.Context, directory string, batch Batch) error {
	if batch.First == 0 || len(batch.Records) == 0 {
		return fmt.Errorf("batch has %d records from position %d, expected both above 0", len(batch.Records), batch.First)
	}
	data, err := proto.Marshal(&fedfencev1.ExportRecordsResponse{Records: batch.Records})
	if err != nil {
		return err
	}
	return w.WriteObject(ctx, directory+"/"+formatRange(batch.First, batch.GetLast())+formatTreeHash(batch.TreeHash), data)
}

// ReadRange returns the records of a result of ListRanges.
func (r *Reader) ReadRange(ctx context.Context, object Range) ([]*fedfencev1.Record, error) {
	data, err := r.ReadObject(ctx, object.Name)
	if err != nil {
		return nil, err
	}
	records, err := parseBatch(object, data)
	return records, r.markDamaged(object.Name, err)
}

func parseBatch(object Range, data []byte) ([]*fedfencev1.Record, error) {
	batch := new(fedfencev1.ExportRecordsResponse)
	if err := proto.Unmarshal(data, batch); err != nil {
		return nil, err
	}
	if expectedCount := object.Last - object.First + 1; uint64(len(batch.Records)) != expectedCount {
		return nil, fmt.Errorf("object has %d records, expected %d", len(batch.Records), expectedCount)
	}
	records := make([]*fedfencev1.Record, len(batch.Records))
	for index, leaf := range batch.Records {
		records[index] = new(fedfencev1.Record)
		if err := proto.Unmarshal(leaf, records[index]); err != nil {
			return nil, err
		}
		if expected := object.First + uint64(index); records[index].Position != expected {
			return nil, fmt.Errorf("record has position %d, expected %d", records[index].Position, expected)
		}
	}
	return records, nil
}
