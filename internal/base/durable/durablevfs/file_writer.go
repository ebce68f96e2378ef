package durablevfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileWriter replaces files atomically and durably. A write into an existing
// directory costs two fsyncs: the file and its directory.
type FileWriter struct {
	fs                 vfs.FS
	root               string
	temporaryDirectory string
	temporaryCount     atomic.Uint64
	// durableDirectories holds the paths whose entries this process has fsynced.
	durableDirectories sync.Map
}

// NewFileWriter writes below root. It deletes the incomplete files of an earlier process.
func NewFileWriter(fileSystem vfs.FS, root string) (*FileWriter, error) {
	w := &FileWriter{fs: fileSystem, root: root, temporaryDirectory: fileSystem.PathJoin(root, "temporary")}
	if err := fileSystem.RemoveAll(w.temporaryDirectory); err != nil {
		return nil, err
	}
	return w, w.CreateDirectory(w.temporaryDirectory)
}

// CreateDirectory makes directory durable, with its ancestors up to the root.
// It also restores a directory that was deleted while the process ran.
func (w *FileWriter) CreateDirectory(directory string) error {
	if _, durable := w.durableDirectories.Load(directory); durable {
		if _, err := w.fs.Stat(directory); err == nil {
			return nil
		}
	}
	parent := w.fs.PathDir(directory)
	if len(directory) > len(w.root) {
		if err := w.CreateDirectory(parent); err != nil {
			return err
		}
	}
	if err := w.fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := SyncDirectory(w.fs, parent); err != nil {
		return err
	}
	w.durableDirectories.Store(directory, true)
	return nil
}

// WriteFile replaces the file at path.
func (w *FileWriter) WriteFile(path string, data []byte) error {
	return w.WriteFileIf(path, data, func(rename func() error) error { return rename() })
}

// WriteFileIf fsyncs data to a temporary file, and passes commit the function
// that renames it to path. An error from commit leaves path unchanged.
func (w *FileWriter) WriteFileIf(path string, data []byte, commit func(rename func() error) error) error {
	directory := w.fs.PathDir(path)
	if err := errors.Join(w.CreateDirectory(w.temporaryDirectory), w.CreateDirectory(directory)); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	temporaryPath := w.fs.PathJoin(w.temporaryDirectory, strconv.FormatUint(w.temporaryCount.Add(1), 10))
	err := w.writeAndSync(temporaryPath, data)
	if err == nil {
		err = commit(func() error { return w.fs.Rename(temporaryPath, path) })
	}
	if err != nil {
		_ = w.fs.Remove(temporaryPath) // NewFileWriter removes what this leaves.
		return err
	}
	return SyncDirectory(w.fs, directory)
}

func (w *FileWriter) writeAndSync(path string, data []byte) error {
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
