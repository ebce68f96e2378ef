package reader

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// readTree runs read on the tree of the first size records.
func readTree[T any](r *Reader, size uint64, read func(tlog.HashReader) (T, error)) (T, error) {
	return readSnapshot(r, nil, func(s *Snapshot) (value T, err error) {
		if position := s.Position; size > position {
			return value, fmt.Errorf("tree of size %d, above position %d: %w", size, position, schema.ErrNotFound)
		}
		return read(tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
			hashes := make([]tlog.Hash, len(indexes))
			for i, index := range indexes {
				level, offset := tlog.SplitStoredHashIndex(index)
				if hashes[i], err = schema.ReadSubtreeHash(s, level, uint64(offset)); err != nil {
					return nil, err
				}
			}
			return hashes, nil
		}))
	})
}

// GetTreeHash returns the root hash of the first size records.
func (r *Reader) GetTreeHash(size uint64) (tlog.Hash, error) {
	return readTree(r, size, func(reader tlog.HashReader) (tlog.Hash, error) { return tlog.TreeHash(int64(size), reader) })
}

// ProveInclusion proves that the tree of the first size records has the record at position.
func (r *Reader) ProveInclusion(position, size uint64) (tlog.RecordProof, error) {
	if position == 0 || position > size {
		return nil, fmt.Errorf("position %d in a tree of size %d: %w", position, size, schema.ErrNotFound)
	}
	return readTree(r, size, func(reader tlog.HashReader) (tlog.RecordProof, error) {
		return tlog.ProveRecord(int64(size), int64(position-1), reader)
	})
}

// ProveConsistency proves that the tree of the first size records extends that of the first oldSize.
func (r *Reader) ProveConsistency(oldSize, size uint64) (tlog.TreeProof, error) {
	if oldSize == 0 || oldSize > size {
		return nil, fmt.Errorf("tree of size %d in a tree of size %d: %w", oldSize, size, schema.ErrNotFound)
	}
	return readTree(r, size, func(reader tlog.HashReader) (tlog.TreeProof, error) {
		return tlog.ProveTree(int64(size), int64(oldSize), reader)
	})
}
