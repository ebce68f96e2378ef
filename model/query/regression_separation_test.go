package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var hazardDesign = Regression{FollowUp: &FollowUp{TimeColumn: "time", IntervalEnds: []float64{1, 2, 3}}}

// drawHazardDevices gives each device a normal number, a skewed number, an indicator, an event and a time.
// The indicator is 1 for the first earlyEventCount devices, whose event is in the first interval.
func drawHazardDevices(random *rand.Rand, earlyEventCount int) [][][]float64 {
	devices := make([][][]float64, 300)
	for i := range devices {
		x, z := random.NormFloat64(), math.Exp(1.2*random.NormFloat64())
		time := math.Ceil(random.ExpFloat64() / math.Exp(-2+0.5*x+0.5*z))
		record := []float64{x, z, 0, 1, time}
		if i < earlyEventCount {
			record[2], record[4] = 1, 1
		} else if time > 3 {
			record[3], record[4] = 0, 3
		}
		devices[i] = [][]float64{record}
	}
	return devices
}

func listDashes(fit *Fit) (names []string) {
	for _, coefficient := range fit.Coefficients {
		if coefficient.Interval == nil {
			names = append(names, coefficient.Name)
		}
	}
	return names
}

func TestHazardOfACategoryWithOnlyEarlyEventsHasNoEstimate(t *testing.T) {
	for seed := range uint64(10) {
		devices := drawHazardDevices(rand.New(rand.NewPCG(seed, 15)), 10)
		fit := runDesignFit(t, hazardDesign, 3, func() [][][]float64 { return devices })
		require.True(t, fit.IsSeparated, seed)
		require.Equal(t, []string{"c"}, listDashes(fit), seed)

		devices[0][0][4] = 2
		fit = runDesignFit(t, hazardDesign, 3, func() [][][]float64 { return devices })
		require.True(t, fit.HasConverged && !fit.IsSeparated, seed)
		require.Empty(t, listDashes(fit), seed)
	}
}

func TestIntervalWithoutEventsLeavesFiniteHazardRatios(t *testing.T) {
	for seed := range uint64(20) {
		devices := drawHazardDevices(rand.New(rand.NewPCG(seed, 16)), 0)
		for i, records := range devices {
			if records[0][2] = float64(i % 2); records[0][4] == 2 {
				records[0][4] = 3
			}
		}
		require.Empty(t, listDashes(runDesignFit(t, hazardDesign, 3, func() [][][]float64 { return devices })), seed)
	}
}

// drawQuadraticDevices gives each device an age, its square, an indicator that has no event, and an event.
func drawQuadraticDevices(random *rand.Rand) [][][]float64 {
	devices := make([][][]float64, 200)
	for i := range devices {
		age := 5 + random.NormFloat64()
		if devices[i] = [][]float64{{age, age * age / 10, 0, drawEvent(random, -4.5+0.5*age)}}; i < 8 {
			devices[i][0][2], devices[i][0][3] = 1, 0
		}
	}
	return devices
}

func TestSeparatedColumnLeavesCorrelatedCoefficientsFinite(t *testing.T) {
	for seed := range uint64(10) {
		fit := fitAllDevices(t, 3, drawQuadraticDevices(rand.New(rand.NewPCG(seed, 17))))
		require.Equal(t, []string{"c"}, listDashes(fit), seed)
	}
}

func TestKnownBugDropoutMisplacesDashesOfAHazardFit(t *testing.T) {
	t.Parallel()
	var missingCount, needlessCount int
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 18))
		devices := drawHazardDevices(random, 3)
		fit := runDesignFit(t, hazardDesign, 3, func() [][][]float64 {
			random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
			return devices[:240]
		})
		if dashes := listDashes(fit); fit.HasConverged && !slices.Contains(dashes, "c") {
			missingCount++
		} else if fit.HasConverged && len(dashes) > 1 {
			needlessCount++
		}
	}
	t.Logf("of 100 fits, %d lack a dash and %d have a needless one", missingCount, needlessCount)
	require.Positive(t, missingCount, "if separation is now always found, update hazard-separation-has-finite-interval.md")
	require.Positive(t, needlessCount, "if all finite coefficients now have an estimate, update finite-coefficient-gets-dash.md")
}

func TestKnownBugRecordLimitGivesFiniteCoefficientsADash(t *testing.T) {
	devices := drawQuadraticDevices(rand.New(rand.NewPCG(0, 17)))
	fit := runDesignFit(t, Regression{RecordLimit: oneRecord}, 3, func() [][][]float64 { return devices })
	require.True(t, fit.HasConverged)
	require.Contains(t, listDashes(fit), "a", "if the coefficient now has an estimate, update finite-coefficient-gets-dash.md")
}
