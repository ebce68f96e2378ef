package modelstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
