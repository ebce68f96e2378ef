// Package timeutil has the cancelable sleep that package time lacks.
package timeutil

import (
	"context"
	"time"
)

// Sleep returns after duration or when ctx ends. Its result is the cause of
// ctx's end, or nil if ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// GetNextMultiple returns the first time after startTime at which the wall clock is a multiple of interval.
// Periodic tasks that use it share their wakeups, and their calls share the wakeups of their servers.
func GetNextMultiple(startTime time.Time, interval time.Duration) time.Time {
	// A timer can fire just before the wall clock reaches its multiple.
	margin := interval / 16
	return startTime.Add(interval + margin - time.Duration(startTime.Add(margin).UnixNano())%interval)
}

// SleepUntilMultiple is Sleep until the result of GetNextMultiple.
func SleepUntilMultiple(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, time.Until(GetNextMultiple(time.Now(), interval)))
}
