package schedule

import "math/bits"

// A device's turns in different studies are aligned, so that one connection serves several. Each device has one of
// phaseCount phases, which gives every millisecond a rank. A study whose rotation lasts n ms prefers the times
// with the lowest nth of the ranks. A study with a longer rotation thus prefers a subset of another's times,
// whatever their round durations and start times. See journal/alignment.md.
const (
	// phaseCount is small, because a study's manifests reveal the phase of each mandate.
	phaseCount = 255
	// minPatientsPerPhase keeps a phase from identifying a mandate.
	minPatientsPerPhase = 16
	// In a cohort below minAlignedCohortSize, chance would move too many turns to other rounds.
	minAlignedCohortSize = 500
	// With fewer than minAlignedRoundCount rounds per rotation, two preferred times could fall in one round.
	minAlignedRoundCount = 2
	// alignedCohortFraction of a cohort prefers its round. Without the rest, a round's surplus would displace as many turns in every later round.
	alignedCohortFraction = 0.99
	// jitterPhaseCount times the interval between two phases' turns is the range over which one phase's devices are spread.
	jitterPhaseCount = 8
)

// alignment places the turns of one study.
type alignment struct {
	Plan
	// rotationMs is the mean time between two turns of a patient.
	rotationMs int64
}

// getAlignment reports false if a study with patientCount covered patients follows only its queue.
func (p Plan) getAlignment(patientCount int) (alignment, bool) {
	if p.CohortSize < minAlignedCohortSize || patientCount < max(minAlignedRoundCount*p.CohortSize, minPatientsPerPhase*phaseCount) {
		return alignment{}, false
	}
	return alignment{p, int64(float64(p.PeriodMs) * float64(patientCount) / (alignedCohortFraction * float64(p.CohortSize)))}, true
}

// getStepMs returns the greatest power of two up to rotationMs. A phase's turns are one or two steps apart.
func (a alignment) getStepMs() int64 { return 1 << (bits.Len64(uint64(a.rotationMs)) - 1) }

// findPreferredTime returns the first time from fromMs on that the study prefers for a phase.
func (a alignment) findPreferredTime(phase uint8, fromMs int64) int64 {
	// Repeating the byte spaces the phases evenly modulo every power of two.
	offset, step := uint64(phase)*0x0101010101010101, uint64(a.getStepMs())
	shifted := (uint64(fromMs) + offset + step - 1) &^ (step - 1)
	if rank := bits.Reverse64(shifted); rank > ^uint64(0)/uint64(a.rotationMs) {
		shifted += step
	}
	return int64(shifted - offset)
}

// findTurn returns the slot whose turns are nearest to the preferred time that follows a turn
// at previousMs. fraction is uniform, and keeps the order of the preferred times within the slot.
func (a alignment) findTurn(phase uint8, draw Draw, previousMs int64) (slot int, fraction float64) {
	jitterMs := int64((draw.Time - 0.5) * jitterPhaseCount * float64(a.getStepMs()) / phaseCount)
	startMs := a.getTurnTime(1, 0.5) - a.PeriodMs/2
	sinceStartMs := a.findPreferredTime(phase, max(previousMs+a.getStepMs()/2, startMs)-jitterMs) + jitterMs - startMs
	return 1 + int(sinceStartMs/a.PeriodMs), float64(sinceStartMs%a.PeriodMs) / float64(a.PeriodMs)
}

// countFirstTurns returns the expected number of distinct patients among turnCount consecutive turns.
func (a alignment) countFirstTurns(turnCount int) int {
	stepMs := a.getStepMs()
	stepTurnCount := int(int64(a.CohortSize) * stepMs / a.PeriodMs)
	return min(turnCount, stepTurnCount+int(int64(max(turnCount-stepTurnCount, 0))*(a.rotationMs-stepMs)/stepMs))
}

// findNearbyVacancy returns preferredSlot unless it is full. It then tries the earlier slots, which
// no other patient will prefer, as far as a turn in them still replaces the preferred one.
func (a alignment) findNearbyVacancy(booked *slotCounts, preferredSlot int) int {
	earliestSlot := max(preferredSlot-int(a.getStepMs()/2/a.PeriodMs), 1)
	for slot := preferredSlot; slot >= earliestSlot; slot-- {
		if booked.getCount(slot) < a.CohortSize {
			return slot
		}
	}
	slot := preferredSlot + 1
	for booked.getCount(slot) >= a.CohortSize {
		slot++
	}
	return slot
}
