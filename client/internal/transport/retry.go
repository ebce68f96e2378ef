package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	MinRetryDelay = 100 * time.Millisecond
	// firstRetryBound is the initial upper bound of the random retry delay.
	firstRetryBound = 500 * time.Millisecond
	// maxTimeoutDoublings bounds the growth of a call's timeout and retry delay.
	maxTimeoutDoublings = 5
)

// SendFunc makes one attempt.
type SendFunc func(*AttemptContext) error

// attemptResult is an Attempt with what the retry policy needs to know of it.
type attemptResult struct {
	Attempt
	serverIndex                                            int
	isRetryable, wasDialed, wasSlow, wasShed, hasDelivered bool
	needsStatement                                         bool
	retryDelay, holdDelay                                  time.Duration
}

// retryState is the progress of one call.
type retryState struct {
	Call
	transport *Transport
	send      SendFunc
	anchor    *trustAnchor
	// earlierAttemptCount attempts preceded the latest statement.
	earlierAttemptCount int
	// unreachableCount counts the consecutive attempts that reached no replica.
	unreachableCount int
	// servers is in the order of the attempts.
	servers []*Server
	// rotationIndex counts the servers that the rotation has passed.
	rotationIndex, attemptCount int
	// failureCount and timeoutCount grow the retry delay and the timeout.
	failureCount, timeoutCount int
	congestionCount            int
	serverErrors               []error
	backoff                    overloadBackoff
}

// RetryCall runs send until it succeeds, fails with a final error, or ctx ends.
func (t *Transport) RetryCall(ctx context.Context, call Call, options []CallOption, send SendFunc) error {
	r := &retryState{Call: call, transport: t, send: send}
	for _, option := range options {
		option(&r.Call)
	}
	for {
		err := r.runAttempts(ctx)
		if _, isUnavailable := errors.AsType[*UnavailableError](err); !isUnavailable || !r.anchor.isReplaced() || ctx.Err() != nil {
			return err
		}
		// The failures so far say nothing of the new servers, so the limits of the call start again.
		r = &retryState{Call: r.Call, transport: t, send: send, earlierAttemptCount: r.earlierAttemptCount + r.attemptCount}
	}
}

// runAttempts also ends with an UnavailableError when a statement replaces the servers.
func (r *retryState) runAttempts(ctx context.Context) (err error) {
	known := r.transport.Directory.current.Load()
	r.anchor, r.backoff.startTime = known.anchor, time.Now()
	group := known.ledgers
	if r.IsDeviceCall {
		group = known.aggregators
	}
	// Voters store the models, which only callers with a credential transfer.
	prefersGateways := r.transport.options.Credential == nil || r.IsConsentWrite || r.IsAudit
	if r.servers, err = r.orderServers(group, prefersGateways); err != nil {
		return err
	}
	ctx, releaseSocket := r.preferNearSite(ctx)
	defer releaseSocket()
	if r.nearSite != "" {
		r.servers, _ = r.orderServers(group, prefersGateways) // Only FirstServer can fail.
	}
	// A busy replica delays the handshake of an audit as it does that of a write, and a timeout would only lose its turn.
	if (r.IsConsentWrite || r.IsAudit && r.Link != nil) && r.MaxAttempts != 1 {
		return r.runOverlappingAttempts(ctx, group.hasManyGateways())
	}
	for ctx.Err() == nil {
		if r.CheckAttempt != nil {
			if err := r.CheckAttempt(ctx); err != nil {
				return err
			}
		}
		r.attemptCount++
		result := r.runAttempt(ctx, r.selectNextServer(), r.attemptCount, r.computeLimits())
		r.recordResult(ctx, result)
		if r.ConfirmsDecline && IsDeclinedHandshake(result.Err) && r.attemptCount == 1 && r.MaxAttempts != 1 && len(r.servers) > 1 && !r.Pinned {
			continue
		}
		if !result.isRetryable {
			return result.Err
		}
		isOverdue := !r.TimeoutDeadline.IsZero() && result.ReplyTime.After(r.TimeoutDeadline) && errors.Is(result.Err, errAttemptTimeout)
		if isOverdue || r.anchor.isReplaced() || r.isCongested() || r.attemptCount == r.MaxAttempts || (r.RetryBudget > 0 && r.failureCount == r.RetryBudget) {
			return r.newUnavailableError(ctx)
		}
		_ = timeutil.Sleep(ctx, max(r.computeDelay(result.Attempt), time.Until(r.backoff.retryTime)))
	}
	return r.newUnavailableError(ctx)
}

func (r *retryState) isCongested() bool {
	return r.CongestionBudget > 0 && r.congestionCount == r.CongestionBudget
}

func (r *retryState) selectNextServer() int {
	if r.Pinned {
		return 0
	}
	r.rotationIndex++
	return (r.rotationIndex - 1) % len(r.servers)
}

func (r *retryState) computeLimits() attemptLimits {
	timeout := GrowTimeout(r.transport.options.AttemptTimeout, r.timeoutCount)
	// With time to spare, TCP's retransmission of a lost packet costs less than a new connection.
	timeout = max(timeout, min(r.getRemainingTime()/16, r.transport.getSlowLinkTimeout()))
	if r.congestionCount == r.CongestionBudget-1 {
		// The last attempt keeps its position in the server's queue while a reply is still useful.
		timeout = max(timeout, r.transport.getSlowLinkTimeout(), min(r.getRemainingTime(), r.transport.options.AttemptTimeout<<maxTimeoutDoublings))
	}
	limits := attemptLimits{handshakeTimeout: timeout, replyTimeout: timeout + r.ExtraTimeout}
	// No longer timeout follows the last attempt, so it must allow for the slowest link.
	if r.attemptCount == r.MaxAttempts && cmp.Or(r.Link, r.servers[0].pooledLink).GetRoundTrip() == 0 {
		limits.handshakeTimeout = max(timeout, r.transport.getSlowLinkTimeout())
	}
	return limits
}

