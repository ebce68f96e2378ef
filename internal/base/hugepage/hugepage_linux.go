package hugepage

import (
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// reservationStepBytes keeps each allocation below what the kernel's overcommit heuristic refuses on a small machine.
const reservationStepBytes = 64 << 20

var isHeapAdvised atomic.Bool

// AdviseExecutable remaps the program's code and constants. It reads them from the disk, so it can take a while.
func AdviseExecutable() {
	mappings := listMappings()
	code := findMapping(mappings, reflect.ValueOf(AdviseExecutable).Pointer())
	for _, mapping := range mappings {
		if code != nil && mapping.Pathname == code.Pathname && !mapping.Perms.Write {
			adviseMapping(mapping, unix.MADV_COLLAPSE)
		}
	}
}

// AdviseHeap applies to the untouched pages of the heap, and to its next growthBytes. The runtime maps more of the
// heap without the advice, so AdviseHeap allocates and frees those bytes, which takes no physical memory.
// A later allocation may clear its memory, so an object that must stay untouched must be allocated first.
// For the same reason only the first call has an effect.
func AdviseHeap(growthBytes int) {
	if isHeapAdvised.Swap(true) {
		return
	}
	var reserved [][]byte
	for size := 0; size < growthBytes; size += reservationStepBytes {
		reserved = append(reserved, make([]byte, reservationStepBytes))
	}
	mappings := listMappings()
	for _, part := range reserved {
		if mapping := findMapping(mappings, uintptr(unsafe.Pointer(&part[0]))); mapping != nil {
			adviseMapping(mapping, unix.MADV_HUGEPAGE)
		}
	}
	runtime.GC()
}

// AdviseRegion applies to the untouched pages of region, which must be a result of mmap.
func AdviseRegion(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// listMappings returns nil if /proc is not mounted.
func listMappings() (mappings []*procfs.ProcMap) {
	if process, err := procfs.Self(); err == nil {
		mappings, _ = process.ProcMaps()
	}
	return mappings
}

func findMapping(mappings []*procfs.ProcMap, address uintptr) *procfs.ProcMap {
	if index := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool { return m.StartAddr <= address && address < m.EndAddr }); index >= 0 {
		return mappings[index]
	}
	return nil
}

func adviseMapping(mapping *procfs.ProcMap, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, advice)
}
