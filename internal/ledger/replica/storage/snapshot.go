package storage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
)

// A snapshot stream is a length-delimited SnapshotHeader and a fileTransfer.
// A complete received snapshot is a directory named after
// its index. It stays until the ledger has passed that index.
const (
	transferPrefix = "transfer-"
	// partialName is the directory that keeps the files of an interrupted transfer for the next one.
	partialName             = "partial"
	resumableClusterVersion = 2
	// incomingName is the copy that restoreSnapshot makes. It is in the ledger's directory, which may be another volume.
	incomingName = "incoming"
)

func (s *Storage) getSnapshotPath(index uint64) string {
	return s.options.getPath(snapshotDirectoryName, strconv.FormatUint(index, 10))
}

func (s *Storage) newTransferPath() string {
	return s.options.getPath(snapshotDirectoryName, transferPrefix+strconv.FormatUint(s.transferCount.Add(1), 10))
}

// WriteSnapshot writes a checkpoint of the ledger to writer, for a task of the core.
func (s *Storage) WriteSnapshot(ctx context.Context, task core.SnapshotTask, writer io.Writer) error {
	return s.SendSnapshot(ctx, task, writer, nil)
}

// SendSnapshot is WriteSnapshot that, given the recipient's replies, omits the files that an interrupted transfer delivered.
func (s *Storage) SendSnapshot(ctx context.Context, task core.SnapshotTask, writer io.Writer, replies io.Reader) (err error) {
	fileSystem, directory := s.options.FS, s.newTransferPath()
	state, err := s.ledger.CreateCheckpoint(ctx, directory)
	if err != nil {
		s.noteSnapshotError(err)
		return err
	}
	defer func() { err = errors.Join(err, fileSystem.RemoveAll(directory)) }()
	header := proto.CloneOf(task.Header)
	header.Resumable = replies != nil && state.ClusterVersion >= resumableClusterVersion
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
	sendErr := fileTransfer{fileSystem, directory, header, replies, writer}.sendFiles()
	s.noteSnapshotError(sendErr) // The checkpoint's tables are links to the ledger's.
	return sendErr
}

func (s *Storage) noteSnapshotError(err error) {
	if isDamage(err) {
		s.snapshotDamage.Store(&err)
	}
}

// GetSnapshotDamage returns the damage that SendSnapshot or ExportCheckpoint has found, or nil. Like that of FindDamage, it is not fatal.
func (s *Storage) GetSnapshotDamage() error {
	if damage := s.snapshotDamage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// ReadSnapshot durably stores the output of WriteSnapshot, and returns the header for the core.
func (s *Storage) ReadSnapshot(reader *bufio.Reader) (*peerv1.SnapshotHeader, error) {
	return s.ReceiveSnapshot(reader, nil)
}

// ReceiveSnapshot is ReadSnapshot for SendSnapshot.
func (s *Storage) ReceiveSnapshot(reader *bufio.Reader, replies io.Writer) (header *peerv1.SnapshotHeader, err error) {
	header = new(peerv1.SnapshotHeader)
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return nil, fmt.Errorf("read snapshot header: %w", err)
	}
	for _, file := range header.Files {
		if !filepath.IsLocal(file.Name) || filepath.Base(file.Name) != file.Name {
			return nil, fmt.Errorf("snapshot file name %q is not a plain name", file.Name)
		}
	}
	if header.Resumable && replies == nil {
		return nil, errors.New("snapshot is resumable, but its stream has no direction for replies")
	}
	fileSystem, directory := s.options.FS, s.newTransferPath()
	// A new leader's transfer does not wait for a stalled one.
	if header.Resumable && s.partialMutex.TryLock() {
		defer s.partialMutex.Unlock()
		directory = s.options.getPath(snapshotDirectoryName, partialName)
	} else {
		defer func() { err = errors.Join(err, fileSystem.RemoveAll(directory)) }()
	}
	transfer := fileTransfer{fileSystem, directory, header, reader, replies}
	heldFlags, missingBytes, err := transfer.prepareDirectory()
	if err = errors.Join(err, s.checkSnapshotSpace(missingBytes)); err != nil {
		return nil, err
	}
	if err := transfer.receiveFiles(heldFlags); err != nil {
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

// removePartialSnapshot is for a replica that no longer needs a snapshot.
func (s *Storage) removePartialSnapshot() error {
	if !s.partialMutex.TryLock() {
		return nil
	}
	defer s.partialMutex.Unlock()
	return s.options.FS.RemoveAll(s.options.getPath(snapshotDirectoryName, partialName))
}

// restoreSnapshot gives the ledger a linked copy to consume, so that a crash
// during the restore leaves the snapshot for the next attempt.
func (s *Storage) restoreSnapshot(index uint64) error {
	directory := s.options.getPath(StateDirectoryName, incomingName)
	err := s.options.FS.RemoveAll(directory)
	if err == nil {
		_, err = vfs.Clone(s.options.FS, s.options.FS, s.getSnapshotPath(index), directory, vfs.CloneSync, vfs.CloneTryLink)
	}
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
	return s.RemoveSnapshotsThrough(s.ledger.GetState().AppliedIndex)
}

// RemoveSnapshotsThrough deletes the received snapshots up to lastIndex. None of them may await its restore.
func (s *Storage) RemoveSnapshotsThrough(lastIndex uint64) error {
	return s.removeSnapshots(func(name string) bool {
		index, err := strconv.ParseUint(name, 10, 64)
		return err == nil && index <= lastIndex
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
