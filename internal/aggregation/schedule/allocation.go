package schedule

import (
	"math"
	"slices"
	"time"
)

const (
	// minSaturatedFraction of a study's round must have been saturated before a limit applies to the study.
	minSaturatedFraction    = 0.1
	minSaturatedTime        = time.Second
	sufficientSaturatedTime = 5 * time.Second
	// overbookingFactor is the cost of a round with its standby devices, relative to that of its cohort.
	overbookingFactor = 1.18
	// probeFactor books slightly above a limit, so that a resource stays saturated while the shortage lasts.
	probeFactor = 1.05
	// assumedConnectionRate per second is what an aggregator with four cores can accept. It applies before any measurement.
	assumedConnectionRate = 4500
	// windowSampleCount times within a window estimate the load of the other studies during it.
	windowSampleCount = 16
)

// Server is a ready aggregator and what its Meter reports.
type Server struct {
	Name      string
	CPU, Link Limit
}

// Demand is the load that one study asks for.
type Demand struct {
	Timing
	// DeviceCount is the number of selections in a round with a full cohort.
	DeviceCount int
	// TransferBytes is the size of one download and one upload.
	TransferBytes int
}

// getUsableRate returns the rate that a study with the given round duration may plan with. Appointments stay
// below the limit, so only booking above it can show that capacity has returned: the rate doubles in
// the first round without saturation, and is 16 times the limit after the second.
func (l *Limit) getUsableRate(duration time.Duration) float64 {
	if l.Rate == 0 || l.Saturated < min(max(time.Duration(minSaturatedFraction*float64(duration)), minSaturatedTime), sufficientSaturatedTime) {
		return math.Inf(1)
	}
	roundCount := float64(l.Unsaturated) / float64(duration)
	return probeFactor * l.Rate * math.Exp2(roundCount*roundCount)
}

// Allocation is one study's share of the aggregators. It is immutable.
type Allocation struct {
	// Capacity is a number of devices per round, or Unlimited.
	Capacity int
	// AssumedLoad is the part of assumedConnectionRate that all cohorts need during the study's window.
	AssumedLoad float64
	names       []string
	// bounds holds the cumulative weights of names.
	bounds []float64
}

// Load is what all studies need per second during one study's window, if their cohorts are full.
type Load struct{ checkInRate, cpuRate, linkRate float64 }

// ComputeLoad returns the load during the window of study, which is one of demands.
func ComputeLoad(study Demand, demands []Demand) (load Load) {
	var timesMs [windowSampleCount]int64
	for i := range timesMs {
		timesMs[i] = study.getWindowTime(1, (float64(i)+0.5)/windowSampleCount)
	}
	for _, d := range demands {
		startMs, lengthMs, overlapCount := d.getWindowTime(1, 0), max(d.getWindowMs(), 1), 0
		for _, timeMs := range timesMs {
			if ((timeMs-startMs)%d.PeriodMs+d.PeriodMs)%d.PeriodMs < lengthMs {
				overlapCount++
			}
		}
		deviceRate := 1000 * float64(d.DeviceCount*overlapCount) / float64(lengthMs) / windowSampleCount
		load.checkInRate += deviceRate
		load.cpuRate += deviceRate * getCPUCost(1, d.TransferBytes)
		load.linkRate += deviceRate * float64(connectionBytes+d.TransferBytes)
	}
	return load
}

// AllocateCapacity returns the share of study under its load. Studies whose check-ins overlap
// get the same fraction of their cohorts, and the study gets at least minCount devices per round.
func AllocateCapacity(study Demand, minCount int, load Load, servers []Server) Allocation {
	// fractions holds the part of the whole demand that each server could serve alone.
	fractions := make([]float64, len(servers))
	duration, total := time.Duration(study.DurationMs)*time.Millisecond, 0.0
	for i, server := range servers {
		fractions[i] = min(server.CPU.getUsableRate(duration)/load.cpuRate, server.Link.getUsableRate(duration)/load.linkRate)
		total += fractions[i]
	}
	a := Allocation{Capacity: Unlimited, AssumedLoad: load.checkInRate / assumedConnectionRate / float64(max(len(servers), 1))}
	if len(servers) > 0 && total < overbookingFactor {
		a.Capacity = max(int(total*float64(study.DeviceCount)), minCount)
	}
	level, bound := findEqualShare(fractions), 0.0
	for i, server := range servers {
		bound += min(fractions[i], level)
		a.names, a.bounds = append(a.names, server.Name), append(a.bounds, bound)
	}
	return a
}

// findEqualShare returns the max-min fair share of the overbooked demand: servers
// with a smaller fraction take what they can, and the others take this much each.
func findEqualShare(fractions []float64) float64 {
	remaining := overbookingFactor
	for i, fraction := range slices.Sorted(slices.Values(fractions)) {
		if share := remaining / float64(len(fractions)-i); fraction >= share {
			return share
		}
		remaining -= fraction
	}
	return math.Inf(1)
}

// ChooseServer returns the name of the aggregator for a draw, or "" if none is ready.
func (a Allocation) ChooseServer(draw Draw) string {
	if len(a.names) == 0 {
		return ""
	}
	index, _ := slices.BinarySearch(a.bounds, draw.Server*a.bounds[len(a.bounds)-1])
	return a.names[index]
}
