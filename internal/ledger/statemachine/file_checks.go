package statemachine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// VerifyCheckpointFile checks every block checksum of the file at path, if it is a table.
// A checkpoint links to the tables without reading them. CreateCheckpoint has read its other files.
func VerifyCheckpointFile(fileSystem vfs.FS, path string) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	if err := verifyTable(file); err != nil {
		return fmt.Errorf("verify the block checksums of %s: %w", path, classifyOpenError(err))
	}
	return nil
}

// verifyTable closes file.
func verifyTable(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := sstable.ReaderOptions{Filters: map[string]sstable.FilterPolicy{filterPolicy.Name(): filterPolicy}}
	table, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// IsReadFailure reports whether err is an I/O error of a read from a file, as from a bad sector.
func IsReadFailure(err error) bool {
	pathError, ok := errors.AsType[*fs.PathError](err)
	return ok && pathError.Op == "read" && errors.Is(pathError, syscall.EIO)
}

// ReadStoreFiles reads every database file of the closed ledger in directory, and returns the first error.
func ReadStoreFiles(fileSystem vfs.FS, directory string) error {
	storeNames, err := fileSystem.List(directory)
	for _, storeName := range storeNames {
		if err == nil && strings.HasPrefix(storeName, storeNamePrefix) {
			err = readFiles(fileSystem, fileSystem.PathJoin(directory, storeName))
		}
	}
	return err
}

func readFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		file, err := fileSystem.Open(fileSystem.PathJoin(directory, name))
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return err
}

// monitoredFS reports read failures, which Pebble only returns to the caller or retries without end.
type monitoredFS struct {
	vfs.FS
	onReadFailure func(error)
}

func (m monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, m.onReadFailure}, nil
}

func (m monitoredFS) Unwrap() vfs.FS { return m.FS }

type monitoredFile struct {
	vfs.File
	onReadFailure func(error)
}

func (f *monitoredFile) Read(data []byte) (int, error) { return f.checkRead(f.File.Read(data)) }

func (f *monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.checkRead(f.File.ReadAt(data, offset))
}

func (f *monitoredFile) checkRead(sizeBytes int, err error) (int, error) {
	if IsReadFailure(err) {
		f.onReadFailure(err)
	}
	return sizeBytes, err
}
