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
	for isSpare := false; ctx.Err() == nil; {
		startTime, startCPUTime := time.Now(), timeutil.ReadCPUTime()
		if !isSpare {
			_ = timeutil.Sleep(ctx, releaseDuration)
		}
		for time.Since(startTime) < sampleInterval {
			// The scheduler does not see a raw call. Its preemption signal ends this one, also for a garbage collection.
			duration := unix.NsecToTimespec(int64(2 * sampleInterval))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
		}
		isSpare = hasSpareProcessor(runtime.GOMAXPROCS(0), timeutil.ReadCPUTime()-startCPUTime, time.Since(startTime))
	}
}
