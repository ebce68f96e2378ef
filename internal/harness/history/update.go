package history

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// SampleCount is the number of coordinates that are checked in every version.
	SampleCount = 64
	// MaxNorm is the bound on the L2 norm of a quantized update.
	MaxNorm = math.MaxInt16

	// Seeded values must fit the factors of a compact payload, because devices round any others randomly. Those
	// have 8 bits from compactFormatVersion on. From minLargeParameterCount on, they may have 4.
	compactFormatVersion, minLargeParameterCount = 4, 1 << 16

	// laneOnes has a 1 in each of the four 16-bit lanes of a word.
	laneOnes     = 0x0001_0001_0001_0001
	laneSignBits = laneOnes << 15
	// weylIncrement is the increment of SplitMix64.
	weylIncrement = 0x9e3779b97f4a7c15
)

// mixBits is the output function of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func deriveKey(parts ...uint64) uint64 {
	var key uint64
	for _, part := range parts {
		key = mixBits(key + weylIncrement + part)
	}
	return key
}

// SeededUpdate is the update of one mandate in one round. It is a counter-based
// generator: each 64-bit word gives four coordinates. Values are odd, hence
// never 0, and small enough that the norm is at most MaxNorm.
type SeededUpdate struct {
	key uint64
	// A lane is an odd value below 2*bias, minus bias.
	mask, bias uint64
}

// NewSeededUpdate returns the update for a model of 1 to 2^27 parameters.
func NewSeededUpdate(formatVersion uint8, seed uint64, study uint32, round uint64, mandate uint32, parameterCount int) SeededUpdate {
	maxMagnitude := max(2, uint(MaxNorm/math.Sqrt(float64(parameterCount))))
	if parameterCount >= minLargeParameterCount {
		maxMagnitude = min(maxMagnitude, 8)
	} else if formatVersion >= compactFormatVersion {
		maxMagnitude = min(maxMagnitude, 128)
	}
	bias := uint64(1) << (bits.Len(maxMagnitude) - 1)
	return SeededUpdate{
		key:  deriveKey(seed, uint64(study), round, uint64(mandate)),
		mask: (2*bias - 1) * laneOnes,
		bias: bias * laneOnes,
	}
}

func (u SeededUpdate) getWord(wordIndex int) uint64 {
	lanes := mixBits(u.key+uint64(wordIndex)*weylIncrement)&u.mask | laneOnes
	// Setting each sign bit first keeps the subtraction from borrowing across lanes.
	return ((lanes | laneSignBits) - u.bias) ^ laneSignBits
}

// GetValue returns one coordinate.
func (u SeededUpdate) GetValue(coordinate int) int16 {
	return int16(u.getWord(coordinate/4) >> (coordinate % 4 * 16))
}

// FillPayload writes the first len(payload)/2 coordinates as little-endian int16 values.
func (u SeededUpdate) FillPayload(payload []byte) {
	wordIndex := 0
	for ; len(payload) >= 8; wordIndex, payload = wordIndex+1, payload[8:] {
		binary.LittleEndian.PutUint64(payload, u.getWord(wordIndex))
	}
	var last [8]byte
	binary.LittleEndian.PutUint64(last[:], u.getWord(wordIndex))
	copy(payload, last[:])
}

// SampleCoordinates returns the coordinates that are checked in the version that
// a round publishes: one from each of min(SampleCount, parameterCount) equal ranges.
func SampleCoordinates(seed uint64, study uint32, round uint64, parameterCount int) []int {
	key := deriveKey(seed, uint64(study), round)
	coordinates := make([]int, min(SampleCount, parameterCount))
	for i := range coordinates {
		first, limit := i*parameterCount/len(coordinates), (i+1)*parameterCount/len(coordinates)
		coordinates[i] = first + int(mixBits(key+uint64(i)*weylIncrement)%uint64(limit-first))
	}
	return coordinates
}

// ExpandPayload returns the int16 values of a plain or compact payload without statistics.
// It shares no code with the servers' decoder.
func ExpandPayload(payload []byte, parameterCount int) []byte {
	const factorByteCount, stepSize = 128, 2
	if len(payload) >= 2*parameterCount {
		return payload
	}
	values := make([]byte, 0, 2*parameterCount)
	for i := range parameterCount {
		block := payload[i/factorByteCount*(stepSize+factorByteCount):]
		values = binary.LittleEndian.AppendUint16(values, binary.LittleEndian.Uint16(block)*uint16(int8(block[stepSize+i%factorByteCount])))
	}
	return values
}

// AttachPayload sets Values from the int16 payload of an update that is not seeded.
// Study and Round must be set. It keeps the whole payload, without copying it,
// if the round's parent is version 0. Of those rounds exactly one is published,
// however many are aborted, and shards agree on them without communication.
func (e *Upload) AttachPayload(seed, parentVersion uint64, payload []byte) {
	if e.HasAllValues = parentVersion == 0; e.HasAllValues {
		e.Values = payload
		return
	}
	e.Values = make([]byte, 0, 2*SampleCount)
	for _, coordinate := range SampleCoordinates(seed, e.Study, e.Round, len(payload)/2) {
		e.Values = append(e.Values, payload[2*coordinate:2*coordinate+2]...)
	}
}
