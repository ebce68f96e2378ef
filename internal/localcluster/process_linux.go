package localcluster

import (
	"errors"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getForkQueue returns the queue of a thread that lives as long as this process.
// The kernel sends Pdeathsig when the forking thread ends, not when the process does.
var getForkQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for fork := range queue {
			fork()
		}
	}()
	return queue
})

// StartChild starts a fedfence command that ends when this process does, even by
// SIGKILL. The child has its own process group, so Ctrl-C reaches only this process.
func StartChild(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	result := make(chan error)
	getForkQueue() <- func() { result <- command.Start() }
	return <-result
}

// WatchParent is the child's half of StartChild. On Linux the kernel does the work.
func WatchParent() {}

func waitUntilStopped(pid int) error {
	for {
		// WNOWAIT leaves an exit status for exec.Cmd.Wait.
		err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// ReadUsage returns the usage of a live process.
func ReadUsage(pid int) (Usage, error) {
	// This is the clock of clock_getcpuclockid(3). It counts nanoseconds, where /proc counts 10 ms ticks.
	const schedulerClock = 2
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime); err != nil {
		return Usage{}, err
	}
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	status, err := entry.NewStatus()
	return Usage{CPUSeconds: time.Duration(cpuTime.Nano()).Seconds(), PeakRSSBytes: int64(status.VmHWM)}, err
}

// getFinalPeakRSS returns the peak RSS of a reaped child in bytes, or 0 if it is
// unknown. A child shares this process's memory until exec, and inherits its peak
// in ru_maxrss, so only a larger value is the child's own.
func getFinalPeakRSS(child *syscall.Rusage) int64 {
	var self syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &self) != nil || child.Maxrss <= self.Maxrss {
		return 0
	}
	return child.Maxrss << 10
}
