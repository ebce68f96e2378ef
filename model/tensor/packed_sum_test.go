package tensor

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestPackedSumRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int64(), 1, 100).Draw(t, "values")
		right, left := rapid.IntRange(0, 64).Draw(t, "right"), rapid.IntRange(0, 64).Draw(t, "left")
		sum := Sum(slices.Repeat(values, rapid.IntRange(1, 300).Draw(t, "repeatCount")))
		for i := range sum {
			sum[i] = sum[i] >> right << left
		}
		packed := sum.PackValues()
		require.NoError(t, sum.AddPacked(packed, -1))
		require.Equal(t, make(Sum, len(sum)), sum)
		require.ErrorContains(t, sum.AddPacked(packed[:len(packed)-1], 1), "invalid block")
		require.ErrorContains(t, sum.AddPacked(append(packed, 0), 1), "trailing")
	})
}

// newLargestUpdate returns a private update of the largest model, at the clip norm.
func newLargestUpdate() Sum {
	sum := make(Sum, maxValueCount-64)
	for i := range sum {
		sum[i] = int64(8 * rand.NormFloat64())
	}
	return sum
}

func BenchmarkLargestRetry(b *testing.B) {
	sum := newLargestUpdate()
	packed := sum.PackValues()
	file, err := BuildModel([]Tensor{{"w", []uint64{uint64(len(sum))}}}, make([]float32, len(sum)), nil)
	require.NoError(b, err)
	model, err := ParseModel(file)
	require.NoError(b, err)
	for name, run := range map[string]func(){
		"parse":  func() { _, _ = ParseModel(file) },
		"pack":   func() { sum.PackValues() },
		"unpack": func() { _ = sum.AddPacked(packed, 0) },
		"apply":  func() { _, _ = model.ComputeNextVersion(sum, 20, &fedfencev1.RoundConfig{ClipNorm: 1}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(len(packed)), "packed-bytes")
		})
	}
}
