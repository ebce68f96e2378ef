package schedule

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Key is the pseudorandom function that orders devices. It is safe for concurrent use.
type Key struct{ block cipher.Block }

// NewKey returns the function with the given secret.
func NewKey(secret [32]byte) Key {
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		panic(fmt.Sprintf("AES with a key of 32 bytes: %v", err))
	}
	return Key{block}
}

// Draw holds a device's pseudorandom numbers. Only Time depends on the round.
type Draw struct {
	// Phase determines the device's preferred times in all studies.
	Phase uint64
	// Server selects the aggregator, and Time a time within a window. They are uniform in [0, 1).
	Server, Time float64
}

// ComputeDraw returns the draw of a device during a round. Repeating a check-in repeats the draw.
func (k Key) ComputeDraw(device protocol.ID, round uint32) Draw {
	const goldenRatio = 0x9e3779b9
	k.block.Encrypt(device[:], device[:])
	return Draw{
		Phase:  binary.BigEndian.Uint64(device[:]),
		Server: float64(binary.BigEndian.Uint32(device[8:])) / (1 << 32),
		Time:   float64(binary.BigEndian.Uint32(device[12:])+round*goldenRatio) / (1 << 32),
	}
}

// alignment places a device's turns so that its studies choose the same times, without knowing of each other.
//
// Each millisecond has a rank for the device: the bit reversal of the time plus the device's phase. A study
// that gives a turn every n ms prefers the times with the lowest nth of the ranks. A study with a longer rotation
// thus prefers a subset of another's times, whatever their round durations and start times.
type alignment struct {
	phase      uint64
	rotationMs int64
}

// getStepMs returns the greatest power of two up to rotationMs. Preferred times are one or two steps apart.
func (a alignment) getStepMs() int64 { return 1 << (bits.Len64(uint64(a.rotationMs)) - 1) }

// findPreferredTime returns the first preferred time from startMs on. If that is not before
// endMs, it returns the time with the next lowest rank, which a more frequent study may prefer.
func (a alignment) findPreferredTime(startMs, endMs int64) int64 {
	stepMs := a.getStepMs()
	timeMs := startMs + int64(-(uint64(startMs)+a.phase)%uint64(stepMs))
	if rank := bits.Reverse64(uint64(timeMs) + a.phase); rank > math.MaxUint64/uint64(a.rotationMs) && timeMs+stepMs < endMs {
		return timeMs + stepMs
	}
	return timeMs
}
