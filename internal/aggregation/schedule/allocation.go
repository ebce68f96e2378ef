package schedule

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
)

const (
	// minSaturatedFraction of a study's round must have been saturated before a limit applies to the study.
	minSaturatedFraction    = 0.1
	minSaturatedTime        = time.Second
	sufficientSaturatedTime = 5 * time.Second
	// overbookingFactor is the cost of a round with its standby devices, relative to that of its cohort.
	overbookingFactor = 1.18
	// probeFactor invites slightly above a limit, so that a resource stays saturated while the shortage lasts.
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
	// Round is any of its rounds.
	Round rotation.Round
	// DeviceCount is the number of selections in a round with a full cohort.
	DeviceCount int
	// TransferBytes is the size of one download and one upload.
	TransferBytes int
}

// getUsableRate returns the rate that a study with the given round duration may plan with. Appointments stay
// below the limit, so only inviting above it can show that capacity has returned: the rate doubles in
// the first round without saturation, and is 16 times the limit after the second.
func (l *Limit) getUsableRate(duration time.Duration) float64 {
	if l.Rate == 0 || l.Saturated < min(max(time.Duration(minSaturatedFraction*float64(duration)), minSaturatedTime), sufficientSaturatedTime) {
		return math.Inf(1)
	}
	roundCount := float64(l.Unsaturated) / float64(duration)
	return probeFactor * l.Rate * math.Exp2(roundCount*roundCount)
}

// Unlimited is the capacity of aggregators that have not been saturated.
const Unlimited = math.MaxInt32

// computeFirstOverbooking returns how many cohorts a study's first round invites, since its attendance is unknown.
// assumedLoad is the part of assumedConnectionRate that all cohorts need during the study's window.
func computeFirstOverbooking(assumedLoad float64, durationMs int64) float64 {
	// The aggregators stay half idle above minOverbooking. A round below shortRoundMs has less time to absorb a burst.
	const minOverbooking, maxOverbooking, shortRoundMs = 2.3, 15, 5000
	idleOverbooking := min(float64(durationMs)/shortRoundMs, 1) / (2 * assumedLoad)
	return min(max(min(minOverbooking, 1/assumedLoad), idleOverbooking), maxOverbooking)
}

func (l *Limit) isSaturated(duration time.Duration) bool {
	return !math.IsInf(l.getUsableRate(duration), 1) && 2*l.Unsaturated < duration
}

// Allocation is one study's share of the aggregators. It is immutable.
type Allocation struct {
	// Capacity is a number of devices per round, or Unlimited.
	Capacity int
	// FirstOverbooking is that of rotation.Limits.
	FirstOverbooking float64
	shares           []serverShare
}

type serverShare struct {
	name     string
	nameHash uint64
	weight   float64
	// isSaturated is set if a resource has been saturated within the last half round.
	isSaturated bool
}

func (a *Allocation) addShare(name string, weight float64, isSaturated bool) {
	hash := sha256.Sum256([]byte(name))
	a.shares = append(a.shares, serverShare{name, binary.BigEndian.Uint64(hash[:]), min(weight, math.MaxFloat32), isSaturated})
}

// Load is what all studies need per second during one study's window, if their cohorts are full.
type Load struct{ checkInRate, cpuRate, linkRate float64 }

// ComputeLoad returns the load during the window of study, which is one of demands.
func ComputeLoad(study Demand, demands []Demand) (load Load) {
	var timesMs [windowSampleCount]int64
	for i := range timesMs {
		timesMs[i] = study.Round.DueMs + int64(2*i+1)*study.Round.GetWindowMs()/(2*windowSampleCount)
	}
	for _, d := range demands {
		startMs, lengthMs, periodMs, overlapCount := d.Round.DueMs, d.Round.GetWindowMs(), d.Round.GetPeriodMs(), 0
		for _, timeMs := range timesMs {
			if ((timeMs-startMs)%periodMs+periodMs)%periodMs < lengthMs {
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
	duration, total := time.Duration(study.Round.DurationMs)*time.Millisecond, 0.0
	for i, server := range servers {
		fractions[i] = min(server.CPU.getUsableRate(duration)/load.cpuRate, server.Link.getUsableRate(duration)/load.linkRate)
		total += fractions[i]
	}
	assumedLoad := load.checkInRate / assumedConnectionRate / float64(max(len(servers), 1))
	a := Allocation{Capacity: Unlimited, FirstOverbooking: computeFirstOverbooking(assumedLoad, study.Round.DurationMs)}
	if len(servers) > 0 && total < overbookingFactor {
		a.Capacity = max(int(total*float64(study.DeviceCount)), minCount)
	}
	level := findEqualShare(fractions)
	a.shares = slices.Grow(a.shares, len(servers))
	for i, server := range servers {
		a.addShare(server.Name, min(fractions[i], level), server.CPU.isSaturated(duration) || server.Link.isSaturated(duration))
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

// GetFraction returns the part of the devices whose appointments name an aggregator, or 1 for an unknown name.
func (a Allocation) GetFraction(name string) float64 {
	var weight, totalWeight float64
	for _, share := range a.shares {
		if totalWeight += share.weight; share.name == name {
			weight = share.weight
		}
	}
	if weight == 0 {
		return 1
	}
	return weight / totalWeight
}

// ChooseServer returns the name of the aggregator for a draw, or "" if none is ready.
func (a Allocation) ChooseServer(draw Draw) string { return a.chooseShare(draw).name }

// chooseShare uses weighted rendezvous hashing, so a change of the aggregators or their capacities moves few devices away from their tickets.
func (a Allocation) chooseShare(draw Draw) (chosen serverShare) {
	minScore := math.Inf(1)
	for _, share := range a.shares {
		uniform := float64(rand.NewPCG(share.nameHash, math.Float64bits(draw.Server)).Uint64()) / (1 << 64)
		if score := -math.Log(uniform) / share.weight; score < minScore || chosen.name == "" {
			chosen, minScore = share, score
		}
	}
	return chosen
}

// ChooseRedirect returns the aggregator of a device that has reached the named one by an outdated
// appointment, or "". It costs a second connection, so it applies only from a saturated aggregator to one that is not.
func (a Allocation) ChooseRedirect(name string, computeDraw func() Draw) string {
	if slices.ContainsFunc(a.shares, func(share serverShare) bool { return share.name == name && share.isSaturated }) {
		if chosen := a.chooseShare(computeDraw()); !chosen.isSaturated {
			return chosen.name
		}
	}
	return ""
}
