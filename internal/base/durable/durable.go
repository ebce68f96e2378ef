// Package durable changes files so that the change survives a power loss once
// the call returns, and is all or nothing if the process dies before that.
//
// A crash can leave a temporary file beside the destination. The owner of the
// directory may delete files for which IsTemporary is true when it starts.
package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const temporaryInfix = ".tmp-"

// WriteFile atomically replaces the file at path with data.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	return WriteStream(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteStream atomically replaces the file at path with the output of write.
// If write returns an error, path is unchanged. The writer is not buffered.
func WriteStream(path string, mode os.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+temporaryInfix+"*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	inheritOwner(file, path, true)
	err = errors.Join(fillFile(file, mode, write), file.Close())
	if err == nil {
		err = RenameFile(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func fillFile(file *os.File, mode os.FileMode, write func(io.Writer) error) error {
	if err := file.Chmod(mode); err != nil {
		return err
	}
	if err := write(file); err != nil {
		return err
	}
	return file.Sync()
}

// IsTemporary reports whether fileName belongs to an unfinished write.
func IsTemporary(fileName string) bool {
	return strings.Contains(filepath.Base(fileName), temporaryInfix)
}

// RenameFile renames a file whose contents are already synced, and syncs both directories.
func RenameFile(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	oldDirectory, newDirectory := filepath.Dir(oldPath), filepath.Dir(newPath)
	if err := SyncDirectory(newDirectory); err != nil || oldDirectory == newDirectory {
		return err
	}
	return SyncDirectory(oldDirectory)
}

// SyncDirectory makes earlier creations, renames and removals in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// MkdirAll is os.MkdirAll that also syncs the parent of every directory it creates.
func MkdirAll(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := MkdirAll(parent, mode); err != nil {
		return err
	}
	// Another process may have created it meanwhile.
	if err := Mkdir(path, mode); err != nil && (!errors.Is(err, fs.ErrExist) || os.MkdirAll(path, mode) != nil) {
		return err
	}
	return SyncDirectory(parent)
}

// LostAndFoundName is that of the directory that mkfs creates at the root of a volume.
const LostAndFoundName = "lost+found"

// ListNames returns the entries of a directory other than LostAndFoundName. A missing directory has none.
func ListNames(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.Name() != LostAndFoundName {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
