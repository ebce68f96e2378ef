package workload

import (
	"math"
	"math/rand/v2"
)

// Ranges of the draws of GenerateFaults.
const (
	minFaultSeconds Seconds = 1
	maxFaultSeconds Seconds = 8
	// The gap follows the recovery window, so most of a run is checked for latency.
	minGapSeconds Seconds = 3
	maxGapSeconds Seconds = 9
)

// GenerateFaults returns a copy of w whose faults are a random schedule that
// depends only on w and seed. Every valid pair of action and target is equally
// likely, except for TargetAggregatorAll, which requires lower expectations.
// Recovery windows do not overlap, and end within the timed phase.
func (w *Workload) GenerateFaults(seed uint64) *Workload {
	var candidates []Fault
	for _, action := range faultActions {
		for _, target := range faultTargets {
			var v validator
			fault := Fault{Action: action, Target: target}
			if w.validateFault(&v, fault); v.err == nil && target != TargetAggregatorAll {
				candidates = append(candidates, fault)
			}
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	drawSeconds := func(low, high Seconds) Seconds { return low + Seconds(random.Float64())*(high-low) }
	roundToTenth := func(s Seconds) Seconds { return Seconds(math.Round(float64(s)*10) / 10) }

	generated := *w
	generated.Faults = []Fault{}
	for recovered := Seconds(0); ; {
		fault := candidates[random.IntN(len(candidates))]
		fault.StartSeconds = roundToTenth(recovered + drawSeconds(minGapSeconds, maxGapSeconds))
		fault.DurationSeconds = roundToTenth(drawSeconds(minFaultSeconds, maxFaultSeconds))
		recovered = fault.StartSeconds + fault.DurationSeconds + w.Expectations.MaxRecoverySeconds
		if recovered > w.DurationSeconds {
			return &generated
		}
		generated.Faults = append(generated.Faults, fault)
	}
}
