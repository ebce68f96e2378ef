package tensor

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// chunkLength is a multiple of packedBlockLength, and about a millisecond of work.
const chunkLength = 1 << 18

// processChunks calls process for consecutive ranges of up to chunkLength that cover
// [0, count). It uses all cores, because revocations wait while a large model is published.
func processChunks(count int, process func(start, end int) error) error {
	if count <= chunkLength {
		return process(0, count)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < count; start += chunkLength {
		group.Go(func() error { return process(start, min(start+chunkLength, count)) })
	}
	return group.Wait()
}