// getSlowLinkTimeout returns 3.5 s by default, which exceeds the longest supported round trip.
func (t *Transport) getSlowLinkTimeout() time.Duration { return t.options.AttemptTimeout * 7 / 2 }

// getRemainingTime is negative for a call without a TimeoutDeadline.
func (c *Call) getRemainingTime() time.Duration { return time.Until(c.TimeoutDeadline) }

func GrowTimeout(timeout time.Duration, expiryCount int) time.Duration {
	return timeout << min(expiryCount, maxTimeoutDoublings)
}

// runAttempt changes only atomic fields of r, so attempts may overlap.
func (r *retryState) runAttempt(ctx context.Context, serverIndex, number int, limits attemptLimits) attemptResult {
	target, now := r.servers[serverIndex], time.Now()
	if !r.IsDeviceCall {
		limits.purposeALPN, limits.backoff = r.getPurposeALPN(), &r.backoff
	}
	result := attemptResult{
		Attempt:     Attempt{Operation: r.Operation, Server: target.Name, Number: r.earlierAttemptCount + number, StartTime: now, SendTime: now, Answered: true},
		serverIndex: serverIndex,
	}
	if r.Link == nil {
		r.sendPooledAttempt(ctx, target, limits, &result)
	} else {
		r.sendAttempt(newAttemptContext(ctx, target, r.Link, limits), &result)
	}
	if result.needsStatement && !r.anchor.isReplaced() {
		_ = r.transport.fetchStatement(ctx, target.Address)
	}
	return result
}

// sendAttempt fills in the outcome of result.
func (r *retryState) sendAttempt(attempt *AttemptContext, result *attemptResult) {
	err := r.send(attempt)
	result.ReplyTime, result.WasResent = time.Now(), attempt.wasResent
	if err != nil {
		result.Answered, result.isRetryable, result.Err = classifyError(err)
	}
	if !result.Answered && attempt.Err() != nil {
		result.Err = context.Cause(attempt)
	}
	attempt.ReleaseResources()
	result.needsStatement = attempt.isStatementOutdated
	result.wasSlow, result.hasDelivered = attempt.isSlow, attempt.hasDelivered
	result.wasDialed, result.wasShed = attempt.wasDialed, attempt.wasShed
	result.retryDelay, result.holdDelay = attempt.retryDelay, attempt.holdDelay
}

func (r *retryState) recordResult(ctx context.Context, result attemptResult) {
	for _, observe := range []func(Attempt){r.transport.options.Observer, r.Observer} {
		if observe != nil {
			observe(result.Attempt)
		}
	}
	if !result.isRetryable {
		if result.Answered {
			r.recordAnsweringSite(r.servers[result.serverIndex].Site)
		}
		return
	}
	r.failureCount++
	r.backoff.recordFailure(result)
	if errors.Is(result.Err, errAttemptTimeout) {
		r.timeoutCount++
		r.congestionCount++
	} else if result.wasShed {
		r.congestionCount++
	}
	if result.hasDelivered || IsRefusal(result.Err, protocol.CodeNoOpenRound) {
		r.failureCount, r.timeoutCount = 0, 0
	}
	if r.serverErrors == nil {
		r.serverErrors = make([]error, len(r.servers))
	}
	// An attempt that ctx cut short says less than the server's previous error.
	if index := result.serverIndex; ctx.Err() == nil || r.serverErrors[index] == nil {
		r.serverErrors[index] = fmt.Errorf("%s (%s): %w", result.Server, r.servers[index].Address, result.Err)
	}
	if ctx.Err() == nil {
		r.recordUnreachable(result)
	}
}

func (r *retryState) newUnavailableError(ctx context.Context) error {
	return &UnavailableError{
		IsPinned:  r.Pinned,
		Operation: r.Operation, AttemptCount: r.earlierAttemptCount + r.attemptCount, Cause: context.Cause(ctx), isCongested: r.isCongested(),
		ServerErrors: slices.DeleteFunc(r.serverErrors, func(err error) bool { return err == nil }),
	}
}

func (r *retryState) computeDelay(failed Attempt) time.Duration {
	if failed.Number == 1 && !r.Pinned && len(r.servers) > 1 && errors.Is(failed.Err, syscall.ECONNREFUSED) {
		return 0
	}
	bound := firstRetryBound
	// A consent write must resume soon after an outage, and the pool already bounds the rate of other pooled calls.
	if !r.IsConsentWrite && (r.Link != nil || r.RetryBudget > 0) {
		bound = GrowTimeout(bound, max(r.failureCount-1, 0))
	}
	if r.failureCount > 0 {
		// Congestion outlasts a short delay, so a device spreads its retries over the time that it has.
		bound = max(bound, r.getRemainingTime()/3)
	}
	delay := MinRetryDelay + rand.N(bound-MinRetryDelay)
	if refusal, ok := errors.AsType[*protocol.Refusal](failed.Err); ok && r.Operation == CheckInOperation {
		return max(delay, time.Duration(refusal.RetryAfterMs)*time.Millisecond)
	}
	return delay
}
