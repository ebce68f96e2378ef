package schedule

import (
	"flag"
	"math"
	"strconv"
	"testing"
)

var (
	seedCount            = flag.Uint64("seed-count", 150, "number of random workloads")
	hasFirstAppointments = flag.Bool("first-appointments", false, "start the random workloads as a benchmark does")
)

// drawScenario returns a workload within the bounds that docs/reference/traffic.md states.
func drawScenario(seed uint64) scenario {
	random := newRandom(seed, 1)
	drawLogUniform := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	s := scenario{cohortSize: int(drawLogUniform(5, 3000)), roundCount: 12, availability: 1, durationMs: int64(drawLogUniform(1000, 60_000))}
	s.patientCount = int(float64(s.cohortSize) * drawLogUniform(0.7, 15))
	s.maxLagMs, s.maxOpenDelayMs = int64(drawLogUniform(2, 200)), int64(drawLogUniform(10, 300))
	if random.IntN(2) == 0 {
		s.availability = 0.15 + 0.85*random.Float64()
		// An offline device cannot learn that rounds opened late.
		s.maxOpenDelayMs = min(s.maxOpenDelayMs, 50+s.durationMs/50)
	}
	switch s.stormRound = 1 + random.IntN(6); random.IntN(5) {
	case 0:
		s.contributionLimit, s.isDropoutFree = 1+random.IntN(4), random.IntN(2) == 0
	case 1:
		s.stormFraction, s.regrants = 0.18*s.availability*random.Float64(), random.IntN(2) == 0
	case 2:
		s.selectedStormFraction = 0.6 * random.Float64()
	}
	s.hasFirstAppointments = *hasFirstAppointments
	return s
}

// runRandomWorkload runs a seed's workload, and again with a storm that is not scaled by the availability.
func runRandomWorkload(seed uint64) []*exchange {
	s := drawScenario(seed)
	runs := []*exchange{runScenario(s, seed)}
	if s.stormFraction > 0 && s.availability < 1 {
		s.stormFraction /= s.availability
		runs = append(runs, runScenario(s, seed))
	}
	return runs
}

func TestCohortsFillInRandomWorkloads(t *testing.T) {
	// These show the fixed causes in journal/bugs/short-cohorts-in-random-workloads.md.
	seeds := []uint64{279, 898, 1030, 1073, 1478, 1611, 1687, 1838, 2039, 3455, 3512, 4218, 4310, 5950}
	seeds = append(seeds, 1907, 3880)                      // These need devices that are ahead, after an absence and after regrants.
	seeds = append(seeds, 189, 239, 942, 2111, 2657, 3476) // These had short rounds with release 1716145b.
	for seed := range *seedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			for _, e := range runRandomWorkload(seed) {
				requireFullCohorts(t, e, 1)
			}
		})
	}
}
