package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"
)

var errAttemptSuperseded = fmt.Errorf("another replica answered first: %w", context.Canceled)

const (
	// maxOpenAttemptCount keeps a backlog's connections from growing with the number of gateways.
	maxOpenAttemptCount = 3
	// queueTimeoutDoublings lengthen the timeout of a TLS handshake, which waits in the queue of a busy replica.
	queueTimeoutDoublings = 4
	// The extended attempt's dial timeout grows slowly, because an outage is likelier than a round trip above it.
	timeoutsPerDialDoubling = 16
	// The bound of a write's retry delay is its age divided by writeAgeDivisor, at most maxWriteRetryBound.
	writeAgeDivisor    = 8
	maxWriteRetryBound = 2 * time.Second
	// While a majority is down, the bound is outageRetryBound if one replica holds the write, and replicatedRetryBound if more do.
	// Those commit it when the majority returns. Unless all of them fail too, another attempt only competes with that backlog.
	outageRetryBound     = 3 * time.Second
	replicatedRetryBound = 9 * time.Second
)

// openAttempts are the overlapping attempts of a consent write, at most one per replica.
//
// A write waits on open connections, which cost no traffic, and the replicas decide when to serve
// them. Only a replica whose queue is full imposes a long delay between attempts. See journal/decisions/write-backlog.md.
type openAttempts struct {
	*retryState
	startTime time.Time
	// confirmationDeadline ends the validity of the latest probe in which a gateway reported a leader.
	confirmationDeadline time.Time
	rotation             *writeRotation
	// extendedIndex is the replica of the only attempt with the longest timeout, or -1. That attempt keeps
	// its position in the replica's queue. The others are replaced sooner, in case an outage has lost it.
	extendedIndex int
	// connectedTimeoutCount counts the timeouts of attempts that had a TCP connection.
	connectedTimeoutCount int
	// wasRefused is set once a replica has answered with a retryable error.
	wasRefused bool
	// isMajorityDown is set while the last attempts at most voters were refused connections. That explains the others' silence.
	isMajorityDown atomic.Bool
	results        chan attemptResult
	slowSignals    chan struct{}
	// race is nil unless the write may hedge a handshake.
	race     *handshakeRace
	isHedged bool
	// wasFirstSuperseded is set once the first attempt has lost the race. No observer sees it, so its hedge reports its start.
	wasFirstSuperseded bool
	// deferredTime is when an attempt starts that the backoff has delayed.
	deferredTime <-chan time.Time
}

