package tensor

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/nlpodyssey/safetensors"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func computeMeanStep(payload []byte) float64 {
	total := make(Sum, 1)
	for value := range slices.Chunk(payload, quantizedSize) {
		total.AddUpdate(value, 1)
	}
	return float64(total[0]) / float64(len(payload)/quantizedSize)
}

// encodeWeights returns the payload for a model that has only weights, at the scale exponent 0.
func encodeWeights(t *testing.T, delta []float32, clipNorm float64) ([]byte, error) {
	model := parseValidModel(t, buildFile("", newStoredTensor("w", safetensors.F32, make([]float32, len(delta))...)))
	payload, _, err := model.EncodeUpdate(delta, clipNorm, 0, false)
	return payload, err
}

func checkNorm(payload []byte, scaleExponent uint8) bool {
	return UpdateFormat{ParameterCount: len(payload) / quantizedSize}.CheckNorm(payload, scaleExponent)
}

func TestQuantizeHasNoBias(t *testing.T) {
	for _, value := range []float32{0.33, -0.6, 10.2, 0, -7} {
		payload, err := encodeWeights(t, slices.Repeat([]float32{value}, 1_000_000), MaxQuantized)
		require.NoError(t, err)
		// The standard error is at most 0.0005.
		require.InDelta(t, value, computeMeanStep(payload), 0.004)
	}
}

func TestQuantizePassesNormBoundAndKeepsDirection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.OneOf(rapid.Float32Range(-1, 1), rapid.Float32Range(-math.MaxFloat32, math.MaxFloat32))
		delta := rapid.SliceOfN(value, 1, 200).Draw(t, "delta")
		clipNorm := rapid.Float64Range(math.SmallestNonzeroFloat64, math.MaxFloat64).Draw(t, "clipNorm")
		maxExponent := rapid.Uint8Range(0, 30).Draw(t, "maxExponent")
		payload, exponent, err := Rounder{}.quantizeValues(delta, clipNorm, maxExponent)
		require.NoError(t, err)
		require.LessOrEqual(t, exponent, maxExponent)
		require.True(t, checkNorm(payload, exponent))
		var norm float64
		for _, value := range delta {
			norm = math.Hypot(norm, float64(value))
		}
		for i, value := range delta {
			expected := math.Ldexp(float64(value)/max(norm, clipNorm)*MaxQuantized, int(exponent))
			require.InDelta(t, expected, int16(binary.LittleEndian.Uint16(payload[2*i:])), 1+math.Abs(expected)/1000)
		}
	})
}

func TestQuantizePassesNormBoundDespiteRoundingVariance(t *testing.T) {
	// At the clip norm each value is 32.767 steps.
	payload, err := encodeWeights(t, slices.Repeat([]float32{1}, 1_000_000), 1)
	require.NoError(t, err)
	require.True(t, checkNorm(payload, 0))
	require.InEpsilon(t, 32.767, computeMeanStep(payload), 0.001)
}

func TestQuantizeRejectsInvalidInput(t *testing.T) {
	for _, value := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		_, err := encodeWeights(t, []float32{1, float32(value)}, 1)
		require.ErrorContains(t, err, "NaN or an infinity")
	}
	for _, clipNorm := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		_, err := encodeWeights(t, []float32{1}, clipNorm)
		require.ErrorContains(t, err, "clip norm")
	}
}

func TestCheckNormAtBound(t *testing.T) {
	padding := make([]byte, 62)
	require.True(t, checkNorm(append(encodePayload(-32767), padding...), 0))
	require.False(t, checkNorm(append(encodePayload(32767, 1), padding...), 0))
	require.False(t, checkNorm(append(encodePayload(-32768), padding...), 0))
	require.True(t, checkNorm(encodePayload(32767, 32767, 32767, 32767), 1))
	require.False(t, checkNorm(encodePayload(32767, 32767, 32767, 32767, 1), 1))
	// The squares of any four of these values add up to 0 modulo 2^32.
	extreme := encodePayload(slices.Repeat([]int16{math.MinInt16}, 64)...)
	require.Equal(t, uint64(64<<30), sumSquares(extreme))
}
