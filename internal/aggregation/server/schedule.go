package server

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const pushTimeout = 5 * time.Second

// runBookingSync replicates appointments until ctx ends. No check-in waits for it.
func (s *server) runBookingSync(ctx context.Context, tasks *errgroup.Group) {
	for {
		calls, intervalMs := s.bookingSync.StartCalls()
		for _, call := range calls {
			tasks.Go(func() error { s.pushBookings(ctx, call); return nil })
		}
		if timeutil.Sleep(ctx, time.Duration(intervalMs)*time.Millisecond) != nil {
			return
		}
	}
}

func (s *server) pushBookings(ctx context.Context, call round.PushCall) {
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	response, err := s.peers.getClient(call.Peer).PushBookings(ctx, call.Request)
	if err != nil {
		s.config.Logger.Debug("bookings not pushed", "aggregator", call.Peer.Name, "error", err)
	}
	s.bookingSync.FinishCall(call, response)
}

func (s *server) reportLoad(load poller.Load) {
	var ledgerLoad schedule.LedgerLoad
	if load.AcceptedCount > 0 || load.ReceivedBytes > 0 {
		ledgerLoad = s.loads.measureLoad(time.Now())
	}
	s.aggregator.GetMeter().AddSample(schedule.Sample{
		Interval: load.Interval, InputDelay: load.InputDelay, AcceptedCount: load.AcceptedCount, AcceptQueueLength: load.AcceptQueueLength,
		ReceivedBytes: load.ReceivedBytes, LossCount: load.LossCount, Ledger: ledgerLoad,
		RoundTripCount: load.SampleCount, MinRoundTrip: load.MinRoundTrip, MedianRoundTrip: load.RoundTrip,
	})
}
