package raftlog

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetSystemFileID returns the FileID of a file of the operating system.
func GetSystemFileID(path string) (FileID, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return FileID{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return FileID{Inode: status.Ino, ChangeTimeNs: status.Ctim.Nano(), ModificationTimeNs: status.Mtim.Nano()}, nil
}
