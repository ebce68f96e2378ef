package matrix

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawValues(random *rand.Rand, count int) []float32 {
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	return values
}

func drawMatrix(random *rand.Rand, rowCount, columnCount int) Matrix {
	if random.IntN(2) == 0 {
		return New(drawValues(random, rowCount*columnCount), rowCount).Transpose()
	}
	return New(drawValues(random, rowCount*columnCount), columnCount)
}

func (m Matrix) getElement(row, column int) float64 {
	return float64(m.values[row*m.rowStride+column*m.columnStride])
}

func TestEveryKernelAddsTheProduct(t *testing.T) {
	defer func(original tileKernel) { activeKernel = original }(activeKernel)
	random := rand.New(rand.NewPCG(1, 2))
	multiplier := Multiplier{slices.Repeat([]float32{float32(math.NaN())}, BufferSize)}
	drawSize := func(limits ...int) int { return 1 + random.IntN(limits[random.IntN(len(limits))]) }
	for range 300 {
		rowCount, columnCount, depth := drawSize(2, 20, 70), drawSize(2, 20, 70), drawSize(2, 20, 2*maxDepth+9)
		left, right, initial := drawMatrix(random, rowCount, depth), drawMatrix(random, depth, columnCount), drawValues(random, rowCount*columnCount+1)
		expected := slices.Clone(initial)
		for i := range rowCount * columnCount {
			total := float64(initial[i])
			for k := range depth {
				total += left.getElement(i/columnCount, k) * right.getElement(k, i%columnCount)
			}
			expected[i] = float32(total)
		}
		var results [][]float32
		for _, activeKernel = range listKernels() {
			actual := slices.Clone(initial)
			multiplier.AddProduct(New(actual[:rowCount*columnCount], columnCount), left, right)
			require.InDeltaSlice(t, expected, actual, 1e-4, "%d x %d x %d", rowCount, depth, columnCount)
			results = append(results, actual)
		}
		if len(results) == 3 {
			require.Equal(t, results[1], results[2], "AVX2 and AVX-512 differ")
		}
	}
}

func TestVectorFunctionsEqualTheirFormulas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 7, 8, 9, 31, 2000, maxCallSize + 13} {
		first, second := drawValues(random, size+1), drawValues(random, size+1)
		checkValues := func(apply func(target []float32), compute func(initial, a, b float32) float32) {
			actual := drawValues(random, size+1)
			expected := slices.Clone(actual)
			for i := range size {
				expected[i] = compute(actual[i], first[i], second[i])
			}
			apply(actual[:size])
			require.True(t, slices.Equal(expected, actual), "size %d", size)
		}
		checkValues(func(target []float32) { AddScaled(target, 3, first) }, func(initial, a, _ float32) float32 { return initial + float32(3*a) })
		checkValues(func(target []float32) { AddProducts(target, first, second) }, func(initial, a, b float32) float32 { return initial + float32(a*b) })
		checkValues(func(target []float32) { SetAffine(target, first, 2, 3, 5) }, func(_, a, _ float32) float32 { return float32((a+2)*3) + 5 })
		checkValues(func(target []float32) { Fill(target, 4) }, func(_, _, _ float32) float32 { return 4 })
		checkValues(func(target []float32) { Rectify(target, make([]float32, size), first, 0.5) }, func(_, a, _ float32) float32 { return max(a, a/2) })
		checkValues(func(target []float32) { Rectify(make([]float32, size), target, first, 0.5) }, func(_, a, _ float32) float32 { return max(a, a/2) / a })
		var sum, dot float64
		for i, value := range first[:size] {
			sum, dot = sum+float64(value), dot+float64(value)*float64(second[i])
		}
		require.InDeltaSlice(t, []float64{sum, dot}, []float32{Sum(first[:size]), Dot(first[:size], second)}, 1e-5*math.Sqrt(float64(size)))
	}
}
