package ed25519x8

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func convertToInteger(value limbs) *big.Int {
	integer := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		integer.Lsh(integer, limbBits).Add(integer, new(big.Int).SetUint64(limb))
	}
	return integer
}

func TestFieldOperationsMatchBigIntegers(t *testing.T) {
	requireSupport(t)
	prime := convertToInteger(limbs{limbMask - 18, limbMask, limbMask, limbMask, limbMask})
	random := rand.New(rand.NewPCG(1, 2))
	drawLimbs := func() (value limbs) {
		for i := range value {
			value[i] = []uint64{0, 1, 19, limbMask - 18, limbMask, limbMask, limbMask + 1, 1<<52 - 1, random.Uint64N(1 << 52)}[random.IntN(9)]
		}
		return value
	}
	for _, operation := range []struct {
		run       func(out, a, b *element)
		reference func(out, a, b *big.Int) *big.Int
	}{{multiplyElements, (*big.Int).Mul}, {addElements, (*big.Int).Add}, {subtractElements, (*big.Int).Sub}} {
		for range 5000 {
			var a, b element
			var expected [LaneCount]*big.Int
			for lane := range LaneCount {
				x, y := drawLimbs(), drawLimbs()
				a.setLane(lane, x)
				b.setLane(lane, y)
				expected[lane] = operation.reference(new(big.Int), convertToInteger(x), convertToInteger(y))
			}
			operation.run(&a, &a, &b)
			for lane := range LaneCount {
				require.Zero(t, expected[lane].Mod(expected[lane], prime).Cmp(convertToInteger(a.getLane(lane))))
			}
			for _, row := range a {
				require.Less(t, slices.Max(row[:]), uint64(1<<51+1<<18))
			}
		}
	}
}
