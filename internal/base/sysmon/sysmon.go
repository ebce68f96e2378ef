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
	// The processor stays occupied or released for decisionInterval.
	decisionInterval = 500 * time.Millisecond
	// Below minBusyCoreCount the monitor costs less than the signals that preempt the occupied processor.
	minBusyCoreCount = 0.06
	// Above maxUtilization of the other processors within sampleInterval, the occupied one is released at once.
	maxUtilization = 0.5
	sampleInterval = 15 * time.Millisecond
)

func hasSpareProcessor(processorCount int, busyCoreCount float64) bool {
	return processorCount >= minProcessorCount && busyCoreCount < maxUtilization*float64(processorCount-1)
}

func shouldOccupyProcessor(processorCount int, busyCoreCount float64) bool {
	return busyCoreCount >= minBusyCoreCount && hasSpareProcessor(processorCount, busyCoreCount)
}