// runOverlappingAttempts starts another attempt whenever one fails or is slow.
// Replacing a slow attempt would discard its progress and its position in the replica's queue.
func (r *retryState) runOverlappingAttempts(parent context.Context, hasManyGateways bool) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	o := &openAttempts{
		retryState: r, startTime: time.Now(), rotation: newWriteRotation(r.servers, hasManyGateways), extendedIndex: -1,
		results: make(chan attemptResult), slowSignals: make(chan struct{}, 1),
	}
	if r.Pinned {
		o.rotation.idleIndexes = []int{0}
	}
	hedgeTime := o.scheduleHedge()
	o.startAttempt(ctx, hedgeLimits{race: o.race})
	var retryTime, overdueTime, thirdAttemptTime, probeTime <-chan time.Time
	var probeResults <-chan probeResult
	var probeStartTime time.Time
	var probeCount int
	if hasManyGateways {
		overdueTime = time.After(r.transport.getSlowLinkTimeout())
		// A pool bounds its connections to each voter, so it cannot flood them. The first probe is early, because
		// gateways that shed connections send a write to the voters before it is overdue.
		if r.Link != nil {
			probeTime = time.After(o.getSlowTimeout())
		}
	}
	replaced := r.anchor.replaced
	var retryDeadline time.Time
	var final *attemptResult
	var hasSlowAttempt bool
	for o.rotation.countOpenAttempts() > 0 || (ctx.Err() == nil && r.attemptCount != r.MaxAttempts) {
		var done <-chan struct{}
		if o.rotation.countOpenAttempts() == 0 {
			done = ctx.Done()
		}
		var dueProbeTime <-chan time.Time
		if len(o.rotation.openGatewayIndexes) > 0 {
			dueProbeTime = probeTime
		}
		select {
		case <-done:
		case <-replaced:
			replaced = nil
			cancel(errClusterChanged)
		case <-hedgeTime:
			hedgeTime = o.startHedge(ctx)
		case <-o.slowSignals:
			hasSlowAttempt = true
			// A hedge is an early second attempt, and does not advance the third.
			if remaining := 2*o.getSlowTimeout() - time.Since(o.startTime); remaining > 0 && o.isHedged && o.rotation.countOpenAttempts() > 1 {
				thirdAttemptTime = time.After(remaining)
			} else {
				o.startAttempt(ctx, hedgeLimits{})
			}
		case <-thirdAttemptTime:
			thirdAttemptTime = nil
			o.startAttempt(ctx, hedgeLimits{})
		case <-dueProbeTime:
			probeStartTime, probeResults = time.Now(), o.startProbe(ctx)
		case probe := <-probeResults:
			if probeCount++; probe.isAnswered && probeCount < maxProbeCount {
				probeTime = time.After(time.Until(probeStartTime.Add(r.transport.getProbeInterval())))
			}
			if probe.hasLeader {
				o.confirmationDeadline = probeStartTime.Add(r.transport.getSlowLinkTimeout())
				overdueTime = time.After(time.Until(o.confirmationDeadline))
			}
		case <-o.deferredTime:
			o.startAttempt(ctx, hedgeLimits{})
		case <-overdueTime:
			o.startAttempt(ctx, hedgeLimits{})
		case <-retryTime:
			retryTime = nil
			o.startAttempt(ctx, hedgeLimits{})
		case result := <-o.results:
			o.closeAttempt(&result)
			if errors.Is(result.Err, errHandshakeSuperseded) {
				// It has sent no request. An attempt signals only once that it is slow, and this one may have prevented the next attempt then.
				if hasSlowAttempt && thirdAttemptTime == nil {
					thirdAttemptTime = time.After(o.getSlowTimeout())
				}
				continue
			}
			if !result.isRetryable && final == nil {
				final = &result
				cancel(errAttemptSuperseded)
				continue
			}
			if result.Err == nil && final.Err != nil {
				*final, result = result, *final // A receipt proves the commit, whatever another replica answered.
			}
			r.recordResult(ctx, result)
			o.isMajorityDown.Store(o.countStoppedVoters() >= o.rotation.majorityCount)
			if deadline := time.Now().Add(o.computeWriteDelay(result.Attempt)); retryTime == nil || deadline.Before(retryDeadline) {
				retryTime, retryDeadline = time.After(time.Until(deadline)), deadline
			}
		}
	}
	if final == nil {
		return r.newUnavailableError(parent)
	}
	if r.recordResult(ctx, *final); final.Err == nil && r.Link == nil {
		r.transport.hedges.recordWrite(final.ReplyTime.Sub(final.SendTime))
	}
	return final.Err
}

