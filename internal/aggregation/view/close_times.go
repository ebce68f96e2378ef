package view

import (
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// publicationLeadMs lets a batch of device requests finish before a round closes.
	publicationLeadMs = 15
	// maxPublicationDueMs after its close, a round waits for another node and not for a core.
	maxPublicationDueMs = 100
)

// IsPublicationDue reports whether an open round is about to close or has just closed.
func (v *View) IsPublicationDue(now time.Time) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	timeMs, closeTimesMs := v.clock.estimateTime(now).Milliseconds(), v.current.closeTimesMs
	index, _ := slices.BinarySearch(closeTimesMs, timeMs-maxPublicationDueMs)
	return index < len(closeTimesMs) && closeTimesMs[index] <= timeMs+publicationLeadMs
}

func (s *state) replaceCloseTime(previous, next *fedfencev1.Round) {
	if previous.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		index, _ := slices.BinarySearch(s.closeTimesMs, previous.GetCloseTimeMs())
		s.closeTimesMs = slices.Delete(s.closeTimesMs, index, index+1)
	}
	if next.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		index, _ := slices.BinarySearch(s.closeTimesMs, next.GetCloseTimeMs())
		s.closeTimesMs = slices.Insert(s.closeTimesMs, index, next.GetCloseTimeMs())
	}
}
