// Package machine identifies the cores that a process may use, and measures how busy all processes keep them.
// It reads /proc. On other systems no two processes share a core.
package machine

import (
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// CoreSet is the CPU affinity of a process.
type CoreSet struct {
	// BootID is the same for all processes and containers on one kernel.
	BootID  string
	Indexes []uint64
}

// ReadCoreSet returns the cores of this process, or none if they are unknown.
func ReadCoreSet() CoreSet {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Overlaps handles an empty BootID.
	process, err := procfs.Self()
	if err != nil {
		return CoreSet{}
	}
	status, _ := process.NewStatus() // The status after an error has no cores.
	return CoreSet{string(bootID), status.CpusAllowedList}
}

// Overlaps reports whether both sets contain one core of one machine.
func (s CoreSet) Overlaps(other CoreSet) bool {
	return s.BootID != "" && s.BootID == other.BootID &&
		slices.ContainsFunc(s.Indexes, func(index uint64) bool { return slices.Contains(other.Indexes, index) })
}

// UtilizationMeter is not safe for concurrent use.
type UtilizationMeter struct {
	Cores                    CoreSet
	busySeconds, idleSeconds float64
}

// MeasureUtilization returns the fraction of the time since the last call in which the cores were
// not idle. That includes the kernel's packet processing, and the time that a hypervisor withheld.
func (m *UtilizationMeter) MeasureUtilization() float64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0
	}
	return m.addCounters(stat.CPU)
}

func (m *UtilizationMeter) addCounters(counters map[int64]procfs.CPUStat) float64 {
	busySeconds, idleSeconds := -m.busySeconds, -m.idleSeconds
	for _, index := range m.Cores.Indexes {
		core := counters[int64(index)]
		busySeconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		idleSeconds += core.Idle + core.Iowait
	}
	m.busySeconds += busySeconds
	m.idleSeconds += idleSeconds
	const tickSeconds = 0.01
	return busySeconds / max(busySeconds+idleSeconds, tickSeconds)
}
