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
	format := largeFormat
	format.StatisticCount, format.Charge = 100, charge
	payload := make([]byte, format.GetCompactPayloadSize())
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
	}
	sum := format.NewSum()
	format.AddBatch(sum, batch)
	require.Equal(t, expected, sum)
	portable, vector := make([]byte, 1024), make([]byte, 1024)
	expandBlocksPortable(portable, payload[:260], format.getFactorBits())
	expandBlocks(vector, payload[:260], format.getFactorBits())
	require.Equal(t, portable, vector)
}

func TestCompactPayloadOfAClippedUpdateKeepsTheBoundWithoutBias(t *testing.T) {
	format := largeFormat
	requireUnbiasedRounding(t, format, 0.02)
	format.Charge = 1
	requireUnbiasedRounding(t, format, 0.5)
}

func requireUnbiasedRounding(t *testing.T, format UpdateFormat, maxRelativeError float64) {
	random, delta := rand.New(rand.NewPCG(1, 2)), make([]float32, largeFormat.ParameterCount)
	for i := range delta {
		delta[i] = float32(random.NormFloat64() * math.Exp(random.NormFloat64()/2))
	}
	plain, _, err := quantizeValues(delta, 1, 0)
	require.NoError(t, err)
	computeRelativeNorm := func(sum Sum) (norm float64) {
		for _, value := range sum {
			norm = math.Hypot(norm, float64(value))
		}
		return norm / MaxQuantized
	}
	const sampleCount = 64
	errorSum, firstError := format.NewSum(), 0.0
	for i := range sampleCount {
		compact := format.CompactPayload(plain, 0)
		require.True(t, format.CheckNorm(compact, 0))
		format.AddUpdate(errorSum, compact, 0, 1)
		if format.AddUpdate(errorSum, plain, 0, -1); i == 0 {
			firstError = computeRelativeNorm(errorSum)
		}
	}
	require.Less(t, firstError, maxRelativeError)
	require.Less(t, computeRelativeNorm(errorSum)/sampleCount, firstError/4)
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

func TestDownloadRoundsOnlyLargeWeightsThatFitHalfPrecision(t *testing.T) {
	const count, third, roundedThird = MinLargeParameterCount / 4, 1.0 / 3, 0.333251953125
	var tensors []Tensor
	var parameters, expected []float32
	for _, test := range []struct {
		name            string
		count           int
		value, expected float32
	}{
		{"weight", count, third, roundedThird}, {"huge", count, 1e5, 1e5}, {"tiny", count, 1e-7, 1e-7},
		{"mean", count, third, third}, {"bias", 10, third, third},
	} {
		tensors = append(tensors, Tensor{test.name, []uint64{uint64(test.count)}})
		parameters = append(parameters, slices.Repeat([]float32{test.value}, test.count)...)
		expected = append(expected, slices.Repeat([]float32{test.expected}, test.count)...)
	}
	metadata := map[string]string{KindsMetadataKey: `{"mean":"statistic"}`}
	buildFile := func(tensors []Tensor, parameters []float32) []byte {
		file, err := BuildModel(tensors, parameters, metadata)
		require.NoError(t, err)
		return file
	}
	file := buildFile(tensors, parameters)
	require.InDelta(t, len(file)-2*count, len(EncodeDownload(file)), 8)
	require.Equal(t, buildFile(tensors, expected), DecodeDownload(EncodeDownload(file)))

	metadata = nil
	file = buildFile(tensors[:1], parameters[:count])
	require.Equal(t, file, EncodeDownload(file))
	metadata = map[string]string{TransferMetadataKey: "exact"}
	file = buildFile(tensors, parameters)
	require.Equal(t, file, EncodeDownload(file))
	metadata[TransferMetadataKey] = "f32"
	_, err := PrepareStudy(buildFile(tensors, parameters), nil)
	require.ErrorContains(t, err, `fedfence.transfer is "f32", expected "exact"`)
}

func BenchmarkAddBatch(b *testing.B) {
	format := UpdateFormat{ParameterCount: 1_000_000, Charge: 1}
	// Together the sums exceed the L3 cache, as an aggregator's traffic does between two updates.
	sums, updates := make([]Sum, 8), make([]WeightedUpdate, 8)
	for i := range sums {
		sums[i], updates[i].Parts = format.NewSum(), [][]byte{slices.Repeat([]byte{1}, format.GetCompactPayloadSize())}
	}
	for _, batchLength := range []int{1, 8} {
		b.Run(fmt.Sprint("length=", batchLength), func(b *testing.B) {
			for i := range b.N / batchLength {
				format.AddBatch(sums[i%len(sums)], updates[:batchLength])
			}
		})
	}
}
