package server

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// retryDelay separates attempts that failed at once, such as dials to a replica that is down.
	retryDelay = 25 * time.Millisecond
	// streamSilenceTimeout ends a consent stream. Replicas send a message every second.
	streamSilenceTimeout = 5 * time.Second
)

// runHeartbeats keeps the view fresh and the aggregator present until ctx ends.
func (s *server) runHeartbeats(ctx context.Context) {
	failing := false
	for {
		request := &fedfencev1.HeartbeatRequest{KnownPosition: s.view.GetPosition(), NodeTrustPosition: s.config.GetTrustPosition()}
		// An aggregator whose view is stale can neither admit nor coordinate, so it does not claim to be ready.
		if _, fresh := s.view.GetTime(time.Now()); fresh {
			request.Presence = &fedfencev1.AggregatorPresence{
				Name: s.config.Name, PeerAddress: s.config.PeerAddress, DeviceAddress: s.config.Address,
				DeclinesCoordination: s.coordinator.DeclinesCoordination(), SecretGeneration: s.config.GetSecrets().Generation,
			}
			request.Presence.CpuLimit, request.Presence.LinkLimit = s.aggregator.GetResourceLimits()
		}
		requestedAt := time.Now()
		response, err := s.ledger.sendHeartbeat(ctx, request)
		delay := retryDelay
		if err == nil {
			s.applyTrust(response.GetNodeTrust())
			s.view.ConfirmFreshness(response, requestedAt, time.Now())
			s.config.ServerList.ConfirmList(response)
			if request.Presence != nil {
				delay = view.HeartbeatInterval - time.Since(requestedAt)
			}
		}
		if failing != (err != nil) && ctx.Err() == nil {
			failing = !failing
			s.config.Logger.Info("ledger reachability changed", "reachable", !failing, "error", err)
		}
		if timeutil.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// runStream applies the consent stream until ctx ends.
func (s *server) runStream(ctx context.Context) {
	for {
		err := s.followStream(ctx)
		s.config.Logger.Debug("consent stream ended", "position", s.view.GetPosition(), "error", err)
		if timeutil.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}

func (s *server) followStream(ctx context.Context) error {
	replica, ctx, cancel := s.ledger.startCall(ctx, 0)
	defer cancel()
	silence := time.AfterFunc(streamSilenceTimeout, cancel)
	defer silence.Stop()
	stream, err := replica.rounds.Follow(ctx, &fedfencev1.FollowRequest{AfterPosition: s.view.StartStream()})
	if err != nil {
		return err
	}
	defer func() {
		// Close drains the stream, which never ends unless it is cancelled.
		cancel()
		_ = stream.Close()
	}()
	for stream.Receive() {
		silence.Reset(streamSilenceTimeout)
		if err := s.aggregator.ApplyChanges(stream.Msg()); err != nil {
			return fmt.Errorf("apply message from %s: %w", replica.address, err)
		}
	}
	return cmp.Or(stream.Err(), io.EOF)
}
