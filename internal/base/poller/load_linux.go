package poller

import "time"

const (
	// pollInterval is the time between two collections of events. It is below the round
	// trip of a phone and a delayed acknowledgement, and collects about 130 requests at the design load.
	pollInterval = 30 * time.Millisecond
	// After fewer than fullBatchEventCount events waiting would gain less, so the interval shrinks in proportion, down to lightPollInterval.
	lightPollInterval   = 10 * time.Millisecond
	fullBatchEventCount = 24
	// saturationPeriod is the busy period that follows a pollInterval at a utilization of 77%.
	saturationPeriod = 100 * time.Millisecond
	// saturatedPollInterval replaces pollInterval for saturationHoldTime after such a
	// period. Sleeping longer would leave the cores idle between two overloads.
	saturatedPollInterval = time.Millisecond
	saturationHoldTime    = time.Second
	// overloadPeriod is the busy period that counts as overload: see journal/decisions/overload.md.
	overloadPeriod = 250 * time.Millisecond
)

// loadTracker derives the load from busy periods, in which every poll leaves input
// waiting. A queue's length would not show it: clients that share a bounded pool of
// connections queue outside this process. Times are offsets from the loop's start.
type loadTracker struct {
	busyPeriod   time.Duration
	isOverloaded bool

	// eventCount is the number of events and new connections since the last sleep.
	eventCount                int
	wasBehind                 bool
	busySince, saturatedUntil time.Duration
}

// recordPoll takes whether the poll left input waiting, and whether the governor can add no core.
func (t *loadTracker) recordPoll(now time.Duration, isBehind, hasAllCores bool) {
	if !isBehind || !t.wasBehind {
		t.busySince = now
	}
	t.wasBehind, t.busyPeriod = isBehind, now-t.busySince
	t.isOverloaded = hasAllCores && t.busyPeriod > overloadPeriod
	if hasAllCores && t.busyPeriod > saturationPeriod {
		t.saturatedUntil = now + saturationHoldTime
	}
}

func (t *loadTracker) getPollInterval(now time.Duration) time.Duration {
	if now < t.saturatedUntil {
		return saturatedPollInterval
	}
	return max(lightPollInterval, pollInterval*time.Duration(min(t.eventCount, fullBatchEventCount))/fullBatchEventCount)
}
