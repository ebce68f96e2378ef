package config

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	clockSampleCount = 8
	clockTimeout     = 30 * time.Second
	// clockAllowance covers the resolution of ledger time, the error of TrackDrift,
	// and the step between two leaders whose clocks are synchronized by NTP.
	clockAllowance = 5 * time.Millisecond
)

// Clock converts between this process's monotonic clock and ledger time. The
// zero value is exact on the machine that runs the ledger.
type Clock struct {
	// Offset is ledger time minus local time at the measurement, to within Uncertainty.
	Offset, Uncertainty time.Duration
	// drift is the change of the offset since then. It is nil for the zero Clock.
	drift *driftCurve
}

// ConvertToLedgerTime converts a local time to ledger time.
func (c Clock) ConvertToLedgerTime(t time.Time) history.Time {
	return history.ConvertTime(t.Add(c.Offset + c.drift.getValue(t)))
}

// ConvertToLocalTime converts a ledger time to a local time with a monotonic reading.
func (c Clock) ConvertToLocalTime(t history.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(c.ConvertToLedgerTime(now)))
}

// ObserveRequest returns a call option that appends each attempt to request.
func (c Clock) ObserveRequest(request *history.Request) client.CallOption {
	return client.Observe(func(attempt client.Attempt) { request.AppendAttempt(attempt, c.ConvertToLedgerTime) })
}

// WaitUntil returns at ledger time t, or with the error of ctx.
func (c Clock) WaitUntil(ctx context.Context, t history.Time) error {
	return timeutil.Sleep(ctx, time.Until(c.ConvertToLocalTime(t)))
}

// MeasureClock estimates the offset of ledger time from the status read with the
// shortest round trip. A cluster on loopback shares this machine's clock.
func (r *Run) MeasureClock(ctx context.Context) (Clock, error) {
	isRemote := func(server protocol.Server) bool {
		address, err := netip.ParseAddrPort(server.Address)
		return err != nil || !address.Addr().IsLoopback()
	}
	if !slices.ContainsFunc(r.Cluster.Ledgers, isRemote) {
		return Clock{}, nil
	}
	operator, err := r.NewClient(pki.RoleOperator, client.Options{})
	if err != nil {
		return Clock{}, err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	best := Clock{Uncertainty: math.MaxInt64}
	for range clockSampleCount {
		offset, halfTrip, err := sampleOffset(ctx, operator)
		if err != nil {
			return Clock{}, err
		}
		if halfTrip+clockAllowance < best.Uncertainty {
			best = Clock{Offset: offset, Uncertainty: halfTrip + clockAllowance, drift: new(driftCurve)}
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
	return history.ConvertLedgerTime(status.GetTimeMs()).Sub(history.ConvertTime(sendTime.Add(halfTrip))), halfTrip, nil
}