// startAttempt does nothing if the call has ended, or if no replica or attempt is left.
func (o *openAttempts) startAttempt(ctx context.Context, hedge hedgeLimits) {
	if ctx.Err() != nil || (o.MaxAttempts > 0 && o.attemptCount == o.MaxAttempts) {
		return
	}
	if delay := o.backoff.getDelay(o.rotation.countOpenAttempts() > 0); delay > 0 {
		o.deferredTime = time.After(delay)
		return
	}
	timeout := o.transport.getSlowLinkTimeout()
	index := o.rotation.takeServer(time.Since(o.startTime) >= timeout, time.Now().Before(o.confirmationDeadline))
	if index < 0 {
		return
	}
	limits := attemptLimits{
		dialTimeout: timeout, handshakeTimeout: GrowTimeout(timeout, queueTimeoutDoublings+o.connectedTimeoutCount),
		replyTimeout: GrowTimeout(timeout, o.connectedTimeoutCount) + o.ExtraTimeout,
		slowTimeout:  o.getSlowTimeout(), onSlow: o.signalSlowAttempt,
		// One refusal tells the caller the cause of the delay. Each further one would only cost a handshake.
		waitsForMajority: o.wasRefused || o.rotation.countOpenAttempts() > 1 && hedge.race == nil, isMajorityDown: &o.isMajorityDown, hedgeLimits: hedge,
	}
	if !isVoter(o.servers[index]) && len(o.rotation.openGatewayIndexes) > 1 {
		// Only one attempt waits in a gateway's queue, so that the others can go to voters.
		limits.handshakeTimeout = timeout
	} else if o.extendedIndex < 0 && !o.Pinned && len(o.servers) > 1 {
		o.extendedIndex, limits.dialTimeout = index, GrowTimeout(timeout, o.timeoutCount/timeoutsPerDialDoubling)
		limits.handshakeTimeout = GrowTimeout(timeout, maxTimeoutDoublings)
		limits.replyTimeout = limits.handshakeTimeout + o.ExtraTimeout
	}
	if waitTimeout := o.transport.options.WriteWaitTimeout; waitTimeout > 0 {
		maxTimeout := max(timeout, waitTimeout-time.Since(o.startTime))
		limits.dialTimeout, limits.handshakeTimeout = min(limits.dialTimeout, maxTimeout), min(limits.handshakeTimeout, maxTimeout)
		limits.replyTimeout = min(limits.replyTimeout, maxTimeout+o.ExtraTimeout)
	}
	o.attemptCount++
	go func(number int) { o.results <- o.runAttempt(ctx, index, number, limits) }(o.attemptCount)
}

func (o *openAttempts) getSlowTimeout() time.Duration {
	return o.transport.options.AttemptTimeout*3/4 + o.ExtraTimeout
}

func (o *openAttempts) countStoppedVoters() (count int) {
	for index, err := range o.serverErrors {
		if isVoter(o.servers[index]) && errors.Is(err, syscall.ECONNREFUSED) {
			count++
		}
	}
	return count
}

func (o *openAttempts) computeWriteDelay(failed Attempt) time.Duration {
	bound := min(time.Since(o.startTime)/writeAgeDivisor, maxWriteRetryBound)
	if openCount := o.rotation.countOpenAttempts(); o.isMajorityDown.Load() && openCount > 1 && !errors.Is(failed.Err, errAttemptTimeout) {
		return replicatedRetryBound - rand.N(time.Second)
	} else if o.isMajorityDown.Load() && openCount == 1 {
		bound = outageRetryBound
	}
	if bound <= firstRetryBound || errors.Is(failed.Err, errAttemptTimeout) {
		return o.computeDelay(failed)
	}
	return bound/2 + rand.N(bound/2)
}

func (o *openAttempts) signalSlowAttempt() {
	select {
	case o.slowSignals <- struct{}{}:
	default:
	}
}

func (o *openAttempts) closeAttempt(result *attemptResult) {
	if number := result.Number - o.earlierAttemptCount; number == 1 {
		o.wasFirstSuperseded = errors.Is(result.Err, errHandshakeSuperseded)
	} else if number == 2 && o.wasFirstSuperseded {
		result.StartTime = o.startTime
	}
	o.rotation.returnServer(result.serverIndex)
	o.wasRefused = o.wasRefused || result.Answered
	if o.extendedIndex == result.serverIndex {
		o.extendedIndex = -1
	}
	if result.wasDialed && errors.Is(result.Err, errAttemptTimeout) {
		o.connectedTimeoutCount++
	}
}
