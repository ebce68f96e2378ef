package durable

// A file that root creates in another user's directory would lock that user out. Everything that this package
// creates for root therefore gets the owner of the file that it replaces, or else that of its directory.

import (
	"os"
	"path/filepath"
)

// FindInheritedOwner returns the owner of a new file at path, unless that is this process's user.
func FindInheritedOwner(path string) (userID, groupID int, inherits bool) {
	return findOwner(path, false)
}

func findOwner(path string, replacesFile bool) (userID, groupID int, inherits bool) {
	const worldWritable = 0o002
	if os.Geteuid() != 0 {
		return 0, 0, false
	}
	source, err := os.Stat(filepath.Dir(filepath.Clean(path)))
	// In a shared directory, anyone could plant a file to obtain the content of its replacement.
	if err != nil || source.Mode()&worldWritable != 0 {
		return 0, 0, false
	}
	if replaced, err := os.Lstat(path); replacesFile && err == nil {
		source = replaced
	}
	userID, groupID = getOwner(source)
	return userID, groupID, userID != 0
}

// inheritOwner gives file the owner for path. replacesFile is set if path may be another file.
func inheritOwner(file *os.File, path string, replacesFile bool) {
	if userID, groupID, inherits := findOwner(path, replacesFile); inherits {
		_ = file.Chown(userID, groupID) // Some file systems have no owners, and root may lack the capability.
	}
}

// PrepareFile precedes a call that creates path unless it exists. If the file is to inherit
// an owner, PrepareFile creates it. That call reports any error.
func PrepareFile(path string, mode os.FileMode) {
	if _, _, inherits := FindInheritedOwner(path); !inherits {
		return
	}
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode); err == nil {
		inheritOwner(file, path, false)
		_ = file.Close()
	}
}

// OpenFile is os.OpenFile with an inherited owner. It syncs nothing, and flags must not have os.O_EXCL.
func OpenFile(path string, flags int, mode os.FileMode) (*os.File, error) {
	if flags&os.O_CREATE != 0 {
		PrepareFile(path, mode)
	}
	return os.OpenFile(path, flags, mode)
}

// Mkdir is os.Mkdir with an inherited owner. It syncs nothing.
func Mkdir(path string, mode os.FileMode) error {
	err := os.Mkdir(path, mode)
	if _, _, inherits := FindInheritedOwner(path); err != nil || !inherits {
		return err
	}
	directory, err := os.OpenFile(path, os.O_RDONLY|directoryFlags, 0)
	if err != nil {
		return err
	}
	inheritOwner(directory, path, false)
	return directory.Close()
}
