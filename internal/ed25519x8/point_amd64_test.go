package ed25519x8

import (
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
)

// A point off the curve fails the group equation by chance, so no signature tests that decoding rejects it.
func TestDecodingAcceptsExactlyTheCanonicalCurvePoints(t *testing.T) {
	requireSupport(t)
	source, w, counts := rand.NewChaCha8([32]byte{3}), new(workspace), make(map[bool]int)
	var encodings [][32]byte
	for y := range byte(19) {
		for _, signBit := range []byte{0, 0x80} {
			small := [32]byte{0: y, 31: signBit}
			encodings = append(encodings, small, addToEncoding(small, fieldPrime))
		}
	}
	for range 1000 {
		encodings = append(encodings, [32]byte{})
		_, _ = source.Read(encodings[len(encodings)-1][:])
	}
	for i, encoding := range encodings {
		compressed := curve.CompressedEdwardsY(encoding)
		_, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
		expected := err == nil && compressed.IsCanonicalVartime() && encoding != [32]byte{1}
		counts[expected]++
		for pointIndex := range w.encodings {
			lane := i % LaneCount
			w.encodings[pointIndex][lane], w.encodings[1-pointIndex][lane] = encoding, *curve.ED25519_BASEPOINT_COMPRESSED
			var accepted [LaneCount]bool
			accepted[lane] = true
			w.decodeNegated(&w.negated, &w.encodings, &accepted)
			require.Equal(t, expected, accepted[lane], "point %d, encoding %x", pointIndex, encoding)
		}
	}
	require.Greater(t, min(counts[true], counts[false]), 400)
}
