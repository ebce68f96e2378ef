package modelstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/durable/durablevfs"
)

// fileWriter replaces files atomically and durably. A write into an existing
// directory costs two fsyncs: the file and its directory.
type fileWriter struct {
	fs                 vfs.FS
	root               string
	temporaryDirectory string
	temporaryCount     atomic.Uint64
	// durableDirectories holds the paths whose entries this process has fsynced.
	durableDirectories sync.Map
}

func newFileWriter(fileSystem vfs.FS, root string) (*fileWriter, error) {
	w := &fileWriter{fs: fileSystem, root: root, temporaryDirectory: fileSystem.PathJoin(root, "temporary")}
	if err := fileSystem.RemoveAll(w.temporaryDirectory); err != nil {
		return nil, err
	}
	return w, w.createDirectory(w.temporaryDirectory)
}

// createDirectory makes directory durable, with its ancestors up to the root.
// It also restores a directory that was deleted while the process ran.
func (w *fileWriter) createDirectory(directory string) error {
	if _, durable := w.durableDirectories.Load(directory); durable {
		if _, err := w.fs.Stat(directory); err == nil {
			return nil
		}
	}
	parent := w.fs.PathDir(directory)
	if len(directory) > len(w.root) {
		if err := w.createDirectory(parent); err != nil {
			return err
		}
	}
	if err := w.fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := durablevfs.SyncDirectory(w.fs, parent); err != nil {
		return err
	}
	w.durableDirectories.Store(directory, true)
	return nil
}

// writeFile fsyncs data to a temporary file, and passes commit the function
// that renames it to path. An error from commit leaves path unchanged.
func (w *fileWriter) writeFile(path string, data []byte, commit func(rename func() error) error) error {
	directory := w.fs.PathDir(path)
	if err := errors.Join(w.createDirectory(w.temporaryDirectory), w.createDirectory(directory)); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	temporaryPath := w.fs.PathJoin(w.temporaryDirectory, strconv.FormatUint(w.temporaryCount.Add(1), 10))
	err := w.writeAndSync(temporaryPath, data)
	if err == nil {
		err = commit(func() error { return w.fs.Rename(temporaryPath, path) })
	}
	if err != nil {
		_ = w.fs.Remove(temporaryPath) // Open removes what this leaves.
		return err
	}
	return durablevfs.SyncDirectory(w.fs, directory)
}

func (w *fileWriter) writeAndSync(path string, data []byte) error {
	file, err := w.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument, so it gets a copy, in bounded chunks.
	if _, err = io.Copy(file, io.LimitReader(bytes.NewReader(data), int64(len(data)))); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// readFile returns the content of a file of at most maxSizeBytes.
func readFile(fileSystem vfs.FS, path string, maxSizeBytes int64) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > maxSizeBytes {
		return nil, fmt.Errorf("%s has %d bytes, above the limit of %d", path, info.Size(), maxSizeBytes)
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// listFiles returns no names for a directory that does not exist.
func listFiles(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}
