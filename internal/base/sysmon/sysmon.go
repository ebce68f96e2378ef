// Package sysmon keeps the Go runtime's monitor thread at its longest interval while a process is lightly loaded.
//
// The monitor stops once every processor (P) is idle. The next blocking system call restarts it at an
// interval of 20 µs, so a process that syncs a file every few milliseconds pays for thousands of timer
// wakeups a second. While one processor looks busy the monitor never stops, and its interval stays 10 ms.
// The price: a blocking call keeps its processor for up to 20 ms. See journal/replica-wakeups.md.
package sysmon

import "time"

const (
	// minProcessorCount leaves one processor to a blocking call and one to everything else.
	minProcessorCount = 3
	// sampleInterval is the shortest period over which the utilization is measured.
	sampleInterval = 15 * time.Millisecond
	// Above maxUtilization of the other processors, the occupied one is released for releaseDuration.
	maxUtilization  = 0.5
	releaseDuration = 250 * time.Millisecond
)

// hasSpareProcessor reports whether a process that used cpuTime within elapsed can do without one of its processors.
func hasSpareProcessor(processorCount int, cpuTime, elapsed time.Duration) bool {
	return processorCount >= minProcessorCount && cpuTime.Seconds() < maxUtilization*float64(processorCount-1)*elapsed.Seconds()
}
