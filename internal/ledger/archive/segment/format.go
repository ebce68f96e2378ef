// Package segment stores history in immutable files that are named by their SHA-256.
//
// A segment maps integer keys to values. Integers are big-endian:
//
//	"fedfence/segment/1\n"
//	for each entry, in key order: key (8 bytes), value size (4), SHA-256 of the value
//	the values, in the same order
//
// All but the values is the index. A Reference has its hash, so reading one
// value verifies that value without reading the others.
package segment

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	formatName     = "fedfence/segment/1\n"
	indexEntrySize = 8 + 4 + sha256.Size
)

var (
	// ErrNoEntry means that an intact segment has no entry with the key.
	ErrNoEntry      = errors.New("segment has no entry with the key")
	errHashMismatch = errors.New("content does not match its hash")
)

// PinnedTimeMs is the Reference.TimeMs of a segment that keeps its local copy, because it never becomes old.
const PinnedTimeMs = 1 << 53

// Hash is a SHA-256.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Reference identifies a segment. Its fields have fixed sizes, for encoding/binary.
type Reference struct {
	Hash, IndexHash Hash
	SizeBytes       uint64
	EntryCount      uint32
	// TimeMs is the ledger time of the newest content.
	TimeMs int64
}

// Entry is one value of a segment.
type Entry struct {
	Key   uint64
	Value []byte
}

// EncodeSegment sorts entries, whose keys must differ, and returns their segment.
// Equal entries give equal bytes, so replicas create the same segments independently.
func EncodeSegment(entries []Entry, timeMs int64) (Reference, []byte) {
	slices.SortFunc(entries, func(x, y Entry) int { return cmp.Compare(x.Key, y.Key) })
	index, parts := []byte(formatName), make([][]byte, 1, 1+len(entries))
	for _, entry := range entries {
		hash := sha256.Sum256(entry.Value)
		index = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(index, entry.Key), uint32(len(entry.Value)))
		index, parts = append(index, hash[:]...), append(parts, entry.Value)
	}
	parts[0] = index
	data := slices.Concat(parts...)
	return Reference{sha256.Sum256(data), sha256.Sum256(index), uint64(len(data)), uint32(len(entries)), timeMs}, data
}

// SplitValues returns the values of a verified segment whose Reference is unknown, or nil if data is no segment.
func SplitValues(data []byte) (values [][]byte) {
	rest, isSegment := bytes.CutPrefix(data, []byte(formatName))
	var sizes []int
	totalSize := 0
	// The index ends where the remaining bytes are exactly its values.
	for ; isSegment && len(rest) >= totalSize+indexEntrySize; rest = rest[indexEntrySize:] {
		sizes = append(sizes, int(binary.BigEndian.Uint32(rest[8:])))
		totalSize += sizes[len(sizes)-1]
	}
	if totalSize != len(rest) {
		return nil
	}
	for _, size := range sizes {
		values, rest = append(values, rest[:size]), rest[size:]
	}
	return values
}

func readVerifiedRange(file io.ReaderAt, offset int64, sizeBytes uint64, expected Hash) ([]byte, error) {
	data := make([]byte, sizeBytes)
	if readCount, err := file.ReadAt(data, offset); readCount < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", sizeBytes, offset, err)
	}
	if sha256.Sum256(data) != expected {
		return nil, errHashMismatch
	}
	return data, nil
}

func (r Reference) readValue(file io.ReaderAt, key uint64) ([]byte, error) {
	index, err := readVerifiedRange(file, 0, uint64(len(formatName))+uint64(r.EntryCount)*indexEntrySize, r.IndexHash)
	if err != nil {
		return nil, err
	}
	offset := int64(len(index))
	for entry := range slices.Chunk(index[len(formatName):], indexEntrySize) {
		sizeBytes := binary.BigEndian.Uint32(entry[8:])
		if binary.BigEndian.Uint64(entry) == key {
			return readVerifiedRange(file, offset, uint64(sizeBytes), Hash(entry[12:]))
		}
		offset += int64(sizeBytes)
	}
	return nil, ErrNoEntry
}
