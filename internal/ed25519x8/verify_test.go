package ed25519x8

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

func requireSupport(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

func newSignedInputs(source *rand.ChaCha8) []Input {
	inputs := make([]Input, LaneCount)
	for i := range inputs {
		data := make([]byte, ed25519.SeedSize+source.Uint64()%300)
		_, _ = source.Read(data)
		key := ed25519.NewKeyFromSeed(data[:ed25519.SeedSize])
		inputs[i] = Input{Key: [32]byte(key[ed25519.SeedSize:]), Signature: [64]byte(ed25519.Sign(key, data)), Message: data}
	}
	return inputs
}

func isValid(input Input) bool {
	return ed25519.Verify(input.Key[:], input.Message, input.Signature[:])
}

func TestVerifyRejectsExactlyTheCorruptedLanes(t *testing.T) {
	requireSupport(t)
	source := rand.NewChaCha8([32]byte{1})
	for bit := range 8 * 128 {
		inputs := newSignedInputs(source)[:1+bit%LaneCount]
		lane := int(source.Uint64() % uint64(len(inputs)))
		field := [][]byte{inputs[lane].Key[:], inputs[lane].Signature[:32], inputs[lane].Signature[32:], inputs[lane].Message}[bit/256]
		field[bit%256/8] ^= 1 << (bit % 8)
		for i, accepted := range VerifyBatch(inputs) {
			require.Equal(t, i < len(inputs) && i != lane, accepted, "bit %d, lane %d", bit, i)
		}
	}
}

// addToEncoding adds a decimal integer to the low 255 bits of a little-endian one, if the sum fits.
func addToEncoding(encoding [32]byte, decimal string) [32]byte {
	value, signBit := encoding, encoding[31]&0x80
	value[31] &^= 0x80
	slices.Reverse(value[:])
	sum, _ := new(big.Int).SetString(decimal, 10)
	if sum.Add(sum, new(big.Int).SetBytes(value[:])).BitLen() > 255 {
		return encoding
	}
	slices.Reverse(sum.FillBytes(value[:]))
	value[31] |= signBit
	return value
}

const (
	fieldPrime = "57896044618658097711785492504343953926634992332820282019728792003956564819949"
	groupOrder = "7237005577332262213973186563042994240857116359379907606001950938285454250989"
)

const encodingsPerPoint = 3

// listPointEncodings returns [secret]B + torsion in its canonical encoding, with the other sign, and with p added to y.
func listPointEncodings(secret *scalar.Scalar, torsion *curve.EdwardsPoint) [][32]byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	encoding := [32]byte(*curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, torsion)))
	otherSign := encoding
	otherSign[31] ^= 0x80
	return [][32]byte{encoding, otherSign, addToEncoding(encoding, fieldPrime)}
}

// listEncodings returns [secret]B plus each point of small order, canonical and not.
func listEncodings(secret *scalar.Scalar) (encodings [][32]byte) {
	for _, torsion := range curve.EIGHT_TORSION {
		encodings = append(encodings, listPointEncodings(secret, torsion)...)
	}
	return encodings
}

// These inputs satisfy the group equation, so only the other rules can reject them.
func TestVerifyAgreesWithTheLibraryOnSmallOrdersAndEncodings(t *testing.T) {
	requireSupport(t)
	counts := make(map[bool]int)
	for _, secrets := range [][2]uint64{{0, 0}, {0, 5}, {7, 0}, {7, 5}} {
		a, r := scalar.NewFromUint64(secrets[0]), scalar.NewFromUint64(secrets[1])
		for _, key := range listEncodings(a) {
			for _, commitment := range listEncodings(r) {
				digest := sha512.Sum512(slices.Concat(commitment[:], key[:]))
				k, err := scalar.NewFromBytesModOrderWide(digest[:])
				require.NoError(t, err)
				var s [32]byte
				require.NoError(t, k.Mul(k, a).Add(k, r).ToBytes(s[:]))
				unreduced := addToEncoding(s, groupOrder)
				inputs := []Input{
					{Key: key, Signature: [64]byte(slices.Concat(commitment[:], s[:]))},
					{Key: key, Signature: [64]byte(slices.Concat(commitment[:], unreduced[:]))},
				}
				for lane, input := range inputs {
					expected := isValid(input) && !hasZeroX(input)
					require.Equal(t, expected, VerifyBatch(inputs)[lane], "key %x, signature %x", input.Key, input.Signature)
					counts[expected]++
				}
			}
		}
	}
	require.Greater(t, min(counts[true], counts[false]), 400)
}

func BenchmarkVerify(b *testing.B) {
	requireSupport(b)
	inputs := newSignedInputs(rand.NewChaCha8([32]byte{1}))
	for b.Loop() {
		VerifyBatch(inputs)
	}
}
