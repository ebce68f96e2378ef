package cpupriority

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
	"kernel.org/pub/linux/libs/security/libcap/psx"
)

const (
	// sliceNs is below the kernel's default on any machine, and holds one handshake.
	sliceNs = 500_000
	// loweredNice gives a thread a ninth of the usual weight.
	loweredNice = 10
	// timerSlackNs is the resolution that Go's timers have in an idle process anyway.
	timerSlackNs = 1_000_000
)

// RequestShortSlices lets the process's threads preempt others when they wake, from Linux 6.12. Their share of the CPU stays the same.
func RequestShortSlices() error {
	return updateThreads(func(attributes *unix.SchedAttr) { attributes.Runtime = sliceNs })
}

// LowerPriority reduces the process's share of a saturated CPU. It keeps a priority that is lower already.
func LowerPriority() error {
	return updateThreads(func(attributes *unix.SchedAttr) { attributes.Nice = max(attributes.Nice, loweredNice) })
}

// CoalesceTimers lets the timers of all threads expire up to timerSlackNs late. Otherwise the Go runtime's
// monitor thread wakes every 20 µs after each idle period. See journal/decisions/replica-wakeups.md.
func CoalesceTimers() {
	_, _, _ = psx.Syscall3(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, timerSlackNs, 0) // A failure costs only CPU time.
}

// updateThreads changes every thread that has the default policy. Later threads inherit the change.
func updateThreads(update func(*unix.SchedAttr)) error {
	// A thread may start another before it is updated.
	for isUpdated, previousCount := map[int]bool{}, -1; len(isUpdated) > previousCount; {
		previousCount = len(isUpdated)
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range entries {
			threadID, _ := strconv.Atoi(entry.Name()) // Every name is a number.
			if err := updateThread(threadID, update); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the scheduling attributes of thread %d: %w", threadID, err)
			}
			isUpdated[threadID] = true
		}
	}
	return nil
}

func updateThread(threadID int, update func(*unix.SchedAttr)) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return err
	}
	update(attributes)
	return unix.SchedSetAttr(threadID, attributes, 0)
}
