package tensor

import (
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
	format := largeFormat
	format.StatisticCount = 100
	payload := make([]byte, format.GetCompactPayloadSize())
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	expected, squaredNorm := format.NewSum(), uint64(0)
	for i := range format.ParameterCount {
		block := payload[i/128*130:]
		expected[i] = int64(int16(readQuantized(block, 0) * int64(int8(block[2+i%128]))))
		squaredNorm += uint64(expected[i] * expected[i])
	}
	expected[format.ParameterCount:].AddUpdate(payload[len(payload)-quantizedSize*digitCount*100:], 1)
	for _, blockCount := range []int{1, 3, 252, 1000} {
		parts, sum := slices.Collect(slices.Chunk(payload, blockCount*CompactBlockSize)), format.NewSum()
		format.AddParts(sum, parts, 0, 1)
		require.Equal(t, expected, sum)
		require.Equal(t, squaredNorm, format.computeSquaredNorm(parts))
	}
	portable, vector := make([]byte, 512), make([]byte, 512)
	expandBlocksPortable(portable, payload[:260])
	expandBlocks(vector, payload[:260])
	require.Equal(t, portable, vector)
}

func TestCompactPayloadOfAClippedUpdateKeepsTheBoundWithoutBias(t *testing.T) {
	random, delta := rand.New(rand.NewPCG(1, 2)), make([]float32, largeFormat.ParameterCount)
	for i := range delta {
		delta[i] = float32(random.NormFloat64() * math.Exp(2*random.NormFloat64()))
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
	errorSum, firstError := largeFormat.NewSum(), 0.0
	for i := range sampleCount {
		compact := largeFormat.CompactPayload(plain, 0)
		require.Len(t, compact, 513*130)
		require.True(t, largeFormat.CheckNorm(compact, 0))
		largeFormat.AddUpdate(errorSum, compact, 0, 1)
		if largeFormat.AddUpdate(errorSum, plain, 0, -1); i == 0 {
			firstError = computeRelativeNorm(errorSum)
		}
	}
	require.Less(t, firstError, 0.05)
	require.Less(t, computeRelativeNorm(errorSum)/sampleCount, firstError/5)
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
