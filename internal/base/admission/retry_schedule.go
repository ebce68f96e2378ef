package admission

import (
	"math/rand/v2"
	"time"
)

const (
	// serviceRateWindow is the time over which the service rate is averaged.
	serviceRateWindow = 4 * time.Second
	minRetryDelay     = time.Second
	// The service rate can rise, as at the end of an outage. No delay therefore exceeds
	// baseMaxRetryDelay plus half the duration of the overload, which bounds the idle time afterwards.
	baseMaxRetryDelay = 5 * time.Second
	// After scheduleTimeout without a refusal, the server has more capacity than the schedule assumed.
	scheduleTimeout = 5 * time.Second
)

// RetrySchedule gives each refused client its own time for the next attempt, so that the rate of retries follows the
// service rate, and not the size of the backlog. The zero value is ready for use. It is not safe for concurrent use.
// See journal/decisions/bounded-retries.md.
type RetrySchedule struct {
	// servedCount requests were served since windowStartTime. servedPerSecond is the rate in the previous window.
	servedCount     int
	servedPerSecond float64
	// minPerSecond is that of the last refusal. Another value starts a new schedule.
	minPerSecond float64
	// absentCount refused clients had not yet returned at lastRefusalTime.
	absentCount                                        float64
	windowStartTime, firstRefusalTime, lastRefusalTime time.Time
}

// RecordService counts one request that has left the queue for service.
func (s *RetrySchedule) RecordService(now time.Time) {
	s.advanceWindow(now)
	s.servedCount++
}

func (s *RetrySchedule) advanceWindow(now time.Time) {
	if elapsed := now.Sub(s.windowStartTime); elapsed >= serviceRateWindow {
		s.servedPerSecond, s.servedCount, s.windowStartTime = float64(s.servedCount)/elapsed.Seconds(), 0, now
	}
}

// GetServiceRate returns the number of requests that were recently served per second.
func (s *RetrySchedule) GetServiceRate(now time.Time) float64 {
	s.advanceWindow(now)
	return max(s.servedPerSecond, float64(s.servedCount)/serviceRateWindow.Seconds())
}

// ScheduleRetry returns the retry delay of a refused client. Those clients return at rateFactor
// times the service rate, which must exceed 1 to keep the queue full, and at least at minPerSecond.
func (s *RetrySchedule) ScheduleRetry(now time.Time, rateFactor, minPerSecond float64) time.Duration {
	// A brief congestion after an outage must not spread the whole outage's backlog at its own low rate.
	if now.Sub(s.lastRefusalTime) >= scheduleTimeout || minPerSecond != s.minPerSecond {
		s.absentCount, s.firstRefusalTime, s.minPerSecond = 0, now, minPerSecond
	}
	retriesPerSecond := max(rateFactor*s.GetServiceRate(now), minPerSecond)
	s.absentCount, s.lastRefusalTime = 1+max(s.absentCount-retriesPerSecond*now.Sub(s.lastRefusalTime).Seconds(), 0), now
	delay := minRetryDelay + time.Duration(s.absentCount*float64(time.Second)/retriesPerSecond)
	if maxDelay := baseMaxRetryDelay + now.Sub(s.firstRefusalTime)/2; delay > maxDelay {
		// The client returns early, in place of one that is already counted.
		s.absentCount--
		return maxDelay - rand.N(maxDelay/2)
	}
	return delay
}
