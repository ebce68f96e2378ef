package netconn

import (
	"fmt"
	"syscall"
)

// GetOpenFileLimit returns how many files and sockets the process may have open, up to 2^20.
func GetOpenFileLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the open file limit: %w", err)
	}
	return int(min(limit.Cur, 1<<20)), nil
}

// GetIdleConnectionLimit returns how many idle connections one process can keep,
// with a quarter of its open files in reserve for requests in flight.
func GetIdleConnectionLimit() (int, error) {
	fileLimit, err := GetOpenFileLimit()
	return fileLimit * 3 / 4, err
}
