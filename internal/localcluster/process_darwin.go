package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	parentVariable     = "FEDFENCE_PARENT_PID"
	parentPollInterval = 500 * time.Millisecond
)

// StartChild starts a fedfence command that ends when this process does, even by
// SIGKILL. The child has its own process group, so Ctrl-C reaches only this process,
// and a paused child receives SIGHUP once that group is orphaned.
func StartChild(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(command.Environ(), parentVariable+"="+strconv.Itoa(os.Getpid()))
	return command.Start()
}

// WatchParent is the child's half of StartChild: it exits this process once its
// parent has ended. It returns at once, and does nothing in any other process.
func WatchParent() {
	parent, err := strconv.Atoi(os.Getenv(parentVariable))
	if err != nil {
		return
	}
	_ = os.Unsetenv(parentVariable)
	go func() {
		for os.Getppid() == parent {
			time.Sleep(parentPollInterval)
		}
		os.Exit(1)
	}()
}

// readColumn returns one column of ps(1), the only source of process data without cgo.
func readColumn(pid int, column string) (string, error) {
	output, err := exec.Command("/bin/ps", "-o", column+"=", "-p", strconv.Itoa(pid)).Output()
	return strings.TrimSpace(string(output)), err
}

func waitUntilStopped(pid int) error {
	for {
		if state, err := readColumn(pid, "state"); err != nil || strings.HasPrefix(state, "T") {
			return err
		}
	}
}

// ReadUsage returns the usage of a live process, with its current RSS as the peak.
// The true peak is known only after the exit.
func ReadUsage(pid int) (Usage, error) {
	cpuTime, err := readColumn(pid, "time")
	if err != nil {
		return Usage{}, err
	}
	residentSet, err := readColumn(pid, "rss")
	if err != nil {
		return Usage{}, err
	}
	var minutes, seconds float64
	var kibibytes int64
	if _, err := fmt.Sscanf(cpuTime+" "+residentSet, "%f:%f %d", &minutes, &seconds, &kibibytes); err != nil {
		return Usage{}, fmt.Errorf("parse time %q and rss %q from ps: %w", cpuTime, residentSet, err)
	}
	return Usage{CPUSeconds: 60*minutes + seconds, PeakRSSBytes: kibibytes << 10}, nil
}

// getFinalPeakRSS returns the peak RSS of a reaped child in bytes.
func getFinalPeakRSS(child *syscall.Rusage) int64 { return child.Maxrss }
