package config

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	clockSampleCount = 8
	clockTimeout     = 30 * time.Second
	// clockAllowance covers the resolution of ledger time, the error of TrackClock,
	// and the step between two leaders whose clocks are synchronized by NTP.
	clockAllowance = 5 * time.Millisecond
)

// Clock converts between this process's monotonic clock, the run's clock and ledger time.
type Clock struct {
	// Offset is ledger time minus history.ReadClock at measurementTime, to within Uncertainty.
	Offset, Uncertainty time.Duration
	measurementTime     time.Time
	// drift is the gradual change of the offset since then. It is nil on the machine that runs the ledger.
	drift *driftCurve
	// stepSum is ledger time minus the run's clock, as a time.Duration.
	stepSum *atomic.Int64
}

// ConvertToRunTime converts a local time to the run's clock.
func (c Clock) ConvertToRunTime(t time.Time) history.Time {
	return history.ConvertTime(t.Add(c.Offset + c.drift.getValue(t)))
}

func (c Clock) getLedgerOffset(now time.Time) time.Duration {
	return c.Offset + c.drift.getValue(now) + time.Duration(c.stepSum.Load())
}

// ReadLedgerTime returns the current ledger time, whatever this machine's wall clock shows.
func (c Clock) ReadLedgerTime() time.Time {
	now := time.Now()
	return time.UnixMicro(int64(history.ConvertTime(now).Add(c.getLedgerOffset(now))))
}

// ConvertToLocalTime converts a ledger time to a local time with a monotonic reading.
func (c Clock) ConvertToLocalTime(timeMs int64) time.Time {
	now := time.Now()
	return now.Add(history.ConvertLedgerTime(timeMs).Sub(history.ConvertTime(now)) - c.getLedgerOffset(now))
}

// ObserveRequest returns a call option that appends each attempt to request.
func (c Clock) ObserveRequest(request *history.Request) client.CallOption {
	return client.Observe(func(attempt client.Attempt) { request.AppendAttempt(attempt, c.ConvertToRunTime) })
}

// MeasureClock estimates the offset of ledger time from the status read with the
// shortest round trip. A cluster on loopback shares this machine's clock.
func (r *Run) MeasureClock(ctx context.Context) (Clock, error) {
	best := Clock{measurementTime: time.Now(), stepSum: new(atomic.Int64)}
	if node.AreOnLoopback(r.Cluster.Ledgers) {
		best.Offset = readWallClockOffset()
		return best, nil
	}
	operator, err := r.NewClient(pki.RoleOperator, client.Options{})
	if err != nil {
		return Clock{}, err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	best.Uncertainty, best.drift = math.MaxInt64, new(driftCurve)
	for range clockSampleCount {
		offset, halfTrip, err := sampleOffset(ctx, operator)
		if err != nil {
			return Clock{}, err
		}
		if halfTrip+clockAllowance < best.Uncertainty {
			best.Offset, best.Uncertainty = offset, halfTrip+clockAllowance
		}
	}
	return best, nil
}

// sampleOffset returns ledger time minus local time, to within halfTrip.
func sampleOffset(ctx context.Context, operator *client.Client) (offset, halfTrip time.Duration, err error) {
	sendTime := time.Now()
	status, err := operator.GetClusterStatus(ctx)
	if err != nil {
		return 0, 0, fmt.Errorf("read ledger time: %w", err)
	}
	halfTrip = time.Since(sendTime) / 2
	return history.ConvertLedgerTime(cmp.Or(status.GetEstimatedTimeMs(), status.GetTimeMs())).Sub(history.ConvertTime(sendTime.Add(halfTrip))), halfTrip, nil
}
