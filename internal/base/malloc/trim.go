// Package malloc returns the free memory of the C allocator to the kernel. With cgo, Pebble allocates its cache there,
// and glibc keeps each thread's arena at its peak size. See journal/bugs/replica-memory-grows-with-cgo.md.
package malloc

import (
	"sync"
	"time"
)

const (
	// minTrimDelay lets the frees of one compaction share a trim.
	minTrimDelay = 100 * time.Millisecond
	// A trim locks one arena after another, so the next follows only after trimIntervalFactor times its duration.
	trimIntervalFactor = 200
)

// startTrimmer returns a channel of capacity 1, each of whose elements causes a trim.
var startTrimmer = sync.OnceValue(func() chan<- struct{} {
	requests := make(chan struct{}, 1)
	go func() {
		for range requests {
			time.Sleep(minTrimDelay)
			startTime := time.Now()
			trimArenas()
			time.Sleep(trimIntervalFactor * time.Since(startTime))
		}
	}()
	return requests
})

// ScheduleTrim follows the release of much memory. It does not block.
func ScheduleTrim() {
	if hasTrim {
		select {
		case startTrimmer() <- struct{}{}:
		default:
		}
	}
}
