package history

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Never is later than every recorded time.
const Never Time = math.MaxInt64 / 2048

// Interval is the closed range of times from Start to End.
type Interval struct {
	Start, End Time
}

// Intervals is a list of intervals, which may overlap.
type Intervals []Interval

// OverlapsRange reports whether any interval shares a time with [start, end].
func (list Intervals) OverlapsRange(start, end Time) bool {
	return slices.ContainsFunc(list, func(i Interval) bool { return i.Start <= end && start <= i.End })
}

// ContainsTime reports whether any interval contains t.
func (list Intervals) ContainsTime(t Time) bool { return list.OverlapsRange(t, t) }

// Run is the merged RunSection of a history.
type Run struct {
	Header
	Phase Interval
	// Studies are distinct and ordered by ID.
	Studies []Study
	// Faults have End set to Never if they were not removed.
	Faults     []Fault
	Usage      []ServerUsage
	LinkUsage  []LinkUsage
	NoiseSeeds []NoiseSeed
	ClockSteps ClockSteps
	GeneratorCounts
}

// ReadRun merges the RunSection of all shards.
func (h *History) ReadRun() (*Run, error) {
	run := &Run{Header: h.Header}
	err := h.ScanEvents(RunSection, func(_ *Shard, event Event) {
		switch event := event.(type) {
		case *Study:
			run.Studies = append(run.Studies, *event)
		case *TimedPhase:
			if run.Phase.End == 0 {
				run.Phase = Interval(*event)
			}
		case *Fault:
			if event.End == 0 {
				event.End = Never
			}
			run.Faults = append(run.Faults, *event)
		case *ServerUsage:
			run.Usage = append(run.Usage, *event)
		case *LinkUsage:
			run.LinkUsage = append(run.LinkUsage, *event)
		case *NoiseSeed:
			run.NoiseSeeds = append(run.NoiseSeeds, *event)
		case *ClockStep:
			run.ClockSteps = append(run.ClockSteps, *event)
		case *GeneratorCounts:
			run.DeviceByteCount += event.DeviceByteCount
			run.DeviceLedgerCallCount += event.DeviceLedgerCallCount
			run.SkippedArrivalCount += event.SkippedArrivalCount
			run.DeviceConnectionCount += event.DeviceConnectionCount
			run.ExhaustedDialCount += event.ExhaustedDialCount
			run.MaxSchedulerLag = max(run.MaxSchedulerLag, event.MaxSchedulerLag)
		}
	})
	switch {
	case err != nil:
		return nil, err
	case run.Phase.End == 0:
		return nil, errors.New("history has no timed phase: the run did not finish")
	case len(run.Studies) == 0:
		return nil, errors.New("history declares no study")
	}
	slices.SortStableFunc(run.Studies, func(a, b Study) int { return int(a.ID) - int(b.ID) })
	run.Studies = slices.CompactFunc(run.Studies, func(a, b Study) bool { return a.ID == b.ID })
	return run, nil
}

// ListRecoveryWindows returns the intervals in which latency is not checked. A
// window runs from the start of a fault to RecoveryBound after its end. The
// crash of a single server or a site has one window from its start and one from its end.
func (r *Run) ListRecoveryWindows() Intervals {
	var windows Intervals
	for _, fault := range r.Faults {
		start := cmp.Or(fault.Scheduled, fault.Start)
		if fault.Action == ActionCrash && (fault.Site != "" || len(fault.Ledgers)+len(fault.Aggregators) == 1) {
			windows = append(windows,
				Interval{start, start.Add(r.RecoveryBound)}, Interval{fault.End, fault.End.Add(r.RecoveryBound)})
		} else {
			windows = append(windows, Interval{start, fault.End.Add(r.RecoveryBound)})
		}
	}
	return windows
}

// Outage is a maximal interval in which faults leave no majority of ledger replicas.
type Outage struct {
	Interval
	// Applied is the time from which the majority was certainly lost.
	Applied Time
}

// ListOutages returns the outages in time order.
func (r *Run) ListOutages() []Outage {
	var boundaries []Time
	for _, fault := range r.Faults {
		boundaries = append(boundaries, fault.Start, fault.End)
	}
	slices.Sort(boundaries)
	var outages []Outage
	isOpen := false
	for _, boundary := range boundaries {
		faulty := make(map[string]bool)
		applied := boundary
		for _, fault := range r.Faults {
			for _, name := range fault.Ledgers {
				if fault.Start <= boundary && boundary < fault.End && !protocol.IsGateway(name) {
					faulty[name], applied = true, max(applied, fault.Applied)
				}
			}
		}
		isLost := r.LedgerCount-len(faulty) <= r.LedgerCount/2
		if isLost && !isOpen {
			outages = append(outages, Outage{Interval{Start: boundary}, applied})
		} else if !isLost && isOpen {
			outages[len(outages)-1].End = boundary
		}
		isOpen = isLost
	}
	return outages
}
