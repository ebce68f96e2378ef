// Package ed25519x8 verifies eight Ed25519 signatures at once, one in each lane
// of the AVX-512 IFMA multiplier. Lanes are independent, so an invalid signature
// does not slow the others. All inputs are public: nothing here takes constant time.
package ed25519x8

// LaneCount is the number of signatures that cost the same as one.
const LaneCount = 8

// Input is a signature to verify.
type Input struct {
	Key       [32]byte
	Signature [64]byte
	Message   []byte
}

// IsSupported reports whether the processor has the instructions.
func IsSupported() bool { return isSupported }

// VerifyBatch takes at most LaneCount inputs. It accepts one only if the key A, R and
// S are canonical, A does not have small order, and [8][S]B = [8]R + [8][k]A.
//
// A lane that it does not accept is undecided, and the caller must verify it
// another way. That is every lane without IsSupported, and otherwise every
// invalid signature and a valid one whose R has x = 0.
func VerifyBatch(inputs []Input) (accepted [LaneCount]bool) {
	if isSupported {
		verifyLanes(inputs, &accepted)
	}
	return accepted
}
