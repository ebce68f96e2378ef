package rotation

import "cmp"

// Histogram counts a study's covered patients by turn count. It needs no fractions of scores, because they are uniform.
type Histogram struct {
	minTurnCount uint32
	// buckets[i] counts the patients with minTurnCount+i turns.
	buckets      []bucket
	coveredCount int64
}

type bucket struct{ patientCount, selectedCount int64 }

// NewHistogram returns an empty Histogram for the round after that of previous.
func NewHistogram(previous Plan) *Histogram { return &Histogram{minTurnCount: previous.MinTurnCount} }

// AddPatient counts a covered patient. wasSelected is set if the previous round selected the patient.
func (h *Histogram) AddPatient(turnCount uint32, wasSelected bool) {
	index := int(max(turnCount, h.minTurnCount) - h.minTurnCount)
	if missingCount := index + 1 - len(h.buckets); missingCount > 0 {
		h.buckets = append(h.buckets, make([]bucket, missingCount)...)
	}
	h.coveredCount++
	h.buckets[index].patientCount++
	if wasSelected {
		h.buckets[index].selectedCount++
	}
}

// findAnchor is findScore without the patients who have no turn above minTurnCount.
// They may never come: ineligible signers, and patients whose devices have left.
func (h *Histogram) findAnchor(topCount int64) Turns {
	return h.findScore(min(topCount, cmp.Or(h.coveredCount-h.buckets[0].patientCount, h.coveredCount)))
}

// findScore returns the score above minTurnCount that topCount patients exceed, or the lowest score if there are fewer.
func (h *Histogram) findScore(topCount int64) Turns {
	remainingCount, index := min(topCount, h.coveredCount), len(h.buckets)-1
	for ; remainingCount > h.buckets[index].patientCount; index-- {
		remainingCount -= h.buckets[index].patientCount
	}
	return Turns(index+1)*OneTurn - Turns(remainingCount)*OneTurn/Turns(h.buckets[index].patientCount)
}

// findSelectedMedian returns the middle of the bucket with the median of the patients whom the previous round selected.
func (h *Histogram) findSelectedMedian() Turns {
	var remainingCount int64
	for _, b := range h.buckets {
		remainingCount += b.selectedCount
	}
	index := 0
	for ; remainingCount > 2*h.buckets[index].selectedCount; index++ {
		remainingCount -= 2 * h.buckets[index].selectedCount
	}
	return Turns(index)*OneTurn + OneTurn/2
}

// countActive returns the number of patients whose scores exceed minTurnCount by more than threshold, the sum of
// those differences, and the number of the other patients whom the previous round selected.
func (h *Histogram) countActive(threshold Turns) (activeCount, scoreSum, inactiveSelectedCount float64) {
	for index, b := range h.buckets {
		activeFraction := min(max(Turns(index+1)*OneTurn-threshold, 0), OneTurn).toFloat()
		activeCount += activeFraction * float64(b.patientCount)
		scoreSum += activeFraction * float64(b.patientCount) * (float64(index+1) - activeFraction/2)
		inactiveSelectedCount += (1 - activeFraction) * float64(b.selectedCount)
	}
	return activeCount, scoreSum, inactiveSelectedCount
}

// findActiveThreshold returns the score above minTurnCount that the active patients exceed.
// Patients far behind the most frequent ones are inactive, so that devices that never come do not stop the others.
// With requiresTurn, so are all without a turn above minTurnCount. With followsSelections, so are those far behind the previous round's selections.
func (h *Histogram) findActiveThreshold(cohortSize int64, requiresTurn, followsSelections bool) Turns {
	const anchorCohortCount, maxActiveLag = 2, 2 * OneTurn
	anchor := h.findAnchor(anchorCohortCount * cohortSize)
	if followsSelections {
		anchor = max(anchor, h.findSelectedMedian())
	}
	// The count of an absent patient rises with minTurnCount, which is no activity.
	if (requiresTurn || h.minTurnCount > 0) && len(h.buckets) > 1 {
		return max(anchor-maxActiveLag, OneTurn)
	}
	return anchor - maxActiveLag
}

// computeLevel returns the mean score of the patients above threshold or else minLevel, and the turns that each of them gets per round.
// coveredCount and cohortSize must be positive.
func (h *Histogram) computeLevel(cohortSize int64, threshold, minLevel Turns) (level, rate Turns) {
	base := Turns(h.minTurnCount) * OneTurn
	activeCount, scoreSum, _ := h.countActive(threshold)
	level = max(base+Turns(scoreSum/activeCount*float64(OneTurn)), minLevel)
	activeCount, _, inactiveSelectedCount := h.countActive(max(threshold, level-base-(maxOwedTurnCount-1)*OneTurn))
	turnsPerRound := max((float64(cohortSize)-inactiveSelectedCount)/max(activeCount, 1), float64(cohortSize)/float64(h.coveredCount))
	return level, Turns(min(turnsPerRound*float64(OneTurn)+1, float64(OneTurn)))
}
