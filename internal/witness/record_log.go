package witness

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

const (
	recordsFileName = "records"
	hashesFileName  = "hashes"
	readBufferBytes = 1 << 20
)

var errHashesDamaged = errors.New("the stored hashes are damaged: restart the replica, which then computes them again")

// logEnd is the end of a prefix of the log.
type logEnd struct {
	Size uint64    `json:"size"`
	Root tlog.Hash `json:"root"`
	// OffsetBytes is the length of the prefix in the records file.
	OffsetBytes int64 `json:"offset_bytes"`
}

func (e logEnd) getCheckpoint() audit.Checkpoint { return audit.Checkpoint{Size: e.Size, Root: e.Root} }

// recordLog has the records in the encoding of an export, and the stored hashes of package tlog. The
// hashes are synced only for a snapshot, because a start computes those after it again.
//
// One goroutine appends. Any may read the hashes of records whose append has returned.
type recordLog struct{ records, hashes logFile }

// logFile is an *os.File, which a test can make block.
type logFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (os.FileInfo, error)
	Sync() error
}

func openRecordLog(replicaDirectory string) (*recordLog, error) {
	records, recordsErr := durable.OpenFile(getDataPath(replicaDirectory, recordsFileName), os.O_RDWR|os.O_CREATE, fileMode)
	hashes, hashesErr := durable.OpenFile(getDataPath(replicaDirectory, hashesFileName), os.O_RDWR|os.O_CREATE, fileMode)
	return &recordLog{records, hashes}, errors.Join(recordsErr, hashesErr)
}

func (l *recordLog) closeFiles() error { return errors.Join(l.records.Close(), l.hashes.Close()) }

// ReadHashes implements tlog.HashReader.
func (l *recordLog) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if _, err := l.hashes.ReadAt(hashes[i][:], index*tlog.HashSize); err != nil {
			return nil, fmt.Errorf("read stored hash %d: %w", index, err)
		}
	}
	return hashes, nil
}

// getRoot returns the root of the first size records of committed. The stored hashes have no checksums, so it proves
// that root against committed.Root. Otherwise a replica would cosign a damaged root, or take one for a fork.
func (l *recordLog) getRoot(size uint64, committed audit.Checkpoint) (tlog.Hash, error) {
	root, err := tlog.TreeHash(int64(size), l)
	if err != nil || size == 0 {
		return root, err
	}
	proof, err := tlog.ProveTree(int64(committed.Size), int64(size), l)
	if err == nil && tlog.CheckTree(proof, int64(committed.Size), committed.Root, int64(size), root) != nil {
		err = errHashesDamaged
	}
	return root, err
}

// writeHashes stores the hashes of the leaves after end, and returns their encoding.
func (l *recordLog) writeHashes(end logEnd, leaves [][]byte) (encoded []byte, err error) {
	firstIndex := tlog.StoredHashCount(int64(end.Size))
	var added []byte
	reader := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			if index >= firstIndex {
				copy(hashes[i][:], added[(index-firstIndex)*tlog.HashSize:])
			} else if _, err := l.hashes.ReadAt(hashes[i][:], index*tlog.HashSize); err != nil {
				return nil, err
			}
		}
		return hashes, nil
	})
	for i, leaf := range leaves {
		var leafHash tlog.Hash
		encoded, leafHash = audit.AppendExportLeaf(encoded, leaf)
		hashes, err := tlog.StoredHashesForRecordHash(int64(end.Size)+int64(i), leafHash, reader)
		if err != nil {
			return nil, err
		}
		for _, hash := range hashes {
			added = append(added, hash[:]...)
		}
	}
	_, err = l.hashes.WriteAt(added, firstIndex*tlog.HashSize)
	return encoded, err
}

// appendLeaves writes and syncs the leaves after end. It returns the next OffsetBytes.
func (l *recordLog) appendLeaves(end logEnd, leaves [][]byte) (offsetBytes int64, err error) {
	encoded, err := l.writeHashes(end, leaves)
	if err == nil {
		_, err = l.records.WriteAt(encoded, end.OffsetBytes)
	}
	if err != nil {
		return 0, err
	}
	return end.OffsetBytes + int64(len(encoded)), l.records.Sync()
}

// scanLeaves passes the records from start to end to handle.
func scanLeaves(records io.ReaderAt, start, end logEnd, handle func(leaf []byte) error) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(records, start.OffsetBytes, end.OffsetBytes-start.OffsetBytes), readBufferBytes)
	for position := start.Size + 1; position <= end.Size; position++ {
		leaf, err := audit.ReadExportLeaf(reader, position)
		if err != nil {
			return fmt.Errorf("%w: %w", errDiskLost, err)
		}
		if err := handle(leaf); err != nil {
			return err
		}
	}
	return nil
}
