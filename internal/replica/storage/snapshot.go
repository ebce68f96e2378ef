package storage

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/replica/core"
)

// A snapshot stream is a length-delimited SnapshotHeader, the files, and the
// SHA-256 of the files. A complete received snapshot is a directory named after
// its index. It stays until the ledger has passed that index.
const (
	transferPrefix  = "transfer-"
	copyBufferBytes = 256 << 10
	// Background writeback keeps the final fsync of a file from delaying the log's.
	writebackBytes = 1 << 20
)

func (s *Storage) getSnapshotPath(index uint64) string {
	return s.options.getPath(snapshotDirectoryName, strconv.FormatUint(index, 10))
}

func (s *Storage) newTransferPath() string {
	return s.options.getPath(snapshotDirectoryName, transferPrefix+strconv.FormatUint(s.transferCount.Add(1), 10))
}

// WriteSnapshot writes a checkpoint of the ledger to writer, for a task of the core.
func (s *Storage) WriteSnapshot(ctx context.Context, task core.SnapshotTask, writer io.Writer) (err error) {
	fileSystem, directory := s.options.FS, s.newTransferPath()
	state, err := s.ledger.CreateCheckpoint(ctx, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fileSystem.RemoveAll(directory)) }()
	header := proto.CloneOf(task.Header)
	header.LastEntry, header.Membership = &peerv1.EntryID{Term: state.AppliedTerm, Index: state.AppliedIndex}, state.Membership
	if header.MembershipEntry, err = core.GetMembershipEntry(state); err != nil {
		return err
	}
	if header.Files, err = listFiles(fileSystem, directory); err != nil {
		return err
	}
	if _, err := protodelim.MarshalTo(writer, header); err != nil {
		return err
	}
	digest := sha256.New()
	for _, description := range header.Files {
		file, err := fileSystem.Open(fileSystem.PathJoin(directory, description.Name))
		if err != nil {
			return err
		}
		if err := errors.Join(copyFile(io.MultiWriter(digest, writer), file, description), file.Close()); err != nil {
			return err
		}
	}
	_, err = writer.Write(digest.Sum(nil))
	return err
}

func listFiles(fileSystem vfs.FS, directory string) ([]*peerv1.SnapshotFile, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	files := make([]*peerv1.SnapshotFile, len(names))
	for i, name := range names {
		info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		files[i] = &peerv1.SnapshotFile{Name: name, SizeBytes: uint64(info.Size())}
	}
	return files, nil
}

func copyFile(destination io.Writer, source io.Reader, file *peerv1.SnapshotFile) error {
	buffer := make([]byte, min(file.SizeBytes, copyBufferBytes)+1)
	size, err := io.CopyBuffer(destination, io.LimitReader(source, int64(file.SizeBytes)), buffer)
	if err == nil && uint64(size) != file.SizeBytes {
		err = fmt.Errorf("snapshot file %s ends after %d of %d bytes", file.Name, size, file.SizeBytes)
	}
	return err
}

// ReadSnapshot durably stores the output of WriteSnapshot, and returns the header for the core.
func (s *Storage) ReadSnapshot(reader *bufio.Reader) (header *peerv1.SnapshotHeader, err error) {
	header = new(peerv1.SnapshotHeader)
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return nil, fmt.Errorf("read snapshot header: %w", err)
	}
	var sizeBytes uint64
	for _, file := range header.Files {
		if !filepath.IsLocal(file.Name) || filepath.Base(file.Name) != file.Name {
			return nil, fmt.Errorf("snapshot file name %q is not a plain name", file.Name)
		}
		sizeBytes += file.SizeBytes
	}
	if err := s.CheckDiskSpace(sizeBytes); err != nil {
		return nil, err
	}
	fileSystem, directory := s.options.FS, s.newTransferPath()
	defer func() { err = errors.Join(err, fileSystem.RemoveAll(directory)) }()
	if err := receiveFiles(fileSystem, directory, header.Files, reader); err != nil {
		return nil, err
	}
	// An existing snapshot of this index has the same state, and may be in use.
	destination := s.getSnapshotPath(header.LastEntry.GetIndex())
	if _, err := fileSystem.Stat(destination); err != nil {
		if err := fileSystem.Rename(directory, destination); err != nil {
			return nil, err
		}
	}
	return header, durablevfs.SyncDirectory(fileSystem, s.options.getPath(snapshotDirectoryName))
}

func receiveFiles(fileSystem vfs.FS, directory string, files []*peerv1.SnapshotFile, reader io.Reader) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	digest := sha256.New()
	for _, description := range files {
		file, err := fileSystem.Create(fileSystem.PathJoin(directory, description.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
		if err := errors.Join(copyFile(io.MultiWriter(digest, file), reader, description), file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	var expected [sha256.Size]byte
	if _, err := io.ReadFull(reader, expected[:]); err != nil {
		return fmt.Errorf("read snapshot checksum: %w", err)
	}
	if !slices.Equal(digest.Sum(nil), expected[:]) {
		return errors.New("snapshot files do not match their checksum")
	}
	return durablevfs.SyncDirectory(fileSystem, directory)
}

// restoreSnapshot gives the ledger a linked copy to consume, so that a crash
// during the restore leaves the snapshot for the next attempt.
func (s *Storage) restoreSnapshot(index uint64) error {
	directory := s.newTransferPath()
	_, err := vfs.Clone(s.options.FS, s.options.FS, s.getSnapshotPath(index), directory, vfs.CloneSync, vfs.CloneTryLink)
	if err == nil {
		err = s.ledger.RestoreCheckpoint(directory, index)
	}
	if err != nil {
		return fmt.Errorf("restore snapshot %d: %w", index, err)
	}
	return s.removeObsoleteSnapshots()
}

// removeTransfers deletes what interrupted transfers left behind.
func (s *Storage) removeTransfers() error {
	if err := durablevfs.CreateDirectory(s.options.FS, s.options.getPath(snapshotDirectoryName)); err != nil {
		return err
	}
	return s.removeSnapshots(func(name string) bool { return strings.HasPrefix(name, transferPrefix) })
}

func (s *Storage) removeObsoleteSnapshots() error {
	appliedIndex := s.ledger.GetState().AppliedIndex
	return s.removeSnapshots(func(name string) bool {
		index, err := strconv.ParseUint(name, 10, 64)
		return err == nil && index <= appliedIndex
	})
}

// removeSnapshots renames before it deletes, so that a numbered directory is always complete.
func (s *Storage) removeSnapshots(isObsolete func(name string) bool) error {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	fileSystem, directory := s.options.FS, s.options.getPath(snapshotDirectoryName)
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if !isObsolete(name) {
			continue
		}
		path := fileSystem.PathJoin(directory, name)
		if !strings.HasPrefix(name, transferPrefix) {
			renamed := s.newTransferPath()
			if err := errors.Join(fileSystem.Rename(path, renamed), durablevfs.SyncDirectory(fileSystem, directory)); err != nil {
				return err
			}
			path = renamed
		}
		err = errors.Join(err, fileSystem.RemoveAll(path))
	}
	return err
}
