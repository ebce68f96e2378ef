package durable

// A file that root creates in another user's directory would lock that user out. Everything that this package
// creates for root therefore gets the owner of the file that it replaces, or else that of its directory.
// An entry that its owner may have planted gives that user nothing.

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	groupWritable = 0o020
	worldWritable = 0o002
	// maxLinkDepth ends a cycle of symbolic links.
	maxLinkDepth = 8
)

// FindInheritedOwner returns the owner of a new file at path, unless that is this process's user.
func FindInheritedOwner(path string) (userID, groupID int, inherits bool) {
	return findOwner(path, false)
}

func findOwner(path string, replacesFile bool) (userID, groupID int, inherits bool) {
	if os.Geteuid() != 0 {
		return 0, 0, false
	}
	source := statUnplantedPath(filepath.Dir(getAbsolutePath(path)), maxLinkDepth)
	if source == nil || source.Mode()&worldWritable != 0 {
		return 0, 0, false
	}
	if replaced, err := os.Lstat(path); replacesFile && err == nil && !mayBePlanted(replaced, source) {
		source = replaced
	}
	userID, groupID = getOwner(source)
	return userID, groupID, userID != 0
}

// CheckOutputOwner fails if file belongs to another user, who may have planted it to read what this process writes.
func CheckOutputOwner(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if userID, _ := getOwner(info); userID != 0 && userID != os.Geteuid() && statUnplantedPath(getAbsolutePath(file.Name()), maxLinkDepth) == nil {
		return fmt.Errorf("%s belongs to user %d, who may have created it in a shared directory: name another file", file.Name(), userID)
	}
	return nil
}

// CheckOwnerInheritance fails if this process is root, and one of directories belongs to a user who may have planted it.
// The files in it would stay root's, and lock that user out. It ignores an absent directory.
func CheckOwnerInheritance(directories ...string) error {
	for _, directory := range directories {
		info, err := os.Stat(directory)
		if err != nil || os.Geteuid() != 0 {
			continue
		}
		if userID, _ := getOwner(info); userID != 0 && statUnplantedPath(getAbsolutePath(directory), maxLinkDepth) == nil {
			return fmt.Errorf("%s belongs to user %d and is below a group- or world-writable directory, so root's files in it would lock that user out: run this as user %[2]d, or change the owner to root", directory, userID)
		}
	}
	return nil
}

// getAbsolutePath returns "" if the working directory is unknown.
func getAbsolutePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	workingDirectory, err := syscall.Getwd() // Unlike that of os.Getwd, the result has no symbolic links.
	if err != nil {
		return ""
	}
	return filepath.Join(workingDirectory, path)
}

// mayBePlanted reports whether the owner of entry may have created it in a shared directory of another user.
func mayBePlanted(entry, directory fs.FileInfo) bool {
	entryOwner, _ := getOwner(entry)
	directoryOwner, _ := getOwner(directory)
	return entryOwner != 0 && entryOwner != directoryOwner && directory.Mode()&(groupWritable|worldWritable) != 0
}

// statUnplantedPath is os.Stat for a clean, absolute path. It returns nil if that fails, or if mayBePlanted holds for a directory or link on the way.
func statUnplantedPath(path string, linkDepth int) fs.FileInfo {
	entry, err := os.Lstat(path)
	if err != nil || !filepath.IsAbs(path) || linkDepth < 0 {
		return nil
	}
	parentPath := filepath.Dir(path)
	if parentPath == path {
		return entry
	}
	if parent := statUnplantedPath(parentPath, linkDepth); parent == nil || mayBePlanted(entry, parent) {
		return nil
	}
	if entry.Mode()&fs.ModeSymlink == 0 {
		return entry
	}
	target, err := os.Readlink(path)
	if err == nil && !filepath.IsAbs(target) {
		parentPath, err = filepath.EvalSymlinks(parentPath)
		target = filepath.Join(parentPath, target)
	}
	if err != nil {
		return nil
	}
	return statUnplantedPath(filepath.Clean(target), linkDepth-1)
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
