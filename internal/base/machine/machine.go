// Package machine identifies the cores that a process may use, and measures how busy all processes keep them.
// It reads /proc. On other systems no two processes share a core.
package machine

import (
	"os"
	"slices"
	"strconv"
	"strings"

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
	Cores                CoreSet
	busyTicks, idleTicks int64
	buffer               []byte
}

// MeasureUtilization returns the fraction of the time since the last call in which the cores were
// not idle. That includes the kernel's packet processing, and the time that a hypervisor withheld.
func (m *UtilizationMeter) MeasureUtilization() float64 {
	// A line has a name and ten counters. The first is the total of all cores.
	const maxLineSize = 11 * 21
	if len(m.Cores.Indexes) == 0 {
		return 0
	} else if m.buffer == nil {
		m.buffer = make([]byte, maxLineSize*(slices.Max(m.Cores.Indexes)+2))
	}
	if stat := readStat(m.buffer); len(stat) > 0 {
		return m.addCounters(string(stat))
	}
	return 0
}

// addCounters parses the lines of the own cores. procfs needs 1 ms for those of 32 cores, and a busy aggregator calls this four times a second.
func (m *UtilizationMeter) addCounters(stat string) float64 {
	const idleColumn, waitColumn, stealColumn = 4, 5, 8
	busyTicks, idleTicks := -m.busyTicks, -m.idleTicks
	for line := range strings.Lines(stat) {
		name, _, _ := strings.Cut(line, " ")
		if index, err := strconv.ParseUint(strings.TrimPrefix(name, "cpu"), 10, 64); err != nil || !slices.Contains(m.Cores.Indexes, index) {
			continue
		}
		for column, field := range strings.Fields(line) {
			switch ticks, _ := strconv.ParseInt(field, 10, 64); {
			case column == idleColumn || column == waitColumn:
				idleTicks += ticks
			case column <= stealColumn:
				busyTicks += ticks
			}
		}
	}
	m.busyTicks += busyTicks
	m.idleTicks += idleTicks
	return float64(busyTicks) / float64(max(busyTicks+idleTicks, 1))
}
