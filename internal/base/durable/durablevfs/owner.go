package durablevfs

import (
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

// fileMode is that of the files of vfs.Default, before the umask.
const fileMode = 0o666

// GetSystemFS returns vfs.Default. If root is to write in another user's directory, new files inherit their owner as in package durable.
func GetSystemFS(directory string) vfs.FS {
	if _, err := os.Stat(directory); err != nil && filepath.Dir(directory) != directory {
		return GetSystemFS(filepath.Dir(directory))
	}
	if _, _, inherits := durable.FindInheritedOwner(filepath.Join(directory, "file")); inherits {
		return inheritingFS{vfs.Default}
	}
	return vfs.Default
}

type inheritingFS struct{ vfs.FS }

func (f inheritingFS) Unwrap() vfs.FS { return f.FS }

func (f inheritingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if userID, groupID, inherits := durable.FindInheritedOwner(name); err == nil && inherits {
		_ = syscall.Fchown(int(file.Fd()), userID, groupID) // Some file systems have no owners.
	}
	return file, err
}

func (f inheritingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	durable.PrepareFile(name, fileMode)
	return f.FS.OpenReadWrite(name, category, options...)
}

func (f inheritingFS) Lock(name string) (io.Closer, error) {
	durable.PrepareFile(name, fileMode)
	return f.FS.Lock(name)
}

func (f inheritingFS) MkdirAll(directory string, mode os.FileMode) error {
	return durable.MkdirAll(directory, mode)
}
