package tensor

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func encodePayload(values ...int16) []byte {
	var payload []byte
	for _, value := range values {
		payload = binary.LittleEndian.AppendUint16(payload, uint16(value))
	}
	return payload
}

// drawPayload draws a payload at any alignment, rich in extreme values.
func drawPayload(t *rapid.T, valueCount int) []byte {
	value := rapid.OneOf(rapid.Int16(), rapid.SampledFrom([]int16{math.MinInt16, math.MaxInt16}))
	payload := encodePayload(rapid.SliceOfN(value, valueCount, valueCount).Draw(t, "values")...)
	offset := rapid.IntRange(0, 7).Draw(t, "offset")
	return append(make([]byte, offset), payload...)[offset:]
}

func generatePayload(valueCount int) []byte {
	payload := make([]byte, quantizedSize*valueCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

func TestSubtractionEqualsSummingAfresh(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valueCount := rapid.IntRange(1, 70).Draw(t, "valueCount")
		actual, expected := make(Sum, valueCount), make(Sum, valueCount)
		var exclusions []func()
		for range rapid.IntRange(1, 12).Draw(t, "updateCount") {
			payload, weight := drawPayload(t, valueCount), rapid.Int64Range(1, math.MaxUint16).Draw(t, "weight")
			actual.AddUpdate(payload, weight)
			if rapid.Bool().Draw(t, "excluded") {
				exclusions = append(exclusions, func() { actual.AddUpdate(payload, -weight) })
			} else {
				addScaledPortable(expected, payload, weight)
			}
		}
		for _, exclude := range rapid.Permutation(exclusions).Draw(t, "order") {
			exclude()
		}
		require.Equal(t, expected, actual)
	})
}

func TestKernelsEqualPortableCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valueCount := rapid.IntRange(0, 100).Draw(t, "valueCount")
		payload := drawPayload(t, valueCount)
		weight := rapid.OneOf(rapid.Int64(), rapid.Int64Range(math.MinInt32-1, math.MaxInt32+1)).Draw(t, "weight")
		// One guard value follows the sum.
		expected := rapid.SliceOfN(rapid.Int64(), valueCount+1, valueCount+1).Draw(t, "sum")
		actual := slices.Clone(expected)
		addScaledPortable(expected[:valueCount], payload, weight)
		addScaled(actual[:valueCount], payload, weight)
		require.Equal(t, expected, actual)
		require.Equal(t, sumSquaresPortable(payload), sumSquares(payload))
	})
}

func TestKernelsEqualPortableCodeOnLargePayload(t *testing.T) {
	const valueCount = 200_003
	payload := generatePayload(valueCount)
	expected, actual := make(Sum, valueCount), make(Sum, valueCount)
	addScaledPortable(expected, payload, -65535)
	actual.AddUpdate(payload, -65535)
	require.True(t, slices.Equal(expected, actual))
	require.Equal(t, sumSquaresPortable(payload), sumSquares(payload))
}

func TestAddRejectsIncorrectLength(t *testing.T) {
	require.PanicsWithValue(t, "tensor: payload has 2 bytes, expected 4", func() { make(Sum, 2).AddUpdate(encodePayload(1), 1) })
}

func TestMergeAddsEncodedSum(t *testing.T) {
	sum := Sum{1, -2}
	encoded := Sum{-1 << 40, 258}.AppendEncoding(nil)
	require.Equal(t, []byte{2, 1, 0, 0, 0, 0, 0, 0}, encoded[8:])
	require.ErrorContains(t, sum.MergeEncoding(encoded[:8]), "has 8 bytes, expected 16")
	require.NoError(t, sum.MergeEncoding(encoded))
	require.Equal(t, Sum{1 - 1<<40, 256}, sum)
}

func BenchmarkKernels(b *testing.B) {
	for _, valueCount := range []int{10_000, 100_000, 1_000_000} {
		payload, sum := generatePayload(valueCount + 1)[1:1+quantizedSize*valueCount], make(Sum, valueCount)
		run := func(name string, kernel func()) {
			b.Run(fmt.Sprintf("%s/%d", name, valueCount), func(b *testing.B) {
				b.SetBytes(int64(len(payload)))
				for b.Loop() {
					kernel()
				}
			})
		}
		run("Add", func() { sum.AddUpdate(payload, 3) })
		run("AddPortable", func() { addScaledPortable(sum, payload, 3) })
		run("CheckNorm", func() { checkNorm(payload, 0) })
		run("CheckNormPortable", func() { sumSquaresPortable(payload) })
	}
}
