package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

const (
	copyBufferBytes = 256 << 10
	// Background writeback keeps the final fsync of a file from delaying the log's.
	writebackBytes = 1 << 20
)

// fileTransfer is either end of the part of a snapshot stream after its header: the files, and their SHA-256.
//
// In a resumable transfer the recipient first replies with a byte for each file: 1 if an earlier
// transfer left it one of that name and size. For such a file the sender writes the SHA-256,
// and the recipient replies 1 if its own is equal. The content is then omitted.
type fileTransfer struct {
	fs        vfs.FS
	directory string
	header    *peerv1.SnapshotHeader
	reader    io.Reader
	writer    io.Writer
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

func (t fileTransfer) readLocalFile(destination io.Writer, description *peerv1.SnapshotFile) error {
	file, err := t.fs.Open(t.fs.PathJoin(t.directory, description.Name))
	if err != nil {
		return err
	}
	return errors.Join(copyFile(destination, file, description), file.Close())
}

// verifyLocalFile finds damage that precedes the transfer. Both ends call it, for one file at a
// time, so that the other end's timeout does not have to cover the whole snapshot.
func (t fileTransfer) verifyLocalFile(description *peerv1.SnapshotFile) error {
	return statemachine.VerifyCheckpointFile(t.fs, t.fs.PathJoin(t.directory, description.Name))
}

func (t fileTransfer) hashLocalFile(description *peerv1.SnapshotFile) ([]byte, error) {
	digest := sha256.New()
	err := t.readLocalFile(digest, description)
	return digest.Sum(nil), err
}

func (t fileTransfer) sendFiles() error {
	heldFlags := make([]byte, len(t.header.Files))
	if t.header.Resumable {
		if _, err := io.ReadFull(t.reader, heldFlags); err != nil {
			return fmt.Errorf("read the recipient's list of snapshot files: %w", err)
		}
	}
	digest := sha256.New()
	for i, description := range t.header.Files {
		err := t.verifyLocalFile(description)
		if err == nil && heldFlags[i] == 1 {
			err = t.offerHash(description, heldFlags[i:i+1])
		}
		if err == nil && heldFlags[i] != 1 {
			err = t.readLocalFile(io.MultiWriter(digest, t.writer), description)
		}
		if err != nil {
			return err
		}
	}
	_, err := t.writer.Write(digest.Sum(nil))
	return err
}

func (t fileTransfer) offerHash(description *peerv1.SnapshotFile, reply []byte) error {
	hash, err := t.hashLocalFile(description)
	if err == nil {
		_, err = t.writer.Write(hash)
	}
	if err == nil {
		_, err = io.ReadFull(t.reader, reply)
	}
	return err
}

// prepareDirectory deletes the files that the snapshot cannot use. It returns
// the first reply of a resumable transfer, and the size of the other files.
func (t fileTransfer) prepareDirectory() (heldFlags []byte, missingBytes uint64, err error) {
	if err := t.fs.MkdirAll(t.directory, 0o700); err != nil {
		return nil, 0, err
	}
	heldFlags = make([]byte, len(t.header.Files))
	existing, err := listFiles(t.fs, t.directory)
	for _, file := range existing {
		if i := slices.IndexFunc(t.header.Files, func(other *peerv1.SnapshotFile) bool { return other.Name == file.Name }); i >= 0 && proto.Equal(file, t.header.Files[i]) {
			heldFlags[i] = 1
		} else {
			err = errors.Join(err, t.fs.Remove(t.fs.PathJoin(t.directory, file.Name)))
		}
	}
	for i, file := range t.header.Files {
		if heldFlags[i] == 0 {
			missingBytes += file.SizeBytes
		}
	}
	return heldFlags, missingBytes, err
}

func (t fileTransfer) receiveFiles(heldFlags []byte) error {
	if t.header.Resumable {
		if _, err := t.writer.Write(heldFlags); err != nil {
			return err
		}
	}
	digest := sha256.New()
	for i, description := range t.header.Files {
		var err error
		if heldFlags[i] == 1 {
			err = t.compareHash(description, heldFlags[i:i+1])
		}
		if err == nil {
			err = t.storeFile(description, heldFlags[i] == 1, digest)
		}
		if err == nil {
			err = t.verifyLocalFile(description)
		}
		if err != nil {
			return err
		}
	}
	if isEqual, err := t.matchesNextHash(digest.Sum(nil)); err != nil {
		return err
	} else if !isEqual {
		return errors.New("snapshot files do not match their checksum")
	}
	return durablevfs.SyncDirectory(t.fs, t.directory)
}

func (t fileTransfer) matchesNextHash(actual []byte) (bool, error) {
	var expected [sha256.Size]byte
	if _, err := io.ReadFull(t.reader, expected[:]); err != nil {
		return false, fmt.Errorf("read snapshot checksum: %w", err)
	}
	return bytes.Equal(actual, expected[:]), nil
}

// compareHash answers offerHash with reply, which it clears if the local file differs.
func (t fileTransfer) compareHash(description *peerv1.SnapshotFile, reply []byte) error {
	hash, readErr := t.hashLocalFile(description)
	isEqual, err := t.matchesNextHash(hash)
	if err != nil {
		return err
	}
	if !isEqual || readErr != nil {
		clear(reply)
	}
	_, err = t.writer.Write(reply)
	return err
}

// storeFile also syncs a file that is held, because the process that wrote it may not have.
func (t fileTransfer) storeFile(description *peerv1.SnapshotFile, isHeld bool, digest io.Writer) error {
	openFile := t.fs.Create
	if isHeld {
		openFile = func(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
			return t.fs.OpenReadWrite(path, category)
		}
	}
	file, err := openFile(t.fs.PathJoin(t.directory, description.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !isHeld {
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
		err = copyFile(io.MultiWriter(digest, file), t.reader, description)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
