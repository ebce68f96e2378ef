package ed25519x8

import (
	"encoding/binary"
	"math/big"

	"golang.org/x/sys/cpu"
)

var isSupported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// limbs is an integer modulo p = 2^255 - 19, least significant limb first.
type limbs [5]uint64

// element is one integer modulo p per lane. Every limb is below 2^52, the
// operand size of the multiplier. The output of an operation may alias an input.
type element [len(limbs{})][LaneCount]uint64

//go:noescape
func multiplyElements(out, a, b *element)

//go:noescape
func addElements(out, a, b *element)

//go:noescape
func subtractElements(out, a, b *element)

// parseLimbs returns the low 255 bits of a little-endian integer.
func parseLimbs(data *[32]byte) limbs {
	read := func(offset, shift int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) >> shift & limbMask }
	return limbs{read(0, 0), read(6, 3), read(12, 6), read(19, 1), read(24, 12)}
}

// newConstant returns the element that has a hexadecimal integer in every lane.
func newConstant(hexadecimal string) *element {
	value, _ := new(big.Int).SetString(hexadecimal, 16)
	constant := new(element)
	for i := range constant {
		for lane := range LaneCount {
			constant[i][lane] = new(big.Int).Rsh(value, uint(i*limbBits)).Uint64() & limbMask
		}
	}
	return constant
}

var (
	zero, one    = newConstant("0"), newConstant("1")
	curveD       = newConstant("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3")
	twiceCurveD  = newConstant("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159")
	sqrtMinusOne = newConstant("2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0")
)

func (e *element) setLane(lane int, value limbs) {
	for i := range e {
		e[i][lane] = value[i]
	}
}

func (e *element) copyLane(lane int, source *element) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = source[0][lane], source[1][lane], source[2][lane], source[3][lane], source[4][lane]
}

// getLane returns the lane's unique representation, which is below p.
func (e *element) getLane(lane int) (value limbs) {
	// A result of an operation is below 2p, and is at least p if adding 19 reaches 2^255.
	carry := uint64(19)
	for i := range e {
		carry = (e[i][lane] + carry) >> limbBits
	}
	carry *= 19
	for i := range e {
		carry += e[i][lane]
		value[i], carry = carry&limbMask, carry>>limbBits
	}
	return value
}

// elementPair is two elements whose operations alternate, which hides the multiplier's latency.
type elementPair [2]element

// squareAndMultiply sets out to a^(2^squareCount) * b. out must not alias b.
func (out *elementPair) squareAndMultiply(a *elementPair, squareCount int, b *elementPair) {
	for range squareCount {
		multiplyElements(&out[0], &a[0], &a[0])
		multiplyElements(&out[1], &a[1], &a[1])
		a = out
	}
	multiplyElements(&out[0], &a[0], &b[0])
	multiplyElements(&out[1], &a[1], &b[1])
}

// raiseForSquareRoot sets out to x^((p-5)/8) = x^(2^252-3). The comments give n for the exponent 2^n-1.
func (out *elementPair) raiseForSquareRoot(x *elementPair, scratch *[2]elementPair) {
	a, b := &scratch[0], &scratch[1]
	a.squareAndMultiply(x, 1, x)      // 2
	b.squareAndMultiply(a, 2, a)      // 4
	b.squareAndMultiply(b, 1, x)      // 5
	a.squareAndMultiply(b, 5, b)      // 10
	out.squareAndMultiply(a, 10, a)   // 20
	b.squareAndMultiply(out, 20, out) // 40
	b.squareAndMultiply(b, 10, a)     // 50
	a.squareAndMultiply(b, 50, b)     // 100
	out.squareAndMultiply(a, 100, a)  // 200
	out.squareAndMultiply(out, 50, b) // 250
	out.squareAndMultiply(out, 2, x)
}
