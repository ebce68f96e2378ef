package server

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	// retryDelay separates attempts that failed at once, such as dials to a replica that is down.
	retryDelay = 25 * time.Millisecond
	// overlapDelay is the longest time between two heartbeats on a slow link.
	overlapDelay = 400 * time.Millisecond
	// streamSilenceTimeout without a byte ends a consent stream. Replicas send a message every second.
	streamSilenceTimeout = 5 * time.Second
)

// runHeartbeats keeps the view fresh and the aggregator present until ctx ends. A slow heartbeat does not
// delay the next: consecutive ones would let the view become stale at a latency of half the freshness bound.
func (s *server) runHeartbeats(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var latestStartTime, confirmedAt time.Time
	// isRequested is set while an upload or a drain waits for the next heartbeat.
	var isRequested bool
	type result struct {
		heartbeatAttempt
		startTime   time.Time
		hasPresence bool
	}
	results, timer, failing := make(chan result), time.NewTimer(0), false
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.quorumReadRequests:
			isRequested = true
			timer.Reset(retryDelay - time.Since(latestStartTime))
		case <-timer.C:
			isRequested = false
			s.logBlockedOperations()
			request := s.newHeartbeatRequest()
			r := result{startTime: time.Now(), hasPresence: request.Presence != nil}
			// Without an answer for this long, the ledger is not merely slow, and more calls would not help.
			if latestStartTime = r.startTime; time.Since(confirmedAt) < 2*view.FreshnessBound {
				timer.Reset(overlapDelay)
			}
			calls.Go(func() {
				r.response, r.requestedAt, r.err = s.ledger.sendHeartbeat(ctx, request)
				select {
				case results <- r:
				case <-ctx.Done():
				}
			})
		case r := <-results:
			if r.err == nil {
				s.contacts.recordAnswer(r.response, r.requestedAt, time.Now())
			}
			delay := retryDelay
			switch {
			case r.err != nil:
			case s.updateDuplicateState(r.response):
				// Without a confirmation the view becomes stale, which stops all admission and coordination.
				delay = view.HeartbeatInterval
			case r.requestedAt.After(confirmedAt):
				confirmedAt = r.requestedAt
				s.applyTrust(r.response)
				s.view.ConfirmFreshness(r.response, r.requestedAt, time.Now())
				s.config.ServerList.ConfirmList(r.response)
				if r.hasPresence {
					delay = time.Until(timeutil.GetNextMultiple(r.requestedAt, view.HeartbeatInterval))
				}
			}
			if isRequested || !r.startTime.Equal(latestStartTime) {
				continue
			}
			if timer.Reset(delay); failing != (r.err != nil) && ctx.Err() == nil {
				failing = !failing
				s.config.Logger.Info("ledger reachability changed", "reachable", !failing, "error", r.err)
			}
		}
	}
}

func (s *server) newHeartbeatRequest() *fedfencev1.HeartbeatRequest {
	request := &fedfencev1.HeartbeatRequest{KnownPosition: s.view.GetPosition(), NodeTrustPosition: s.config.GetTrustPosition()}
	// An aggregator whose view is stale can neither admit nor coordinate, so it does not claim to be ready.
	if _, fresh := s.view.GetTime(time.Now()); fresh {
		request.Presence = s.coordinator.NewPresence()
		s.aggregator.GetReplicator().FillPresence(request.Presence)
		request.Presence.PeerAddress, request.Presence.DeviceAddress = s.config.PeerAddress, s.config.Address
		request.Presence.SecretGeneration = s.config.GetSecrets().Generation
		request.Presence.CertificateSerialNumber = s.config.GetCredential().Leaf.SerialNumber.Bytes()
		request.Presence.CpuLimit, request.Presence.LinkLimit = s.aggregator.GetResourceLimits()
	}
	return request
}

// runStream applies the consent stream until ctx ends.
func (s *server) runStream(ctx context.Context) {
	// The first heartbeat names the preferred replica, and the second moves there, so the snapshots do not all come from one seed.
	for range 2 {
		select {
		case <-s.view.WatchConfirmations():
		case <-ctx.Done():
		}
	}
	for {
		err := s.followStream(ctx)
		s.config.Logger.Debug("consent stream ended", "position", s.view.GetPosition(), "error", err)
		if timeutil.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}

func (s *server) followStream(ctx context.Context) error {
	ctx, cancel := node.WithProgressTimeout(ctx, streamSilenceTimeout)
	defer cancel()
	replica, current := s.ledger.startStream()
	// A long transfer delays heartbeats, and must not start over at another replica for that.
	// The stream therefore follows the current replica only while the view has a position at which to resume.
	position, stopWatching := s.view.StartStream(), func() bool { return false }
	if position > 0 {
		stopWatching = context.AfterFunc(current, cancel)
	}
	defer func() { stopWatching() }()
	stream, err := replica.rounds.Follow(ctx, &fedfencev1.FollowRequest{AfterPosition: position, AcceptsMandateBlocks: true})
	if err != nil {
		return err
	}
	defer func() {
		// Close drains the stream, which never ends unless it is cancelled.
		cancel()
		_ = stream.Close()
	}()
	for stream.Receive() {
		if stopWatching(); stream.Msg().Position != nil {
			stopWatching = context.AfterFunc(current, cancel)
		}
		if err := s.aggregator.ApplyChanges(stream.Msg()); err != nil {
			return fmt.Errorf("apply message from %s: %w", replica.address, err)
		}
	}
	return cmp.Or(stream.Err(), io.EOF)
}
