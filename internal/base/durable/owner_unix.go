//go:build unix

package durable

import (
	"io/fs"
	"syscall"
)

// directoryFlags refuse a link that the parent's owner has put in place of a new directory.
const directoryFlags = syscall.O_DIRECTORY | syscall.O_NOFOLLOW

// getOwner takes a result of os.Stat or os.Lstat.
func getOwner(info fs.FileInfo) (userID, groupID int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}
