package tensor

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// The privacy guarantee needs this bound for any bytes, and noise on every value that they can change.
func TestNormCheckBoundsTheChangeOfAPrivateSum(t *testing.T) {
	config := &fedfencev1.RoundConfig{ClipNorm: 1, MaxWeight: 9, MaxScaleExponent: 9, StatisticCount: 9, ReportsClipping: true}
	words, random := []uint16{1, 2, 0x100, 0x7fff, 0x8000, 0x8001, 0x8888, 0xffff}, rand.New(rand.NewPCG(1, 2))
	for _, format := range []UpdateFormat{
		NewQueryFormat(37, 1), NewUpdateFormat(config, 64, 1), NewUpdateFormat(config, 300, 1), NewUpdateFormat(config, MinLargeParameterCount+40, 1),
	} {
		require.Len(t, format.NewSum(), format.ParameterCount)
		outcomes := make(map[bool]int)
		for i := range 1000 {
			payload := make([]byte, format.GetCompactPayloadSize())
			if size := format.computeCompactSize(4); i%2 == 0 && format.IsValidPayloadSize(size) {
				payload = payload[:size]
			}
			// The last block has the indicator, and padding that must not count.
			block := payload[max(len(payload)-CompactBlockSize, 0):]
			start := random.IntN(len(block)/2 - 1)
			for _, index := range []int{0, start, start + 1} {
				binary.LittleEndian.PutUint16(block[2*index:], words[random.IntN(len(words))])
			}
			sum, squaredNorm := format.NewSum(), 0.0
			format.AddUpdate(sum, payload, 0, int64(format.MaxWeight))
			for _, value := range sum {
				squaredNorm += float64(value * value)
			}
			isBounded := squaredNorm <= MaxQuantized*MaxQuantized
			require.Equal(t, isBounded, format.CheckNorm(payload, 0), "last block %x", block)
			outcomes[isBounded]++
		}
		require.Len(t, outcomes, 2)
	}
}
