package ed25519x8

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// workspace exceeds 32 KiB and has no pointers, so the allocator aligns it to a page.
type workspace struct {
	arithmetic
	// negated holds -A and -R.
	negated      [2]point
	sum          point
	keyMultiples multiples
	encodings    [2][LaneCount][32]byte
	s, k         [LaneCount][32]byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

var getBaseMultiples = sync.OnceValue(func() *multiples {
	w := new(workspace)
	for lane := range LaneCount {
		w.encodings[0][lane] = *curve.ED25519_BASEPOINT_COMPRESSED
		w.encodings[0][lane][31] ^= 0x80
	}
	w.decodeNegated(&w.negated, &w.encodings, new([LaneCount]bool))
	w.computeMultiples(&w.keyMultiples, &w.negated[0])
	return &w.keyMultiples
})

func verifyLanes(inputs []Input, accepted *[LaneCount]bool) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	// An unused lane computes on an earlier input, and is not accepted.
	for lane := range inputs {
		accepted[lane] = w.loadInput(lane, &inputs[lane])
	}
	w.decodeNegated(&w.negated, &w.encodings, accepted)
	w.computeMultiples(&w.keyMultiples, &w.negated[0])

	baseMultiples := getBaseMultiples()
	w.sum.setIdentity()
	for digitIndex := 63; digitIndex >= 0; digitIndex-- {
		w.doublePoint(&w.sum, 4)
		w.addMultiple(&w.sum, baseMultiples, &w.s, digitIndex)
		w.addMultiple(&w.sum, &w.keyMultiples, &w.k, digitIndex)
	}
	w.selected.setPoint(&w.negated[1])
	w.addPoint(&w.sum, &w.selected)
	w.doublePoint(&w.sum, 3)
	w.doublePoint(&w.negated[0], 3)
	for lane := range inputs {
		accepted[lane] = accepted[lane] && w.sum.isIdentity(lane) && !w.negated[0].isIdentity(lane)
	}
}

// loadInput reports whether S is canonical.
func (w *workspace) loadInput(lane int, input *Input) bool {
	w.encodings[0][lane], w.encodings[1][lane], w.s[lane] = input.Key, [32]byte(input.Signature[:32]), [32]byte(input.Signature[32:])
	hash := sha512.New()
	hash.Write(input.Signature[:32])
	hash.Write(input.Key[:])
	hash.Write(input.Message)
	var k scalar.Scalar
	_, err := k.SetBytesModOrderWide(hash.Sum(make([]byte, 0, sha512.Size)))
	return err == nil && k.ToBytes(w.k[lane][:]) == nil && scalar.ScMinimalVartime(w.s[lane][:])
}
