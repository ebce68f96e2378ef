package privacy

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawEstimate(random *rand.ChaCha8, count, maxContributions uint64) (estimate, margin uint32) {
	var seed Seed
	_, _ = random.Read(seed[:])
	return EstimateCount(seed, count, maxContributions, 20, 2000)
}

// The observer knows all other contributors, and averages every count that includes the patient.
func TestAllEstimatesTogetherHideOnePatient(t *testing.T) {
	const trialCount = 10_000
	random := rand.NewChaCha8([32]byte{})
	for _, maxContributions := range []uint64{1, DefaultMaxContributions} {
		for _, otherCount := range []uint64{500, 504, 505} {
			correctCount := 0.0
			for trial := range uint64(trialCount) {
				var sum uint64
				for range maxContributions {
					estimate, _ := drawEstimate(random, otherCount+trial%2, maxContributions)
					sum += uint64(estimate)
				}
				if isPresent := trial%2 == 1; isPresent == (2*sum > maxContributions*(2*otherCount+1)) {
					correctCount++
				}
			}
			t.Logf("max_contributions %d, %d others: %.1f%% right", maxContributions, otherCount, 100*correctCount/trialCount)
			require.Less(t, correctCount/trialCount, 0.565, "55% and three standard errors")
		}
	}
}

func TestEstimateIsWithinItsMarginAndUnbiasedBetweenItsBounds(t *testing.T) {
	const trialCount = 20_000
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []uint64{20, 203, 1005, 2000} {
		var sum, coveredCount float64
		for range trialCount {
			estimate, margin := drawEstimate(random, count, DefaultMaxContributions)
			require.True(t, margin == 50 && estimate >= margin && estimate <= 2000, "%d ± %d", estimate, margin)
			if sum += float64(estimate); math.Abs(float64(estimate)-float64(count)) <= float64(margin) {
				coveredCount++
			}
		}
		require.Greater(t, coveredCount/trialCount, 0.95)
		if count > 20 && count < 2000 {
			require.InDelta(t, count, sum/trialCount, 0.6)
		}
	}
}
