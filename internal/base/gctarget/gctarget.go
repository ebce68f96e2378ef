// Package gctarget lowers the garbage collection target of a process whose heap is mostly
// large tables without pointers. Marking them is cheap, so the default target,
// twice the live heap, costs gigabytes and saves little time. See journal/decisions/replica-memory.md.
package gctarget

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultPercent = 100
	// minPercent keeps the cost of collection proportional to allocation. Under a
	// fixed memory limit, a heap that outgrew the limit would be collected continuously.
	minPercent = 12
	// headroomBytes is the heap growth between collections while neither percentage bounds it.
	headroomBytes = 512 << 20
)

// StartAdjusting sets the process's target after every collection, unless the environment sets GOGC.
func StartAdjusting() {
	if os.Getenv("GOGC") == "" {
		adjustTarget(defaultPercent)
	}
}

func adjustTarget(previousPercent int) {
	percent := computePercent(readMetric("/gc/heap/live:bytes"))
	if percent != previousPercent {
		debug.SetGCPercent(percent) // It stops the world.
	}
	// The next collection frees this object. Its type has a pointer, so it shares no allocation.
	runtime.AddCleanup(new(*byte), adjustTarget, percent)
}

func computePercent(liveBytes uint64) int {
	return int(max(minPercent, defaultPercent*headroomBytes/max(liveBytes, headroomBytes)))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
