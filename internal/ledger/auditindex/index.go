// Package auditindex stores manifests transposed, to find the versions that
// include one mandate without reading every manifest.
//
// A study's versions form blocks of BlockSize, and its mandates form chunks of
// 256. There are three kinds of row:
//
//   - A tile covers one block and one chunk. For each mandate it has a bit per
//     version, and a link to the mandate's previous block with a contribution.
//     Tiles never change, and none is stored for a chunk without contributions.
//   - A summary covers one chunk. For each mandate it has the totals, and a
//     link to the last block with a contribution.
//   - A progress row has the number of blocks that are complete for a study.
//
// Totals therefore cost two reads, and each further read yields at least one
// contribution, however old the study is.
//
// The index is derived data and may lag. The caller reads the manifests of the
// versions after Summary.IndexedVersion itself.
package auditindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
)

// BlockSize is the number of versions in a block. Block b, from 1, ends with version b*BlockSize.
const BlockSize = 64

const chunkSize = 256

// ErrCorrupt means that a row of the index is malformed or missing.
var ErrCorrupt = errors.New("audit index is corrupt")

// First bytes of keys. Integers are big-endian.
const (
	progressTable = 'P' // study -> block count
	summaryTable  = 'S' // study, chunk -> summaryRow
	tileTable     = 'T' // study, block, chunk -> tileRow
)

var bigEndian = binary.BigEndian

func newKey(table byte, parts ...uint32) []byte {
	key := append(make([]byte, 0, 13), table)
	for _, part := range parts {
		key = bigEndian.AppendUint32(key, part)
	}
	return key
}

// Rows store each field as a column, so that its runs of equal values compress.

// tileRow has a column of version masks, and one of previous blocks.
type tileRow [chunkSize * (8 + 4)]byte

func (t *tileRow) getEntry(slot uint32) (mask uint64, previousBlock uint32) {
	return bigEndian.Uint64(t[8*slot:]), bigEndian.Uint32(t[8*chunkSize+4*slot:])
}

func (t *tileRow) setEntry(slot uint32, mask uint64, previousBlock uint32) {
	bigEndian.PutUint64(t[8*slot:], mask)
	bigEndian.PutUint32(t[8*chunkSize+4*slot:], previousBlock)
}

// summaryRow has columns of earnings, contribution counts and last blocks, and
// then the last block that was added to the row.
type summaryRow [chunkSize*(8+8+4) + 4]byte

func (s *summaryRow) getBlockCount() uint32      { return bigEndian.Uint32(s[len(s)-4:]) }
func (s *summaryRow) setBlockCount(count uint32) { bigEndian.PutUint32(s[len(s)-4:], count) }

func (s *summaryRow) getEntry(slot uint32) Summary {
	return Summary{
		Earned:            bigEndian.Uint64(s[8*slot:]),
		ContributionCount: bigEndian.Uint64(s[8*chunkSize+8*slot:]),
		lastBlock:         bigEndian.Uint32(s[16*chunkSize+4*slot:]),
	}
}

func (s *summaryRow) setEntry(slot uint32, summary Summary) {
	bigEndian.PutUint64(s[8*slot:], summary.Earned)
	bigEndian.PutUint64(s[8*chunkSize+8*slot:], summary.ContributionCount)
	bigEndian.PutUint32(s[16*chunkSize+4*slot:], summary.lastBlock)
}

// readRow copies a row of len(row) bytes. A missing row reads as zeros.
func readRow(reader pebble.Reader, key, row []byte) error {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		clear(row)
		return nil
	}
	if err != nil {
		return err
	}
	if copy(row, value); len(value) != len(row) {
		err = fmt.Errorf("%w: a row of table %q has %d bytes, expected %d", ErrCorrupt, key[0], len(value), len(row))
	}
	return errors.Join(err, closer.Close())
}

// ReadBlockCount returns the number of the study's blocks that are completely indexed.
func ReadBlockCount(reader pebble.Reader, study uint32) (uint32, error) {
	var row [4]byte
	err := readRow(reader, newKey(progressTable, study), row[:])
	return bigEndian.Uint32(row[:]), err
}

// Summary holds one mandate's totals over the versions through IndexedVersion.
type Summary struct {
	IndexedVersion    uint64
	ContributionCount uint64
	Earned            uint64
	// lastBlock is 0 if ContributionCount is 0.
	lastBlock uint32
}

// Cursor iterates over the indexed versions that include a mandate, newest first.
type Cursor struct {
	Summary
	reader         Reader
	study, mandate uint32
	// mask holds the versions of block that ReadNextVersion has not returned.
	mask                 uint64
	block, previousBlock uint32
}

// NewCursor reads the mandate's summary. reader must be a snapshot if AddBlock can run meanwhile.
func NewCursor(reader Reader, study, mandate uint32) (*Cursor, error) {
	blockCount, err := ReadBlockCount(reader, study)
	if err != nil {
		return nil, err
	}
	var row summaryRow
	if err := readRow(reader, newKey(summaryTable, study, mandate/chunkSize), row[:]); err != nil {
		return nil, err
	}
	summary := row.getEntry(mandate % chunkSize)
	// The summary is ahead of the progress row while a block is being added.
	summary.IndexedVersion = uint64(max(blockCount, row.getBlockCount())) * BlockSize
	return &Cursor{Summary: summary, reader: reader, study: study, mandate: mandate, previousBlock: summary.lastBlock}, nil
}

func (c *Cursor) loadBlock(block uint32) error {
	var row tileRow
	if err := readRow(c.reader, newKey(tileTable, c.study, block, c.mandate/chunkSize), row[:]); err != nil {
		return err
	}
	c.block = block
	if c.mask, c.previousBlock = row.getEntry(c.mandate % chunkSize); c.mask != 0 {
		return nil
	}
	packed, err := c.reader.ReadArchivedTile(c.study, block, c.mandate/chunkSize)
	if packed != nil {
		c.mask, c.previousBlock, err = findPackedEntry(packed, block, c.mandate%chunkSize)
	}
	return err
}

// ReadNextVersion returns the next older version, or 0 after the oldest.
func (c *Cursor) ReadNextVersion() (uint64, error) {
	if c.mask == 0 {
		if c.previousBlock == 0 {
			return 0, nil
		}
		if err := c.loadBlock(c.previousBlock); err != nil {
			return 0, err
		}
		if c.mask == 0 || c.previousBlock >= c.block {
			return 0, fmt.Errorf("%w: a link to block %d is invalid", ErrCorrupt, c.block)
		}
	}
	bit := bits.Len64(c.mask) - 1
	c.mask &^= 1 << bit
	return uint64(c.block-1)*BlockSize + uint64(bit) + 1, nil
}

// SeekVersion reports whether version is indexed and includes the mandate.
// If so, ReadNextVersion returns it. Otherwise the cursor must be discarded.
func (c *Cursor) SeekVersion(version uint64) (bool, error) {
	if version == 0 || version > c.IndexedVersion {
		return false, nil
	}
	if err := c.loadBlock(uint32((version-1)/BlockSize) + 1); err != nil {
		return false, err
	}
	bit := (version - 1) % BlockSize
	c.mask &= 2<<bit - 1
	return c.mask>>bit == 1, nil
}
