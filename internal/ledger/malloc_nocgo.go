//go:build !cgo

package ledger

// releaseFreedBlocks does nothing: without cgo, cache blocks are on the Go heap.
func releaseFreedBlocks() {}
