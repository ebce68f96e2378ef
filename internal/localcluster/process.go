package localcluster

import (
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// terminationTimeout is the time between SIGTERM and SIGKILL.
	terminationTimeout = 10 * time.Second
	// reapTimeout bounds the wait for the exit status of a process that has disappeared.
	reapTimeout = 5 * time.Second
)

// Usage is the operating system's account of a node over all of its incarnations.
type Usage struct {
	// CPUSeconds is the sum of user and system time.
	CPUSeconds float64
	// PeakRSSBytes is the largest resident set of any one incarnation.
	PeakRSSBytes int64
}

// process is one incarnation of a node.
type process struct {
	command         *exec.Cmd
	startTime       time.Time
	isPaused        atomic.Bool
	isStopRequested atomic.Bool
	// exited is closed once the process is reaped and usage is final.
	exited chan struct{}

	usageMutex sync.Mutex
	usage      Usage
}

func (p *process) waitForExit() {
	_ = p.command.Wait() // ProcessState holds the result.
	state := p.command.ProcessState
	p.mergeUsage(Usage{
		CPUSeconds:   (state.UserTime() + state.SystemTime()).Seconds(),
		PeakRSSBytes: getFinalPeakRSS(state.SysUsage().(*syscall.Rusage)),
	})
}

// mergeUsage keeps the maximum of each figure, because both only grow, and returns the result.
func (p *process) mergeUsage(sample Usage) Usage {
	p.usageMutex.Lock()
	defer p.usageMutex.Unlock()
	p.usage = Usage{max(p.usage.CPUSeconds, sample.CPUSeconds), max(p.usage.PeakRSSBytes, sample.PeakRSSBytes)}
	return p.usage
}

func (p *process) sampleUsage() (Usage, error) {
	if isClosed(p.exited) {
		return p.mergeUsage(Usage{}), nil
	}
	sample, err := ReadUsage(p.command.Process.Pid)
	if err == nil {
		return p.mergeUsage(sample), nil
	}
	select {
	case <-p.exited:
		return p.mergeUsage(Usage{}), nil
	case <-time.After(reapTimeout):
		return Usage{}, fmt.Errorf("read usage of process %d: %w", p.command.Process.Pid, err)
	}
}

// stopWithSignal sends signal, escalates to SIGKILL after terminationTimeout, and waits for the exit.
// Signals fail only if the process has exited already.
func (p *process) stopWithSignal(signal syscall.Signal) {
	_, _ = p.sampleUsage() // The peak RSS may be unavailable after the exit.
	p.isStopRequested.Store(true)
	_ = p.command.Process.Signal(signal)
	_ = p.resumeProcess()
	select {
	case <-p.exited:
	case <-time.After(terminationTimeout):
		_ = p.command.Process.Kill()
		<-p.exited
	}
}

// pauseProcess returns once every thread has stopped, so that no system call is in progress.
func (p *process) pauseProcess() error {
	if err := p.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	p.isPaused.Store(true)
	return waitUntilStopped(p.command.Process.Pid)
}

func (p *process) resumeProcess() error {
	p.isPaused.Store(false)
	return p.command.Process.Signal(syscall.SIGCONT)
}

// GetUsage returns the usage of each node since StartNodes, by name.
func (c *Cluster) GetUsage() (map[string]Usage, error) {
	usages := make(map[string]Usage, len(c.nodes))
	for _, node := range c.nodes {
		var total Usage
		for _, incarnation := range node.listProcesses() {
			usage, err := incarnation.sampleUsage()
			if err != nil {
				return nil, fmt.Errorf("%s: %w", node.name, err)
			}
			total = Usage{total.CPUSeconds + usage.CPUSeconds, max(total.PeakRSSBytes, usage.PeakRSSBytes)}
		}
		usages[node.name] = total
	}
	return usages, nil
}
