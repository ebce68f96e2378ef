//go:build !linux

package hugepage

// AdviseExecutable does nothing here.
func AdviseExecutable() {}

// AdviseHeap does nothing here.
func AdviseHeap(int) {}

// AdviseRegion does nothing here.
func AdviseRegion([]byte) {}
