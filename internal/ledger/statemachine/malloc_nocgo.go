//go:build !cgo

package statemachine

// releaseFreedBlocks does nothing: without cgo, cache blocks are on the Go heap.
func releaseFreedBlocks() {}
