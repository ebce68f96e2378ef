package tensor

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestQuantizeRoundsToNearestStep(t *testing.T) {
	payload, err := QuantizeDelta([]float32{0.4, -0.6, 100.2, 0}, MaxQuantized)
	require.NoError(t, err)
	require.Equal(t, encodePayload(0, -1, 100, 0), payload)
}

func TestQuantizePassesNormBoundAndKeepsDirection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.OneOf(rapid.Float32Range(-1, 1), rapid.Float32Range(-math.MaxFloat32, math.MaxFloat32))
		delta := rapid.SliceOfN(value, 1, 200).Draw(t, "delta")
		clipNorm := rapid.Float64Range(math.SmallestNonzeroFloat64, math.MaxFloat64).Draw(t, "clipNorm")
		payload, err := QuantizeDelta(delta, clipNorm)
		require.NoError(t, err)
		require.True(t, CheckNorm(payload))
		var norm float64
		for _, value := range delta {
			norm = math.Hypot(norm, float64(value))
		}
		for i, value := range delta {
			expected := float64(value) / max(norm, clipNorm) * MaxQuantized
			require.InDelta(t, expected, int16(binary.LittleEndian.Uint16(payload[2*i:])), 0.5+math.Abs(expected)/1000)
		}
	})
}

func TestQuantizePassesNormBoundWhenEveryValueRoundsUp(t *testing.T) {
	// At the clip norm each value is 32.767 steps.
	payload, err := QuantizeDelta(slices.Repeat([]float32{1}, 1_000_000), 1)
	require.NoError(t, err)
	require.True(t, CheckNorm(payload))
	require.Equal(t, encodePayload(32), payload[:2])
}

func TestQuantizeRejectsInvalidInput(t *testing.T) {
	for _, value := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		_, err := QuantizeDelta([]float32{1, float32(value)}, 1)
		require.ErrorContains(t, err, "NaN or an infinity")
	}
	for _, clipNorm := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		_, err := QuantizeDelta([]float32{1}, clipNorm)
		require.ErrorContains(t, err, "clip norm")
	}
}

func TestCheckNormAtBound(t *testing.T) {
	padding := make([]byte, 62)
	require.True(t, CheckNorm(append(encodePayload(-32767), padding...)))
	require.False(t, CheckNorm(append(encodePayload(32767, 1), padding...)))
	require.False(t, CheckNorm(append(encodePayload(-32768), padding...)))
	require.False(t, CheckNorm([]byte{0, 0, 0}))
	// The squares of any four of these values add up to 0 modulo 2^32.
	extreme := encodePayload(slices.Repeat([]int16{math.MinInt16}, 64)...)
	require.Equal(t, uint64(64<<30), sumSquares(extreme))
}
