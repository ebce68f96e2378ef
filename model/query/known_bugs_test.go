package query

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugPrivateIntervalsThatNoiseLetsThroughOftenMissTheTruth(t *testing.T) {
	t.Parallel()
	const logOddsRatio, start = -4, -2.8
	predictor := Variable{Name: "exposed", Categories: []string{"no", "yes"}, Centers: []float64{0.1}, Scales: []float64{0.3}}
	regression := &Regression{Outcome: eventOutcome, Predictors: []Variable{predictor}, Start: []float64{-1 + 0.1*start, 0.3 * start}}
	fits := runPrivateFits(t, regression, 5000, func(random *rand.Rand) []float64 {
		exposed := math.Floor(random.Float64() + 0.1)
		return []float64{exposed, drawEvent(random, -1+logOddsRatio*exposed)}
	})
	missCount, shownCount := countMisses(fits, logOddsRatio)
	t.Logf("%d of %d fits have an interval, and %d of those miss the truth", shownCount, len(fits), missCount)
	require.Less(t, shownCount, len(fits)/5, "expected mostly dashes")
	require.Greater(t, 4*missCount, shownCount, "if these intervals now cover the truth, update strong-category-narrows-private-interval.md")
}

func TestKnownBugFitOfSmallCohortsFromManyPatientsDoesNotConverge(t *testing.T) {
	t.Parallel()
	unconvergedCount := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 6))
		if fit := runExactFit(t, len(trueSlopes), func() [][][]float64 { return drawDevices(random, 40) }); !fit.HasConverged {
			unconvergedCount++
		}
	}
	t.Logf("%d of 20 fits have not converged", unconvergedCount)
	require.Positive(t, unconvergedCount, "if all now converge, update fit-never-converges-with-dropout.md")
}

// The outlier agrees with the slope of the other records, so the estimate is finite.
func TestKnownBugOutlierIsNotSeparation(t *testing.T) {
	random := rand.New(rand.NewPCG(0, 14))
	devices := [][][]float64{{{3, 1}}}
	for range 200 {
		x := random.NormFloat64()
		devices = append(devices, [][]float64{{x / 10_000, drawEvent(random, 0.5*x)}})
	}
	require.True(t, fitAllDevices(t, 1, devices).IsSeparated, "if the estimate is now finite, update shortened-step-converges.md")
}

func TestKnownBugSeparatedFitRarelyStopsEarly(t *testing.T) {
	require.True(t, hasFiniteSeparatedInterval(t, 1354), "if separation is now always found, update separated-fit-converges.md")
}
