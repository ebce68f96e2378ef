package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

var errAttemptSuperseded = fmt.Errorf("another replica answered first: %w", context.Canceled)

const (
	// maxOpenAttemptCount keeps a backlog's connections from growing with the number of gateways.
	maxOpenAttemptCount = 3
	unreachableCount    = math.MaxInt
)

// openAttempts are the overlapping attempts of a consent write, at most one per replica.
type openAttempts struct {
	*retryState
	isOpen    []bool
	openCount int
	// extendedIndex is the replica of the only attempt whose handshake timeout has grown, or -1.
	// The others are replaced quickly, so that the write resumes soon after an outage.
	extendedIndex int
	// replyTimeoutCount counts the timeouts of attempts that a replica had accepted.
	replyTimeoutCount int
	// congestionCounts has, for each replica, the consecutive handshakes that failed
	// through overload, or unreachableCount after any other failure to connect.
	congestionCounts []int
	results          chan attemptResult
	slowSignals      chan struct{}
}

// runOverlappingAttempts starts another attempt whenever one fails or is slow.
// Replacing a slow attempt would discard its progress and its position in the replica's queue.
func (r *retryState) runOverlappingAttempts(parent context.Context) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	o := &openAttempts{
		retryState: r, isOpen: make([]bool, len(r.servers)), congestionCounts: make([]int, len(r.servers)), extendedIndex: -1,
		results: make(chan attemptResult), slowSignals: make(chan struct{}, 1),
	}
	o.startAttempt(ctx)
	var retryTime <-chan time.Time
	var final *attemptResult
	for o.openCount > 0 || (ctx.Err() == nil && r.attemptCount != r.maxAttempts) {
		var done <-chan struct{}
		if o.openCount == 0 {
			done = ctx.Done()
		}
		select {
		case <-done:
		case <-o.slowSignals:
			if o.getCongestionLevel() == 0 {
				o.startAttempt(ctx)
			} else if retryTime == nil {
				retryTime = time.After(o.computeCongestionDelay())
			}
		case <-retryTime:
			retryTime = nil
			o.startAttempt(ctx)
		case result := <-o.results:
			o.closeAttempt(result)
			if !result.isRetryable && final == nil {
				final = &result
				cancel(errAttemptSuperseded)
				continue
			}
			if result.Err == nil && final.Err != nil {
				*final, result = result, *final // A receipt proves the commit, whatever another replica answered.
			}
			r.recordResult(ctx, result)
			if retryTime == nil {
				retryTime = time.After(o.computeWriteDelay(result.Attempt))
			}
		}
	}
	if final == nil {
		return r.newUnavailableError(parent)
	}
	r.recordResult(ctx, *final)
	return final.Err
}

// startAttempt does nothing if the call has ended, or if no replica or attempt is left.
func (o *openAttempts) startAttempt(ctx context.Context) {
	isFull := o.openCount == min(len(o.servers), maxOpenAttemptCount) || o.pinned && o.openCount > 0
	// A write that two gateways hold waits for the ledger, and a third copy would only add to its backlog.
	isFull = isFull || o.avoidsVoters() && o.countConnectedGateways() >= 2
	if ctx.Err() != nil || isFull || (o.maxAttempts > 0 && o.attemptCount == o.maxAttempts) {
		return
	}
	index := o.selectNextServer()
	for o.isOpen[index] {
		index = o.selectNextServer()
	}
	timeout := o.client.getSlowLinkTimeout()
	limits := attemptLimits{
		handshakeTimeout: timeout, replyTimeout: growTimeout(timeout, o.replyTimeoutCount) + o.extraTimeout,
		slowTimeout: o.client.options.AttemptTimeout*3/4 + o.extraTimeout, onSlow: o.signalSlowAttempt, hasFixedDialTimeout: true,
	}
	if o.extendedIndex < 0 && o.timeoutCount > 0 {
		o.extendedIndex, limits.handshakeTimeout = index, growTimeout(timeout, o.timeoutCount)
	}
	o.isOpen[index] = true
	o.openCount++
	o.attemptCount++
	go func(number int) { o.results <- o.runAttempt(ctx, index, number, limits) }(o.attemptCount)
}

func (o *openAttempts) computeWriteDelay(failed Attempt) time.Duration {
	switch {
	case o.getCongestionLevel() > 0:
		return o.computeCongestionDelay()
	case o.openCount > 0 && o.failureCount > 1:
		// A stopped replica refuses at once, and every waiting write would keep asking it.
		return time.Second
	}
	return o.computeDelay(failed)
}

// getCongestionLevel is 0 unless maxOpenAttemptCount replicas, or all reachable ones, are overloaded.
func (o *openAttempts) getCongestionLevel() int {
	var reachableCount, overloadedCount, failureCount int
	for _, count := range o.congestionCounts {
		if count != unreachableCount {
			reachableCount, overloadedCount, failureCount = reachableCount+1, overloadedCount+min(count, 1), failureCount+count
		}
	}
	if requiredCount := max(1, min(reachableCount, maxOpenAttemptCount)); overloadedCount >= requiredCount {
		return failureCount / requiredCount
	}
	return 0
}

// computeCongestionDelay backs off exponentially. With an attempt per second from every
// waiting write, a backlog fills the replicas' links, and no write commits at all.
func (o *openAttempts) computeCongestionDelay() time.Duration {
	return minRetryDelay + rand.N(growTimeout(time.Second, 2*o.getCongestionLevel()))
}

func (o *openAttempts) signalSlowAttempt() {
	select {
	case o.slowSignals <- struct{}{}:
	default:
	}
}

func (o *openAttempts) closeAttempt(result attemptResult) {
	o.isOpen[result.serverIndex] = false
	o.openCount--
	switch count := &o.congestionCounts[result.serverIndex]; {
	case result.wasCongested:
		*count = *count%unreachableCount + 1
	case result.wasConnected:
		*count = 0
	case *count == 0 || !errors.Is(result.Err, errAttemptTimeout):
		*count = unreachableCount
	}
	if o.extendedIndex == result.serverIndex {
		o.extendedIndex = -1
	}
	if result.wasConnected && errors.Is(result.Err, errAttemptTimeout) {
		o.replyTimeoutCount++
	}
}
