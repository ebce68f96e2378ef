package privacy

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The values were computed with mpmath at 40 digits, by bisection on epsilon. bound inverts the
// paper's delta(rho, epsilon). gaussian inverts the exact delta of the continuous Gaussian
// mechanism, which satisfies the same rho, so no valid conversion is below it.
func TestEpsilonMatchesIndependentValues(t *testing.T) {
	for _, c := range []struct {
		rhoUnits        uint64
		bound, gaussian float64
	}{
		{1, 0.000126596170548, 0.000110216},
		{1_000_000, 0.205575746266, 0.191216},
		{10_000_000, 0.689914955788, 0.645067},
		{100_000_000, 2.34835173236, 2.20662},
		{250_000_000, 3.86355767628, 3.63809},
		{1_000_000_000, 8.39514264595, 7.93488},
		{50_000_000_000, 104.963726299, 101.189},
	} {
		require.InEpsilon(t, c.bound, ComputeEpsilon(c.rhoUnits), 1e-10)
		require.Greater(t, ComputeEpsilon(c.rhoUnits), c.gaussian)
	}
	require.InEpsilon(t, 8.39514264595, ComputeEpsilon(4*250_000_000), 1e-10)
	require.Zero(t, ComputeEpsilon(0))
}

func TestBudgetIsTheLargestWithinEpsilon(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epsilon, count := rapid.Float64Range(0.1, MaxEpsilon).Draw(t, "epsilon"), rapid.Uint64Range(1, 100_000).Draw(t, "count")
		budget, charge, err := ComputeBudget(epsilon, count)
		require.NoError(t, err)
		require.Equal(t, count*charge, budget)
		require.LessOrEqual(t, ComputeEpsilon(budget), epsilon)
		require.Greater(t, ComputeEpsilon(count*(charge+1)), epsilon)
	})
}

func TestComputeBudgetNamesTheInvalidArgument(t *testing.T) {
	for _, epsilon := range []float64{0, -1, 1e-9, MaxEpsilon + 1, math.NaN(), math.Inf(1)} {
		_, _, err := ComputeBudget(epsilon, 1)
		require.ErrorContains(t, err, "epsilon is")
	}
	for _, count := range []uint64{0, 1 << 40} {
		_, _, err := ComputeBudget(DefaultEpsilon, count)
		require.ErrorContains(t, err, "max_contributions is")
	}
}

func TestSigmaIsTheLeastThatCostsAtMostTheCharge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		charge := rapid.Uint64Min(1).Draw(t, "charge")
		isSufficient := func(sigma int64) bool {
			return sigma > 0 && big.NewRat(Sensitivity*Sensitivity*unitsPerRho, 2*sigma*sigma).Cmp(new(big.Rat).SetUint64(charge)) <= 0
		}
		sigma := int64(ComputeSigma(charge))
		require.True(t, isSufficient(sigma))
		require.False(t, isSufficient(sigma-1))
		require.Less(t, sigma, int64(1<<30))
	})
}
