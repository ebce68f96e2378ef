package retention

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// populatePages saves a fault for each page of memory, which starts at a page boundary. If the kernel
// refuses, they fault as usual. The call is short, and a raw one does not wake the runtime's monitor thread.
func populatePages(memory []byte) {
	unix.RawSyscallNoError(unix.SYS_MADVISE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), unix.MADV_POPULATE_WRITE)
}
