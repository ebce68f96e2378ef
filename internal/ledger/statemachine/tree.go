package statemachine

import (
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// The records form an RFC 6962 Merkle tree. Leaf i is the stored bytes of the
// record at position i+1.

// appendLeaf adds the record at t.Position to the tree.
func (t *transaction) appendLeaf(recordBytes []byte) {
	frontier, hash := t.store.frontier, tlog.RecordHash(recordBytes)
	for level := 1; level <= bits.TrailingZeros64(t.Position); level++ {
		hash = tlog.NodeHash(frontier[len(frontier)-1], hash)
		frontier = frontier[:len(frontier)-1]
		if level >= schema.MinStoredLevel {
			t.setRow(schema.GetTreeHashKey(level, t.Position>>level-1), hash[:])
		}
	}
	t.store.frontier = append(t.store.frontier[:len(frontier)], hash)
}

func (s *store) loadFrontier(size uint64) error {
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if size>>level&1 == 0 {
			continue
		}
		hash, err := schema.ReadSubtreeHash(s.db, level, size>>level-1)
		if err != nil {
			return err
		}
		s.frontier = append(s.frontier, hash)
	}
	return nil
}
