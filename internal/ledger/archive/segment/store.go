package segment

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
)

// MissingError means that the local copy of a segment is absent or corrupt.
type MissingError struct {
	Reference Reference
	// IsUnavailable is set if the last repair of the segment has failed.
	IsUnavailable bool
	cause         error
}

func (e *MissingError) Error() string {
	return fmt.Sprintf("segment %v has no intact local copy: %v", e.Reference.Hash, e.cause)
}

// Store is a directory of segments. It returns only verified data, and is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	directory string
	files     *durablevfs.FileWriter
	// checkDiskSpace may be nil.
	checkDiskSpace func(sizeBytes uint64) error
	// present has the Hash of each file that no read has found missing or corrupt.
	present sync.Map
	// unavailable has the Hash of each segment whose last repair has failed.
	unavailable sync.Map
	// writingBytes is the size of the writes in progress, which the free space may not reflect yet.
	writingBytes atomic.Uint64
}

// OpenStore creates directory if it is missing. An error of checkDiskSpace, which may be nil, refuses a write.
func OpenStore(fileSystem vfs.FS, directory string, checkDiskSpace func(sizeBytes uint64) error) (*Store, error) {
	files, err := durablevfs.NewFileWriter(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	s := &Store{fs: fileSystem, directory: directory, files: files, checkDiskSpace: checkDiskSpace}
	return s, s.loadHashes(directory, &s.present, true)
}

// loadHashes maps the Hash of each file in directory that is named by one to value.
func (s *Store) loadHashes(directory string, hashes *sync.Map, value any) error {
	names, err := s.fs.List(directory)
	for _, name := range names {
		if hash, err := hex.DecodeString(name); err == nil && len(hash) == sha256.Size {
			hashes.Store(Hash(hash), value)
		}
	}
	return err
}

func (s *Store) getPath(hash Hash) string { return s.fs.PathJoin(s.directory, hash.String()) }

// HasSegment reports whether there is a file that no read has found missing or corrupt.
func (s *Store) HasSegment(hash Hash) bool {
	_, found := s.present.Load(hash)
	return found
}

// WriteSegment makes data durable, if it is the content of reference.
func (s *Store) WriteSegment(reference Reference, data []byte) (err error) {
	if sha256.Sum256(data) != reference.Hash {
		err = errHashMismatch
	} else if s.checkDiskSpace != nil {
		defer s.writingBytes.Add(-reference.SizeBytes)
		err = s.checkDiskSpace(s.writingBytes.Add(reference.SizeBytes))
	}
	if err == nil {
		err = s.files.WriteFile(s.getPath(reference.Hash), data)
	}
	if err != nil {
		return fmt.Errorf("write segment %v: %w", reference.Hash, err)
	}
	s.setPresent(reference.Hash)
	return nil
}

func (s *Store) setPresent(hash Hash) {
	s.present.Store(hash, true)
	s.unavailable.Delete(hash)
}

// ReadValue returns one value, ErrNoEntry or a *MissingError.
func (s *Store) ReadValue(reference Reference, key uint64) ([]byte, error) {
	return s.readVerified(reference, func(file io.ReaderAt) ([]byte, error) { return reference.readValue(file, key) })
}

// ReadSegment returns a whole segment or a *MissingError.
func (s *Store) ReadSegment(reference Reference) ([]byte, error) {
	return s.readVerified(reference, func(file io.ReaderAt) ([]byte, error) {
		return readVerifiedRange(file, 0, reference.SizeBytes, reference.Hash)
	})
}

// readVerified marks the segment for repair if read fails. A corrupt file stays until an intact one replaces it.
func (s *Store) readVerified(reference Reference, read func(io.ReaderAt) ([]byte, error)) ([]byte, error) {
	data, err := s.readFile(reference.Hash, read)
	if err != nil && !errors.Is(err, ErrNoEntry) {
		s.present.Delete(reference.Hash)
		_, isUnavailable := s.unavailable.Load(reference.Hash)
		return nil, &MissingError{reference, isUnavailable, err}
	}
	return data, err
}

func (s *Store) readFile(hash Hash, read func(io.ReaderAt) ([]byte, error)) ([]byte, error) {
	file, err := s.fs.Open(s.getPath(hash))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return read(file)
}

// ReadRange returns up to maxSizeBytes of a segment's file, for a peer that verifies the whole segment.
func (s *Store) ReadRange(hash Hash, offset, maxSizeBytes int64) ([]byte, error) {
	return s.readFile(hash, func(file io.ReaderAt) ([]byte, error) {
		return io.ReadAll(io.NewSectionReader(file, offset, maxSizeBytes))
	})
}
