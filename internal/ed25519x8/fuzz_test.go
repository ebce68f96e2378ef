package ed25519x8

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

// recipe describes one lane. Random bytes almost never satisfy the group equation, so
// the fuzzer chooses the secrets, and the signature is computed from them.
//
//	0-31, 32-63: the secrets of A and of R
//	64, 65: their indexes in listEncodings
//	66: how often the group order is added to S
//	67-162: a mask that is XORed into A, R and S afterwards
type recipe [163]byte

func (r *recipe) buildInput(t *testing.T, message []byte) Input {
	var secrets [2]scalar.Scalar
	var encodings [2][32]byte
	for i := range secrets {
		_, err := secrets[i].SetBytesModOrder(r[32*i : 32*i+32])
		require.NoError(t, err)
		index := int(r[64+i]) % (encodingsPerPoint * len(curve.EIGHT_TORSION))
		encodings[i] = listPointEncodings(&secrets[i], curve.EIGHT_TORSION[index/encodingsPerPoint])[index%encodingsPerPoint]
	}
	digest := sha512.Sum512(slices.Concat(encodings[1][:], encodings[0][:], message))
	k, err := scalar.NewFromBytesModOrderWide(digest[:])
	require.NoError(t, err)
	var s [32]byte
	require.NoError(t, k.Mul(k, &secrets[0]).Add(k, &secrets[1]).ToBytes(s[:]))
	for range r[66] % 8 {
		s = addToEncoding(s, groupOrder)
	}
	data := slices.Concat(encodings[0][:], encodings[1][:], s[:])
	for i, mask := range r[67:] {
		data[i] ^= mask
	}
	return Input{Key: [32]byte(data), Signature: [64]byte(data[32:]), Message: message}
}

// hasZeroX reports whether R is the canonical encoding of y = 1 or y = -1, which VerifyBatch leaves undecided.
func hasZeroX(input Input) bool {
	commitment := [32]byte(input.Signature[:])
	minusOne := [32]byte(slices.Concat([]byte{0xec}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	return commitment == [32]byte{1} || commitment == minusOne
}

func FuzzVerifyAgreesWithTheLibrary(f *testing.F) {
	requireSupport(f)
	source := rand.NewChaCha8([32]byte{2})
	for seed := range 64 {
		var recipes []byte
		for range 1 + seed%LaneCount {
			var r recipe
			for i := range 2 {
				if source.Uint64()%4 != 0 {
					_, _ = source.Read(r[32*i : 32*i+32])
				}
				r[64+i] = byte(source.Uint64() % 8 * encodingsPerPoint)
			}
			// Half of the lanes get another encoding, an unreduced S or one wrong bit.
			if choice := source.Uint64() % 8; choice < 3 {
				r[64+choice] += byte(1 + source.Uint64()%2)
			} else if choice == 3 {
				r[67+source.Uint64()%96] = 1 << (source.Uint64() % 8)
			}
			recipes = append(recipes, r[:]...)
		}
		f.Add(recipes, recipes[:seed])
	}
	f.Fuzz(func(t *testing.T, recipes, message []byte) {
		var inputs []Input
		var expected [LaneCount]bool
		for data := range slices.Chunk(recipes[:min(len(recipes), LaneCount*len(recipe{}))], len(recipe{})) {
			var r recipe
			copy(r[:], data)
			input := r.buildInput(t, message)
			expected[len(inputs)] = isValid(input) && !hasZeroX(input)
			inputs = append(inputs, input)
		}
		require.Equal(t, expected, VerifyBatch(inputs), "inputs %x", inputs)
	})
}
