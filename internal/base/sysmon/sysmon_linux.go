package sysmon

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// OccupySpareProcessor sleeps on one processor whenever the process can spare it, until ctx ends. A process needs one call.
func OccupySpareProcessor(ctx context.Context) {
	for shouldOccupy := false; ctx.Err() == nil; {
		interval := startUsageMeter()
		if !shouldOccupy || !occupyProcessor(interval.startTime.Add(decisionInterval)) {
			_ = timeutil.Sleep(ctx, decisionInterval)
		}
		shouldOccupy = shouldOccupyProcessor(runtime.GOMAXPROCS(0), interval.getBusyCoreCount())
	}
}

// occupyProcessor returns false if the process needs the processor before endTime.
func occupyProcessor(endTime time.Time) bool {
	for time.Now().Before(endTime) {
		sample := startUsageMeter()
		for time.Since(sample.startTime) < sampleInterval {
			// The scheduler does not see a raw call. Its preemption signal ends this one, also for a garbage collection.
			duration := unix.NsecToTimespec(int64(2 * sampleInterval))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
		}
		if !hasSpareProcessor(runtime.GOMAXPROCS(0), sample.getBusyCoreCount()) {
			return false
		}
	}
	return true
}

type usageMeter struct {
	startTime    time.Time
	startCPUTime time.Duration
}

func startUsageMeter() usageMeter { return usageMeter{time.Now(), timeutil.ReadCPUTime()} }

func (m usageMeter) getBusyCoreCount() float64 {
	return (timeutil.ReadCPUTime() - m.startCPUTime).Seconds() / time.Since(m.startTime).Seconds()
}
