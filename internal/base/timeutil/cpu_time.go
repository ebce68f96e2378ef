//go:build unix

package timeutil

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the user and system time that the process has used.
func ReadCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
