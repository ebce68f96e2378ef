package privacy

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"
)

// computeCumulative returns the probability that the discrete Gaussian is at most limit.
func computeCumulative(limit int64, sigma float64) float64 {
	// The continuous distribution differs by about 1/(100*sigma^2).
	if sigma > 1000 {
		return distuv.Normal{Sigma: sigma}.CDF(float64(limit) + 0.5)
	}
	var below, total float64
	for x := -int64(20 * sigma); x <= int64(20*sigma); x++ {
		if total += math.Exp(-float64(x*x) / (2 * sigma * sigma)); x <= limit {
			below = total
		}
	}
	return below / total
}

// computePValue is Pearson's test, with bins of sigma/8, at least one integer, up to 4*sigma.
func computePValue(samples []int64, sigma float64) float64 {
	var limits []int64
	for i := -32; i < 32; i++ {
		limits = append(limits, int64(math.Floor(float64(i)*sigma/8)))
	}
	limits = slices.Compact(limits)
	observed, expected := make([]float64, len(limits)+1), make([]float64, len(limits)+1)
	for _, x := range samples {
		bin, _ := slices.BinarySearch(limits, x)
		observed[bin]++
	}
	expected[len(limits)] = float64(len(samples))
	for bin, limit := range limits {
		count := computeCumulative(limit, sigma) * float64(len(samples))
		expected[bin] += count
		expected[bin+1] -= count
	}
	return distuv.ChiSquared{K: float64(len(limits))}.Survival(stat.ChiSquare(observed, expected))
}

func TestSamplerFitsTheDiscreteGaussian(t *testing.T) {
	const sampleCount, significance = 1 << 20, 1e-4
	// The charges give a sigma of 1, 2, 24, that of the default terms, and the largest one.
	for i, charge := range []uint64{1 << 60, 1 << 58, 1e15, 7_618_000, 1} {
		sigma := float64(ComputeSigma(charge))
		t.Run(fmt.Sprint(sigma), func(t *testing.T) {
			samples := SampleNoise(Seed{byte(i)}, charge, sampleCount)
			t.Log("p-value", computePValue(samples, sigma))
			require.Greater(t, computePValue(samples, sigma), significance)
			require.Less(t, computePValue(samples, 1.01*sigma), significance, "the test must detect an error of 1% in sigma")

			values := make([]float64, sampleCount)
			for i, x := range samples {
				values[i] = float64(x)
			}
			require.InDelta(t, 0, stat.Correlation(values[1:], values[:sampleCount-1], nil), 4/math.Sqrt(sampleCount))
			if sigma < 1000 {
				return
			}
			// Gaps in the low bits would reveal those of the sum, and wide bins do not show them.
			observed := make([]float64, 256)
			for _, x := range samples {
				observed[byte(x)]++
			}
			statistic := stat.ChiSquare(observed, slices.Repeat([]float64{sampleCount / 256}, 256))
			require.Greater(t, distuv.ChiSquared{K: 255}.Survival(statistic), significance)
		})
	}
}

func TestSeedFileReproducesTheNoise(t *testing.T) {
	first, second := SeedRecord{1, 2, NewSeed()}, SeedRecord{1, 2, NewSeed()}
	records, err := ReadSeedRecords(strings.NewReader(first.FormatLine() + second.FormatLine()))
	require.NoError(t, err)
	require.Equal(t, []SeedRecord{first, second}, records)
	require.Equal(t, SampleNoise(first.Seed, 1e7, 10), SampleNoise(records[0].Seed, 1e7, 10))
	require.NotEqual(t, SampleNoise(first.Seed, 1e7, 10), SampleNoise(second.Seed, 1e7, 10))

	_, err = ReadSeedRecords(strings.NewReader(first.FormatLine() + "1 2 abcd\n"))
	require.ErrorContains(t, err, "line 2")
}

func BenchmarkSampleNoise(b *testing.B) {
	SampleNoise(Seed{}, 7_618_000, b.N)
}
