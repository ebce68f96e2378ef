package admission

import "time"

const (
	// serviceRateWindow is the time over which the service rate is averaged.
	serviceRateWindow = 4 * time.Second
	minRetryDelay     = time.Second
	// After scheduleTimeout without a refusal, the server has more capacity than the schedule assumed.
	scheduleTimeout = 5 * time.Second
)

// RetrySchedule gives each refused client its own time for the next attempt, so that the rate of retries follows the
// service rate, and not the size of the backlog. The zero value is ready for use. It is not safe for concurrent use.
// See journal/decisions/bounded-retries.md.
type RetrySchedule struct {
	// servedCount requests were served since windowStartTime. servedPerSecond is the rate in the previous window.
	servedCount                                     int
	servedPerSecond                                 float64
	windowStartTime, lastRefusalTime, lastRetryTime time.Time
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

// ScheduleRetry returns the retry delay of a refused client. Those clients return at rateFactor
// times the service rate, which must exceed 1 to keep the queue full, and at least at minPerSecond.
func (s *RetrySchedule) ScheduleRetry(now time.Time, rateFactor, minPerSecond float64) time.Duration {
	s.advanceWindow(now)
	if earliestTime := now.Add(minRetryDelay); s.lastRetryTime.Before(earliestTime) || now.Sub(s.lastRefusalTime) >= scheduleTimeout {
		s.lastRetryTime = earliestTime
	}
	servedPerSecond := max(s.servedPerSecond, float64(s.servedCount)/serviceRateWindow.Seconds())
	interval := time.Duration(float64(time.Second) / max(rateFactor*servedPerSecond, minPerSecond))
	s.lastRefusalTime, s.lastRetryTime = now, s.lastRetryTime.Add(interval)
	return s.lastRetryTime.Sub(now)
}
