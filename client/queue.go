package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// queueTimeoutFactor times the attempt timeout bounds the wait for a pooled connection.
const queueTimeoutFactor = 10

var errQueueTimeout = errors.New("no pooled connection became free")

// sendPooledAttempt waits for a connection before it signs the request or starts its
// timeout. Otherwise a backlog would never drain: each queued attempt would time out,
// close the connection that it had just received, and sign again.
func (c *Client) sendPooledAttempt(ctx context.Context, call *call, target *server, attempt *Attempt, send func(*attemptContext) error) (retryable bool) {
	if err := target.acquireSlot(ctx, attempt.SendTime, queueTimeoutFactor*c.options.AttemptTimeout); err != nil {
		attempt.ReplyTime, attempt.Answered, attempt.Err = time.Now(), false, err
		return true
	}
	defer target.releaseSlot()
	retryable = c.sendAttempt(ctx, call, target, attempt, send)
	if !attempt.Answered && ctx.Err() == nil {
		target.lastFailure.Store(new(*attempt))
	}
	return retryable
}

// acquireSlot fails if the server leaves an attempt unanswered during the wait. The
// whole queue of a stalled server thus moves to the others after one attempt timeout.
func (s *server) acquireSlot(ctx context.Context, startTime time.Time, timeout time.Duration) error {
	select {
	case s.slots <- struct{}{}:
		return nil
	default:
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case s.slots <- struct{}{}:
	case <-timer.C:
		return errQueueTimeout
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if failure := s.lastFailure.Load(); failure != nil && failure.ReplyTime.After(startTime) {
		s.releaseSlot()
		return fmt.Errorf("queued behind a failed request: %w", failure.Err)
	}
	return nil
}

func (s *server) releaseSlot() { <-s.slots }
