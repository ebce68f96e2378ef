package statemachine

import (
	"bytes"
	"fmt"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
)

// The records form an RFC 6962 Merkle tree. Leaf i is the stored bytes of the
// record at position i+1.

// minStoredLevel is the lowest tree level that has rows. That takes one row per
// eight records, and a lower hash is computed from at most eight records.
const minStoredLevel = 4

func getTreeHashKey(level int, offset uint64) key {
	return treeHashTable.newKey().addUint64(uint64(tlog.StoredHashIndex(level, int64(offset))))
}

// appendLeaf adds the record at t.Position to the tree.
func (t *transaction) appendLeaf(recordBytes []byte) {
	frontier, hash := t.store.frontier, tlog.RecordHash(recordBytes)
	for level := 1; level <= bits.TrailingZeros64(t.Position); level++ {
		hash = tlog.NodeHash(frontier[len(frontier)-1], hash)
		frontier = frontier[:len(frontier)-1]
		if level >= minStoredLevel {
			t.setRow(getTreeHashKey(level, t.Position>>level-1), hash[:])
		}
	}
	t.store.frontier = append(t.store.frontier[:len(frontier)], hash)
}

func (s *store) loadFrontier(size uint64) error {
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if size>>level&1 == 0 {
			continue
		}
		hash, err := readSubtreeHash(s.db, level, size>>level-1)
		if err != nil {
			return err
		}
		s.frontier = append(s.frontier, hash)
	}
	return nil
}

// readSubtreeHash returns the hash of the 2^level leaves from offset*2^level.
func readSubtreeHash(reader pebble.Reader, level int, offset uint64) (hash tlog.Hash, err error) {
	switch {
	case level >= minStoredLevel:
		err = readRequiredRow(reader, getTreeHashKey(level, offset), func(value []byte) error {
			if len(value) != tlog.HashSize {
				return newMalformedRowError(treeHashTable)
			}
			hash = tlog.Hash(value)
			return nil
		})
		return hash, err
	case level == 0:
		err = readRequiredRow(reader, getRecordKey(offset+1), func(value []byte) error {
			hash = recordRow(value).getLeafHash()
			return nil
		})
		return hash, err
	}
	left, err := readSubtreeHash(reader, level-1, 2*offset)
	if err != nil {
		return hash, err
	}
	right, err := readSubtreeHash(reader, level-1, 2*offset+1)
	return tlog.NodeHash(left, right), err
}

// readTree runs read on the tree of the first size records.
func readTree[T any](l *Ledger, size uint64, read func(tlog.HashReader) (T, error)) (T, error) {
	return readStore(l, func(s *store) (value T, err error) {
		if position := s.head.Load().Position; size > position {
			return value, fmt.Errorf("tree of size %d, above position %d: %w", size, position, ErrNotFound)
		}
		return read(tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
			hashes := make([]tlog.Hash, len(indexes))
			for i, index := range indexes {
				level, offset := tlog.SplitStoredHashIndex(index)
				if hashes[i], err = readSubtreeHash(s.db, level, uint64(offset)); err != nil {
					return nil, err
				}
			}
			return hashes, nil
		}))
	})
}

// GetTreeHash returns the root hash of the first size records.
func (l *Ledger) GetTreeHash(size uint64) (tlog.Hash, error) {
	return readTree(l, size, func(reader tlog.HashReader) (tlog.Hash, error) { return tlog.TreeHash(int64(size), reader) })
}

// ProveInclusion proves that the tree of the first size records has the record at position.
func (l *Ledger) ProveInclusion(position, size uint64) (tlog.RecordProof, error) {
	if position == 0 || position > size {
		return nil, fmt.Errorf("position %d in a tree of size %d: %w", position, size, ErrNotFound)
	}
	return readTree(l, size, func(reader tlog.HashReader) (tlog.RecordProof, error) {
		return tlog.ProveRecord(int64(size), int64(position-1), reader)
	})
}

// ProveConsistency proves that the tree of the first size records extends that of the first oldSize.
func (l *Ledger) ProveConsistency(oldSize, size uint64) (tlog.TreeProof, error) {
	if oldSize == 0 || oldSize > size {
		return nil, fmt.Errorf("tree of size %d in a tree of size %d: %w", oldSize, size, ErrNotFound)
	}
	return readTree(l, size, func(reader tlog.HashReader) (tlog.TreeProof, error) {
		return tlog.ProveTree(int64(size), int64(oldSize), reader)
	})
}

// ListLeaves returns the serialized records after afterPosition, through
// throughPosition. It stops after the record with which their size reaches
// maxBytes. The range must be applied and not empty, or the error is ErrNotFound.
func (l *Ledger) ListLeaves(afterPosition, throughPosition uint64, maxBytes int) ([][]byte, error) {
	return l.listRecordRows(afterPosition, throughPosition, maxBytes, (*store).readLeaf)
}

// rowCopier is (*store).readLeaf, or cloneRow for a caller that needs no manifest.
type rowCopier func(*store, recordRow) ([]byte, error)

func cloneRow(_ *store, row recordRow) ([]byte, error) { return bytes.Clone(row), nil }

func (l *Ledger) listRecordRows(afterPosition, throughPosition uint64, maxBytes int, copyRow rowCopier) ([][]byte, error) {
	return readStore(l, func(s *store) (leaves [][]byte, err error) {
		if afterPosition >= throughPosition || throughPosition > s.head.Load().Position {
			return nil, fmt.Errorf("records after position %d through %d: %w", afterPosition, throughPosition, ErrNotFound)
		}
		sizeBytes, reader := 0, s.db.newReader()
		err = scanRows(s.db, getRecordKey(afterPosition+1), getRecordKey(throughPosition+1), func(k key, value []byte) (err error) {
			if !bytes.Equal(k, getRecordKey(afterPosition+uint64(len(leaves))+1)) {
				return newRowError(recordTable, "missing")
			}
			if recordRow(value).isResult() {
				if value, err = reader.readArchivedRow(k); err != nil {
					return err
				}
			}
			leaf, err := copyRow(s, value)
			if err != nil {
				return err
			}
			leaves = append(leaves, leaf)
			if sizeBytes += len(leaf); sizeBytes >= maxBytes {
				return errStopScan
			}
			return nil
		})
		if err == nil && len(leaves) == 0 {
			err = newRowError(recordTable, "missing")
		}
		return leaves, err
	})
}
