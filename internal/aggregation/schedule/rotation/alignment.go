package rotation

import "math/bits"

// alignment ranks a study's rounds for one patient, so that the patient's studies prefer the same times without knowing of each other.
//
// The rank of a millisecond is the bit reversal of its time plus the patient's phase. Each round has an interval of periodMs,
// and is ranked by the lowest rank in it. That does not depend on the studies' round durations or start times.
type alignment struct {
	// startMs is the start of the interval of round index 0, plus the phase, modulo 2^64.
	startMs, periodMs uint64
}

// newAlignment centers each interval on the first half of its round.
func newAlignment(round Round, phase uint64) alignment {
	periodMs := round.GetPeriodMs()
	return alignment{uint64(round.DueMs-periodMs/4) + phase, uint64(periodMs)}
}

// getStepBitCount returns the exponent of the step: the least power of two that is at least periodMs.
func (a alignment) getStepBitCount() int { return bits.Len64(a.periodMs - 1) }

// computeRank returns the quantile of a round's rank, which is uniform in [0, 1).
// An interval contains either a multiple of the step, or else exactly one odd multiple of half of the step.
func (a alignment) computeRank(roundIndex int64) float64 {
	bitCount, startMs := a.getStepBitCount(), a.startMs+uint64(roundIndex)*a.periodMs
	stepMs := uint64(1) << bitCount
	reverseStepIndex := func(timeMs uint64) float64 { return float64(bits.Reverse32(uint32(timeMs>>bitCount))) / (1 << 32) }
	probability := float64(a.periodMs) / float64(stepMs)
	if distanceMs := -startMs % stepMs; distanceMs < a.periodMs {
		return probability * reverseStepIndex(startMs+distanceMs)
	}
	return probability + (1-probability)*reverseStepIndex(startMs)
}

// findCandidateRound returns the first index from roundIndex on whose rank can be below maxRank, which must be positive.
func (a alignment) findCandidateRound(roundIndex int64, maxRank float64) int64 {
	const maxStrideMs = 1 << 40
	bitCount := bits.Len64(uint64(min(float64(a.periodMs)/maxRank, maxStrideMs))) - 1
	if bitCount < a.getStepBitCount() {
		return roundIndex
	}
	distanceMs := -(a.startMs + uint64(roundIndex)*a.periodMs) % (1 << bitCount)
	return roundIndex + int64(distanceMs/a.periodMs)
}
