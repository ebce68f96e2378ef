package machine

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

var openStat = sync.OnceValues(func() (int, error) { return unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0) })

// readStat returns the start of /proc/stat, or nothing after an error. The read cannot block, and a raw call does not wake the runtime's monitor thread.
func readStat(buffer []byte) []byte {
	descriptor, err := openStat()
	if err != nil {
		return nil
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}
