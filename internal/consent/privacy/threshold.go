package privacy

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// thresholdRoundOffset is added to a round's number r. The threshold of that round equals the signed minimum
// with a probability below 1/(r+100)^2, and the sum of these over all rounds is below 1/100.
const thresholdRoundOffset = 100

// DrawThreshold returns the number of contributors that a round needs, which is at least minCount. It is a function
// of its arguments, so all attempts and coordinators of a round agree. It is minCount without a studySeed,
// and for a minCount of 1, with which patients sign that a version may consist of their update alone.
//
// As in the sparse vector technique, it adds a secret offset of the study and discrete Laplace noise of the
// round. A threshold of minCount would prove a patient eligible, because one contributor fewer can never publish.
// So the noise narrows with the round's number, and repeating aborted rounds does not reach that threshold.
// See journal/decisions/secret-threshold.md.
func DrawThreshold(studySeed []byte, round uint64, minCount uint32) uint64 {
	if len(studySeed) == 0 || minCount <= 1 {
		return uint64(minCount)
	}
	offset := drawOffset(studySeed, minCount)
	noise := math.Ceil(float64(newThresholdSampler(studySeed, round).sampleLaplace(offset)) / computeTailExponent(round))
	return uint64(minCount) + uint64(max(float64(offset)+noise, 0))
}

func newThresholdSampler(studySeed []byte, round uint64) sampler {
	return newSampler(sha256.Sum256(append(binary.BigEndian.AppendUint64([]byte("fedfence/threshold/1"), round), studySeed...)))
}

// drawOffset returns 60% to 80% of minCount-1, rounded up. It uses the number 0, which no round has.
func drawOffset(studySeed []byte, minCount uint32) uint64 {
	otherCount := uint64(minCount - 1)
	minOffset, maxOffset := (3*otherCount+4)/5, (4*otherCount+4)/5
	return minOffset + newThresholdSampler(studySeed, 0).random.Uint64N(maxOffset-minOffset+1)
}

// computeTailExponent returns the ratio of the offset to the scale of a round's noise.
func computeTailExponent(round uint64) float64 {
	return math.Ceil(2 * math.Log(float64(round+thresholdRoundOffset)))
}

// ComputeSufficientCount returns the number of contributors that reaches DrawThreshold in at least 19 of 20 rounds.
func ComputeSufficientCount(minCount uint32) uint32 {
	if minCount <= 1 {
		return minCount
	}
	return uint32(min(2*uint64(minCount), math.MaxUint32))
}
