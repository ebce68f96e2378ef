package tensor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// largeFormat has a padded last block.
var largeFormat = UpdateFormat{ParameterCount: MinLargeParameterCount + 5, ClipNorm: 1}

func decodePayload(format UpdateFormat, payload []byte) Sum {
	sum := format.NewSum()
	format.AddUpdate(sum, payload, 0, 1)
	return sum
}

func TestAnyCompactBytesDecodeAsSpecifiedInAnyParts(t *testing.T) {
	t.Run("8 bits", func(t *testing.T) {
		requireDecoding(t, 0, 128, func(factors []byte, index int) int8 { return int8(factors[index]) })
	})
	t.Run("4 bits", func(t *testing.T) {
		requireDecoding(t, 1, 256, func(factors []byte, index int) int8 { return int8(factors[index%128]>>(index/128*4)&15^8) - 8 })
	})
}

func requireDecoding(t *testing.T, charge uint64, blockLength int, readFactor func(factors []byte, index int) int8) {
	format, factorBits := largeFormat, 1024/blockLength
	format.StatisticCount, format.Charge = 100, charge
	payload := make([]byte, format.computeCompactSize(factorBits))
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	expected, squaredNorm := format.NewSum(), uint64(0)
	for i := range format.ParameterCount {
		block := payload[i/blockLength*130:]
		expected[i] = int64(int16(readQuantized(block, 0) * int64(readFactor(block[2:], i%blockLength))))
		squaredNorm += uint64(expected[i] * expected[i])
	}
	expected[format.ParameterCount:].AddUpdate(payload[len(payload)-quantizedSize*digitCount*100:], 1)
	batch := []WeightedUpdate{{Parts: [][]byte{payload}, Weight: -3}, {Parts: [][]byte{make([]byte, format.GetPayloadSize())}}}
	for _, blockCount := range []int{1, 3, 252, 1000} {
		parts := slices.Collect(slices.Chunk(payload, blockCount*CompactBlockSize))
		batch = append(batch, WeightedUpdate{Parts: parts, Weight: 1})
		require.Equal(t, squaredNorm, format.computeSquaredNorm(parts))
		withIndicator := format
		withIndicator.HasClippingIndicator = true
		require.EqualValues(t, expected[format.ParameterCount-1], withIndicator.ReadIndicator(parts))
	}
	sum := format.NewSum()
	format.AddBatch(sum, batch)
	require.Equal(t, expected, sum)
	// Updates of weight 1 take the int32 path.
	unweighted := slices.Repeat(batch[2:], MaxBatchLength/4+1)
	format.AddBatch(sum, unweighted)
	format.AddUpdate(sum, payload, 0, -int64(len(unweighted)))
	require.Equal(t, expected, sum)
	portable, vector := make([]byte, 1024), make([]byte, 1024)
	expandBlocksPortable(portable, payload[:260], factorBits)
	expandBlocks(vector, payload[:260], factorBits)
	require.Equal(t, portable, vector)
}

func TestBlockKernelsEqualPortableCode(t *testing.T) {
	random := make([]byte, 32*CompactBlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	// With a step of 256 and factors of -128, each value is -32768, and a pair of squares is 2^31.
	extreme := slices.Repeat(append([]byte{0, 1}, slices.Repeat([]byte{0x80}, factorByteCount)...), 32)
	for _, blocks := range [][]byte{nil, random[:CompactBlockSize], random, extreme} {
		require.Equal(t, sumBlockSquaresPortable(blocks), sumBlockSquares(blocks))
		expected, actual := slices.Repeat([]int32{-5}, windowLength+1), slices.Repeat([]int32{-5}, windowLength+1)
		addBlocksToTotalsPortable(expected, blocks)
		addBlocksToTotals(actual, blocks)
		require.Equal(t, expected, actual)
	}
}

func TestCompactPayloadKeepsTheNormBoundWithoutShrinking(t *testing.T) {
	for _, parameterCount := range []int{1025, MinLargeParameterCount + 5} {
		for _, norm := range []float64{0.01, 0.99, 3} {
			t.Run(fmt.Sprint(parameterCount, " values of norm ", norm), func(t *testing.T) {
				requireUnbiasedRounding(t, UpdateFormat{ParameterCount: parameterCount, Charge: 1}, norm)
			})
		}
	}
}

func requireUnbiasedRounding(t *testing.T, format UpdateFormat, norm float64) {
	random, delta := rand.New(rand.NewPCG(1, 2)), make([]float32, format.ParameterCount)
	for i := range delta {
		delta[i] = float32(random.NormFloat64() * math.Exp(random.NormFloat64()))
	}
	plain, _, err := Rounder{}.quantizeValues(delta, computeNorm(delta)/norm, 0)
	require.NoError(t, err)
	const sampleCount = 64
	sum := format.NewSum()
	for range sampleCount {
		compact := format.CompactPayload(plain, 0)
		require.Less(t, len(compact), len(plain)*6/10)
		require.True(t, format.CheckNorm(compact, 0))
		format.AddUpdate(sum, compact, 0, 1)
	}
	var squaredNorm, product, squaredError float64
	for i, total := range sum {
		mean, expected := float64(total)/sampleCount, float64(readQuantized(plain, i))
		squaredNorm, product, squaredError = squaredNorm+expected*expected, product+mean*expected, squaredError+(mean-expected)*(mean-expected)
	}
	t.Logf("gain %.5f", product/squaredNorm)
	require.InDelta(t, 1, product/squaredNorm, 0.002)
	require.Less(t, math.Sqrt(squaredError/squaredNorm), 0.005)
}

func TestCompactPayloadKeepsSmallValuesAndDigitsExact(t *testing.T) {
	format := largeFormat
	format.StatisticCount = 1
	plain := make([]byte, format.GetPayloadSize())
	copy(plain, []byte{127, 0, 0x81, 0xff})
	copy(plain[len(plain)-14:], []byte{3, 0, 0xff, 0x7f})
	require.Equal(t, decodePayload(format, plain), decodePayload(format, format.CompactPayload(plain, 0)))
	require.Equal(t, plain[:4], UpdateFormat{ParameterCount: 2}.CompactPayload(plain[:4], 0))
}

func BenchmarkAddBatch(b *testing.B) {
	format := UpdateFormat{ParameterCount: 1_000_000, Charge: 1}
	// Together the sums exceed the L3 cache, as an aggregator's traffic does between two updates.
	sums, updates := make([]Sum, MaxBatchLength), make([]WeightedUpdate, MaxBatchLength)
	for i := range sums {
		sums[i], updates[i] = format.NewSum(), WeightedUpdate{Parts: [][]byte{slices.Repeat([]byte{1}, format.GetCompactPayloadSize())}, Weight: 1}
	}
	for _, batchLength := range []int{1, 8, MaxBatchLength} {
		b.Run(fmt.Sprint("length=", batchLength), func(b *testing.B) {
			for i := range b.N / batchLength {
				format.AddBatch(sums[i%len(sums)], updates[:batchLength])
			}
		})
	}
}

func TestBatchOfUnitWeightsKeepsEachScaleExponent(t *testing.T) {
	format := UpdateFormat{ParameterCount: 1, MaxScaleExponent: 3}
	var batch []WeightedUpdate
	for exponent := range uint8(4) {
		batch = append(batch, WeightedUpdate{Parts: [][]byte{{1, 0}}, ScaleExponent: exponent, Weight: 1})
	}
	sum := format.NewSum()
	format.AddBatch(sum, batch)
	require.EqualValues(t, 8+4+2+1, sum[0])
}
