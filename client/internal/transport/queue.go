package transport

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// queueTimeoutFactor times the attempt timeout bounds the wait for a pooled connection.
	queueTimeoutFactor = 60
	// evictionsPerFailure queued attempts fail with each unanswered one, and so move to
	// other servers. Failing the whole queue would let a backlog's retries take all CPU time.
	evictionsPerFailure = 4
	// Audits may occupy one in auditShareDivisor of a replica's connections. A busy
	// replica delays them, and revocations would otherwise wait behind them.
	auditShareDivisor = 8
)

var errQueueTimeout = errors.New("no pooled connection became free")

// attemptQueue bounds the pooled attempts in progress at one server.
type attemptQueue struct {
	// slots has one element per attempt in progress, and evictions one per queued attempt that may fail.
	slots, evictions chan struct{}
	// waiterCount attempts wait for a slot.
	waiterCount atomic.Int64
	// lastFailure is the last attempt that got no answer.
	lastFailure atomic.Pointer[Attempt]
}

func newAttemptQueue(slotCount int) *attemptQueue {
	return &attemptQueue{slots: make(chan struct{}, slotCount), evictions: make(chan struct{}, slotCount*evictionsPerFailure)}
}

// listQueues returns the queues of a pooled attempt at target, in the order in which it takes their slots.
func (c *Call) listQueues(target *Server) []*attemptQueue {
	if c.IsAudit {
		return []*attemptQueue{target.auditQueue, target.queue}
	}
	return []*attemptQueue{target.queue}
}

// sendPooledAttempt waits for a connection before it signs the request or starts its
// timeout. Otherwise a backlog would never drain: each queued attempt would time out,
// close the connection that it had just received, and sign again.
func (r *retryState) sendPooledAttempt(ctx context.Context, target *Server, limits attemptLimits, result *attemptResult) {
	queues, queueTimeout := r.listQueues(target), queueTimeoutFactor*r.transport.options.AttemptTimeout
	// A read has no overlapping attempts, so it must leave the queues of the preferred gateways to reach a voter.
	if !isVoter(target) && !r.IsConsentWrite && !r.Pinned && r.MaxAttempts == 0 && result.Number <= maxOpenAttemptCount {
		queueTimeout = r.transport.options.AttemptTimeout
	}
	for _, queue := range queues {
		err := queue.acquireSlot(ctx, result.StartTime, queueTimeout, limits)
		result.SendTime = time.Now()
		if err != nil {
			result.ReplyTime, result.Answered, result.Err, result.isRetryable = result.SendTime, false, err, true
			return
		}
		defer queue.releaseSlot()
	}
	r.sendAttempt(newAttemptContext(ctx, target, target.pooledLink, limits), result)
	if !result.Answered && (ctx.Err() == nil || result.wasSlow) {
		for _, queue := range queues {
			queue.recordFailure(result.Attempt)
		}
	}
}

func (q *attemptQueue) recordFailure(failure Attempt) {
	q.lastFailure.Store(&failure)
	for range evictionsPerFailure {
		select {
		case q.evictions <- struct{}{}:
		default:
		}
	}
}

// acquireSlot may fail if the server leaves another attempt unanswered after startTime. The wait counts toward limits.slowTimeout.
func (q *attemptQueue) acquireSlot(ctx context.Context, startTime time.Time, timeout time.Duration, limits attemptLimits) error {
	select {
	case q.slots <- struct{}{}:
		return nil
	default:
	}
	q.waiterCount.Add(1)
	defer q.waiterCount.Add(-1)
	if limits.onSlow != nil {
		defer time.AfterFunc(limits.slowTimeout, limits.onSlow).Stop()
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case q.slots <- struct{}{}:
	case <-timer.C:
		return errQueueTimeout
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if failure := q.lastFailure.Load(); failure != nil && failure.ReplyTime.After(startTime) {
		select {
		case <-q.evictions:
			q.releaseSlot()
			return fmt.Errorf("queued behind a failed request: %w", failure.Err)
		default:
		}
	}
	return nil
}

// getBacklog returns the number of attempts that must end before a new one gets a slot.
func (q *attemptQueue) getBacklog() int64 {
	if len(q.slots) < cap(q.slots) {
		return 0
	}
	return 1 + q.waiterCount.Load()
}

func (q *attemptQueue) releaseSlot() { <-q.slots }
