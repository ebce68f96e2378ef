package retention

import "golang.org/x/sys/unix"

// adviseHugePages replaces 512 page faults with one. Without kernel support it has no effect.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
