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
