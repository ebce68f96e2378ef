package server

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// A poll reads every study. With hundreds of them, it sleeps for syncPollIdleFactor times its own duration.
	syncPollInterval, maxSyncPollInterval = 25 * time.Millisecond, 125 * time.Millisecond
	syncPollIdleFactor                    = 100
	syncTimeout                           = 5 * time.Second
)

// runBookingSync replicates appointments until ctx ends. No check-in waits for it.
func (s *server) runBookingSync(ctx context.Context, tasks *errgroup.Group) {
	bookingSync := s.aggregator.NewBookingSync(s.config.Name)
	for interval := syncPollInterval; timeutil.Sleep(ctx, interval) == nil; {
		startTime := time.Now()
		calls := bookingSync.StartCalls()
		interval = min(max(syncPollIdleFactor*time.Since(startTime), syncPollInterval), maxSyncPollInterval)
		for _, call := range calls {
			tasks.Go(func() error {
				if err := bookingSync.FinishCall(call, s.sendSyncCall(ctx, call)); err != nil {
					s.config.Logger.Warn("invalid bookings", "aggregator", call.Coordinator, "error", err)
				}
				return nil
			})
		}
	}
}

// sendSyncCall returns nil if the call fails.
func (s *server) sendSyncCall(ctx context.Context, call round.SyncCall) *fedfencev1.SyncBookingsResponse {
	peer, ok := s.view.GetPresence().FindAggregator(call.Coordinator)
	if !ok || !peer.IsReady() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	response, err := s.peers.getClient(peer).SyncBookings(ctx, call.Request)
	if err != nil {
		s.config.Logger.Debug("bookings not synchronized", "aggregator", peer.Name, "error", err)
	}
	return response
}

func (s *server) reportLoad(load poller.Load) {
	s.aggregator.GetMeter().AddSample(schedule.Sample{
		Interval: load.Interval, InputDelay: load.InputDelay, AcceptedCount: load.AcceptedCount, AcceptQueueLength: load.AcceptQueueLength,
		ReceivedBytes: load.ReceivedBytes, LossCount: load.LossCount,
		RoundTripCount: load.SampleCount, MinRoundTrip: load.MinRoundTrip, MedianRoundTrip: load.RoundTrip,
	})
}
