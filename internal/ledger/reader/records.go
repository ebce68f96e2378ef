package reader

import (
	"bytes"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// ListLeaves returns the serialized records after afterPosition, through
// throughPosition. It stops after the record with which their size reaches
// maxBytes. The range must be applied and not empty, or the error is ErrNotFound.
func (r *Reader) ListLeaves(afterPosition, throughPosition uint64, maxBytes int) ([][]byte, error) {
	return readSnapshot(r, nil, func(s *Snapshot) ([][]byte, error) {
		return s.listRecordRows(afterPosition, throughPosition, maxBytes, s.ReadLeaf)
	})
}

// ListRecords returns the applied records after afterPosition, through
// throughPosition. It stops after the record with which their size reaches maxBytes.
func (r *Reader) ListRecords(afterPosition, throughPosition uint64, maxBytes int) ([]*fedfencev1.Record, error) {
	return readSnapshot(r, nil, func(s *Snapshot) ([]*fedfencev1.Record, error) {
		return s.listRecords(afterPosition, throughPosition, maxBytes, s.ReadLeaf)
	})
}

// rowCopier is ReadLeaf, or cloneRow for a caller that needs no manifest.
type rowCopier func(schema.RecordRow) ([]byte, error)

func cloneRow(row schema.RecordRow) ([]byte, error) { return bytes.Clone(row), nil }

func (s *Snapshot) listRecords(afterPosition, throughPosition uint64, maxBytes int, copyRow rowCopier) ([]*fedfencev1.Record, error) {
	if throughPosition = min(throughPosition, s.Position); afterPosition >= throughPosition {
		return nil, nil
	}
	rows, err := s.listRecordRows(afterPosition, throughPosition, maxBytes, copyRow)
	if err != nil {
		return nil, err
	}
	records := make([]*fedfencev1.Record, len(rows))
	for i, row := range rows {
		if records[i], err = schema.RecordRow(row).ParseRecord(); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (s *Snapshot) listRecordRows(afterPosition, throughPosition uint64, maxBytes int, copyRow rowCopier) (leaves [][]byte, err error) {
	if afterPosition >= throughPosition || throughPosition > s.Position {
		return nil, fmt.Errorf("records after position %d through %d: %w", afterPosition, throughPosition, schema.ErrNotFound)
	}
	sizeBytes := 0
	err = schema.ScanRows(s, schema.GetRecordKey(afterPosition+1), schema.GetRecordKey(throughPosition+1), func(k schema.Key, value []byte) error {
		if !bytes.Equal(k, schema.GetRecordKey(afterPosition+uint64(len(leaves))+1)) {
			return schema.NewRowError(schema.RecordTable, "missing")
		}
		row, err := s.ReadRecordRow(k, value)
		if err != nil {
			return err
		}
		leaf, err := copyRow(row)
		leaves = append(leaves, leaf)
		if sizeBytes += len(leaf); err == nil && sizeBytes >= maxBytes {
			return schema.ErrStopScan
		}
		return err
	})
	if err == nil && len(leaves) == 0 {
		err = schema.NewRowError(schema.RecordTable, "missing")
	}
	return leaves, err
}
