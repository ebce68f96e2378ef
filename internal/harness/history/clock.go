package history

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// Time is a time on a run's clock, in Unix microseconds. That clock equals ledger time at the start
// of the run, and is monotonic. ClockSteps relate the two after a step of the servers' wall clocks.
type Time int64

var (
	// clockAnchor ties the monotonic clock to the wall clock once, so that a step
	// of the wall clock cannot reorder the events of a process.
	clockAnchor = time.Now()
	// clockAdjustment is the sum of the offsets of AdjustClock.
	clockAdjustment atomic.Int64
)

// AdjustClock adds offset to every time that this process converts from now on.
func AdjustClock(offset time.Duration) { clockAdjustment.Add(int64(offset)) }

// ReadClock returns the current time.
func ReadClock() Time { return ConvertTime(time.Now()) }

// ConvertTime converts t, by its monotonic reading if it has one.
func ConvertTime(t time.Time) Time {
	return Time(clockAnchor.Add(t.Sub(clockAnchor) + time.Duration(clockAdjustment.Load())).UnixMicro())
}

// WaitUntil returns at t, or with the error of ctx.
func WaitUntil(ctx context.Context, t Time) error { return timeutil.Sleep(ctx, t.Sub(ReadClock())) }

// ConvertLedgerTime converts ledger time in Unix milliseconds, without regard to ClockSteps.
func ConvertLedgerTime(timeMs int64) Time { return Time(timeMs * 1000) }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t minus earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// ClockStep is a change by Size of ledger time relative to the run's clock.
// Within the Interval, a server may use either the old time or the new one.
type ClockStep struct {
	Interval
	Size time.Duration
}

// ClockSteps are the steps of a run, in time order.
type ClockSteps []ClockStep

// BoundLedgerTime returns the interval of the run's clock in which a server may have read
// ledgerTime. It is a single instant unless a step skipped or repeated ledgerTime.
func (steps ClockSteps) BoundLedgerTime(ledgerTime Time) Interval {
	bounds := Interval{ledgerTime, ledgerTime}
	for _, step := range steps {
		bounds = Interval{step.boundTime(bounds.Start).Start, step.boundTime(bounds.End).End}
	}
	return bounds
}

// boundTime bounds the time of an event that would be at unstepped without the step.
func (s ClockStep) boundTime(unstepped Time) Interval {
	stepped := unstepped.Add(-s.Size)
	earlier, later := min(unstepped, stepped), max(unstepped, stepped)
	switch {
	case later < s.Start:
		return Interval{unstepped, unstepped}
	case earlier > s.End:
		return Interval{stepped, stepped}
	}
	return Interval{min(unstepped, max(earlier, s.Start)), max(stepped, min(later, s.End))}
}

// OverlapRange reports whether any step may have occurred in [start, end].
func (steps ClockSteps) OverlapRange(start, end Time) bool {
	return slices.ContainsFunc(steps, func(s ClockStep) bool { return Intervals{s.Interval}.OverlapsRange(start, end) })
}

// SumSizes returns ledger time minus the run's clock after the last step.
func (steps ClockSteps) SumSizes() (sum time.Duration) {
	for _, step := range steps {
		sum += step.Size
	}
	return sum
}
