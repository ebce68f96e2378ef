package auditindex

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Reader reads the index's rows, and the tiles that ExtractTiles removed from them.
type Reader interface {
	pebble.Reader
	// ReadArchivedTile returns what ExtractTiles passed to visit, or nil.
	ReadArchivedTile(study, block, chunk uint32) ([]byte, error)
}

// ExtractTiles passes each tile of a complete block to visit, and adds their deletion to batch.
func ExtractTiles(reader pebble.Reader, batch *pebble.Batch, study, block uint32, visit func(chunk uint32, tile []byte)) (err error) {
	start, end := newKey(tileTable, study, block), newKey(tileTable, study, block+1)
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if len(value) != len(tileRow{}) {
			return fmt.Errorf("%w: a tile has %d bytes, expected %d", ErrCorrupt, len(value), len(tileRow{}))
		}
		visit(bigEndian.Uint32(iterator.Key()[len(start):]), (*tileRow)(value).packTile(block))
	}
	return batch.DeleteRange(start, end, nil)
}

// packTile writes a varint for each mandate: 0 without a contribution, or else the distance to its
// previous block, followed by its mask. A compression library's output could differ between builds.
func (t *tileRow) packTile(block uint32) (packed []byte) {
	for slot := range uint32(chunkSize) {
		if mask, previousBlock := t.getEntry(slot); mask == 0 {
			packed = append(packed, 0)
		} else {
			packed = bigEndian.AppendUint64(binary.AppendUvarint(packed, uint64(block-previousBlock)), mask)
		}
	}
	return packed
}

// findPackedEntry is getEntry for the result of packTile.
func findPackedEntry(packed []byte, block, slot uint32) (mask uint64, previousBlock uint32, err error) {
	for range slot + 1 {
		distance, size := binary.Uvarint(packed)
		if size <= 0 || (distance != 0 && len(packed) < size+8) {
			return 0, 0, fmt.Errorf("%w: an archived tile of block %d is truncated", ErrCorrupt, block)
		}
		if mask, previousBlock, packed = 0, 0, packed[size:]; distance != 0 {
			mask, previousBlock, packed = bigEndian.Uint64(packed), block-uint32(distance), packed[8:]
		}
	}
	return mask, previousBlock, nil
}

// GetKeyRange returns the bounds of all summaries and tiles.
func GetKeyRange() (start, end []byte) { return []byte{summaryTable}, []byte{tileTable + 1} }
