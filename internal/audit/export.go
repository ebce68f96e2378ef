package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// An export is the header line, a frame with a signed checkpoint, and for each
// of its records a frame with the record, followed by the record's leaf hash. A
// frame is a 4-byte big-endian length and that many bytes. The root alone
// would detect an altered record, but could not name it.
const (
	exportHeaderPrefix = "fedfence/export/"
	exportHeader       = exportHeaderPrefix + "1\n"
	maxFrameBytes      = 8 << 20
	exportBufferBytes  = 1 << 20
)

// treeHasher computes the root of a Merkle tree from its leaf hashes, in logarithmic memory.
type treeHasher struct {
	size uint64
	// frontier has the root of each complete subtree, largest first.
	frontier []tlog.Hash
}

func (t *treeHasher) appendHash(hash tlog.Hash) {
	t.size++
	start := len(t.frontier) - bits.TrailingZeros64(t.size)
	t.frontier = append(t.frontier[:start], foldHashes(t.frontier[start:], hash))
}

func foldHashes(left []tlog.Hash, right tlog.Hash) tlog.Hash {
	for _, hash := range slices.Backward(left) {
		right = tlog.NodeHash(hash, right)
	}
	return right
}

func (t *treeHasher) getCheckpoint() Checkpoint {
	last := len(t.frontier) - 1
	if last < 0 {
		root, _ := tlog.TreeHash(0, nil) // The empty tree reads no hash.
		return Checkpoint{Root: root}
	}
	return Checkpoint{Size: t.size, Root: foldHashes(t.frontier[:last], t.frontier[last])}
}

// ExportWriter writes an export.
type ExportWriter struct {
	writer *bufio.Writer
	tree   treeHasher
}

// NewExportWriter starts an export of the records that signedCheckpoint covers.
func NewExportWriter(destination io.Writer, signedCheckpoint []byte) *ExportWriter {
	w := &ExportWriter{writer: bufio.NewWriterSize(destination, exportBufferBytes)}
	_, _ = w.writer.Write(appendFrame([]byte(exportHeader), signedCheckpoint)) // Later writes repeat the error.
	return w
}

func appendFrame(out, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(out, uint32(len(data))), data...)
}

// AppendLeaf writes the next serialized record.
func (w *ExportWriter) AppendLeaf(leaf []byte) error {
	encoded, hash := AppendExportLeaf(w.writer.AvailableBuffer(), leaf)
	w.tree.appendHash(hash)
	_, err := w.writer.Write(encoded)
	return err
}

// FinishExport flushes the export, and fails unless its records form the tree of expected.
func (w *ExportWriter) FinishExport(expected Checkpoint) error {
	return errors.Join(w.writer.Flush(), compareRoots(w.tree.getCheckpoint(), expected))
}

func compareRoots(actual, expected Checkpoint) error {
	if actual != expected {
		return fmt.Errorf("the %d records have root hash %s, but the signed checkpoint of size %d has %s", actual.Size, actual.Root, expected.Size, expected.Root)
	}
	return nil
}

func (v *Verifier) readExportHeader(reader *bufio.Reader) (Checkpoint, checkpointKey, error) {
	if line, _ := reader.ReadSlice('\n'); string(line) != exportHeader {
		return Checkpoint{}, checkpointKey{}, fmt.Errorf("export begins with %.40q, expected %q", line, exportHeader)
	}
	signed, err := readFrame(reader, 0)
	if err != nil {
		return Checkpoint{}, checkpointKey{}, fmt.Errorf("checkpoint: %w", err)
	}
	return v.openCheckpoint(signed)
}

// readFrame returns a frame's bytes, and the trailerSize bytes after them.
func readFrame(reader io.Reader, trailerSize int) ([]byte, error) {
	data := make([]byte, 4)
	_, err := io.ReadFull(reader, data)
	if err == nil {
		size := binary.BigEndian.Uint32(data)
		if size > maxFrameBytes {
			return nil, fmt.Errorf("frame length is %d, above the limit of %d", size, maxFrameBytes)
		}
		data = make([]byte, int(size)+trailerSize)
		_, err = io.ReadFull(reader, data)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errors.New("export is truncated")
	}
	return data, err
}

// checkLeafHash splits a record from the leaf hash that follows it.
func checkLeafHash(frame []byte) (leaf []byte, hash tlog.Hash, err error) {
	leaf = frame[:len(frame)-tlog.HashSize]
	if hash = tlog.RecordHash(leaf); hash != tlog.Hash(frame[len(leaf):]) {
		err = errors.New("record does not match its leaf hash: it was altered")
	}
	return leaf, hash, err
}

func readLeaf(reader io.Reader, position uint64) (leaf []byte, hash tlog.Hash, err error) {
	if leaf, err = readFrame(reader, tlog.HashSize); err == nil {
		leaf, hash, err = checkLeafHash(leaf)
	}
	if err != nil {
		err = &PositionError{Position: position, Err: err}
	}
	return leaf, hash, err
}

// IsExportFile reports whether path is a regular file that begins as an export does.
func IsExportFile(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	prefix, _ := bufio.NewReader(file).Peek(len(exportHeaderPrefix)) // A short file is no export.
	return string(prefix) == exportHeaderPrefix
}

// AppendExportLeaf appends a record in the encoding of an export, and returns its leaf hash.
func AppendExportLeaf(out, leaf []byte) ([]byte, tlog.Hash) {
	hash := tlog.RecordHash(leaf)
	return append(appendFrame(out, leaf), hash[:]...), hash
}

// ReadExportLeaf reads the output of AppendExportLeaf for the record at position, and checks its leaf hash.
func ReadExportLeaf(reader io.Reader, position uint64) ([]byte, error) {
	leaf, _, err := readLeaf(reader, position)
	return leaf, err
}

// ReadLeaves passes each serialized record of an export to handle. It checks only their leaf hashes.
func (d *Document) ReadLeaves(handle func(leaf []byte) error) error {
	if !d.IsExport() {
		return errNotExport
	}
	for index := range d.Checkpoint.Size {
		leaf, _, err := readLeaf(d.records, index+1)
		if err == nil {
			err = handle(leaf)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
