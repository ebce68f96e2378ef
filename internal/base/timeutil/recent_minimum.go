package timeutil

import (
	"cmp"
	"time"
)

// minimumInterval is the length of each of the two intervals of a RecentMinimum.
const minimumInterval = 4 * time.Second

// RecentMinimum is the shortest of the durations that were sampled in the last 4 to 8 s. It keeps its value while no sample arrives.
type RecentMinimum struct {
	previous, current time.Duration
	intervalStartTime time.Time
}

// AddSample takes a positive duration that was measured at now.
func (m *RecentMinimum) AddSample(sample time.Duration, now time.Time) {
	if now.Sub(m.intervalStartTime) >= minimumInterval || m.current == 0 {
		*m = RecentMinimum{m.current, sample, now}
	}
	m.current = min(m.current, sample)
}

// GetMinimum returns 0 before the first sample. isSettled is false during the first interval.
func (m *RecentMinimum) GetMinimum() (minimum time.Duration, isSettled bool) {
	return min(cmp.Or(m.previous, m.current), m.current), m.previous != 0
}
