package client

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
	minRetryDelay = 100 * time.Millisecond
	// firstRetryBound is the initial upper bound of the random retry delay.
	firstRetryBound = 500 * time.Millisecond
	// maxTimeoutDoublings bounds the growth of a call's timeout and retry delay.
	maxTimeoutDoublings = 5
)

// sendFunc makes one attempt.
type sendFunc func(*attemptContext) error

// attemptResult is an Attempt with what the retry policy needs to know of it.
type attemptResult struct {
	Attempt
	serverIndex                                            int
	isRetryable, wasDialed, wasSlow, wasShed, hasDelivered bool
}

// retryState is the progress of one call.
type retryState struct {
	call
	client *Client
	send   sendFunc
	// servers is in the order of the attempts.
	servers []*server
	// rotationIndex counts the servers that the rotation has passed.
	rotationIndex, attemptCount int
	// failureCount and timeoutCount grow the retry delay and the timeout.
	failureCount, timeoutCount int
	congestionCount            int
	serverErrors               []error
}

// retryCall runs send until it succeeds, fails with a final error, or ctx ends.
func (c *Client) retryCall(ctx context.Context, call call, options []CallOption, send sendFunc) (err error) {
	r := &retryState{call: call, client: c, send: send}
	for _, option := range options {
		option(&r.call)
	}
	known := c.directory.current.Load()
	group := known.ledgers
	if r.isDeviceCall {
		group = known.aggregators
	}
	// Voters store the models, which only callers with a credential transfer.
	prefersGateways := c.options.Credential == nil || r.isConsentWrite || r.isAudit
	if r.servers, err = r.orderServers(group, prefersGateways); err != nil {
		return err
	}
	if r.isConsentWrite && r.maxAttempts != 1 {
		return r.runOverlappingAttempts(ctx, group.hasManyGateways())
	}
	for ctx.Err() == nil {
		if r.checkAttempt != nil {
			if err := r.checkAttempt(ctx); err != nil {
				return err
			}
		}
		r.attemptCount++
		result := r.runAttempt(ctx, r.selectNextServer(), r.attemptCount, r.computeLimits())
		r.recordResult(ctx, result)
		if !result.isRetryable {
			return result.Err
		}
		isOverdue := !r.timeoutDeadline.IsZero() && result.ReplyTime.After(r.timeoutDeadline) && errors.Is(result.Err, errAttemptTimeout)
		if isOverdue || r.isCongested() || r.attemptCount == r.maxAttempts || (r.retryBudget > 0 && r.failureCount == r.retryBudget) {
			return r.newUnavailableError(ctx)
		}
		_ = timeutil.Sleep(ctx, r.computeDelay(result.Attempt))
	}
	return r.newUnavailableError(ctx)
}

func (r *retryState) isCongested() bool {
	return r.congestionBudget > 0 && r.congestionCount == r.congestionBudget
}

func (r *retryState) selectNextServer() int {
	if r.pinned {
		return 0
	}
	r.rotationIndex++
	return (r.rotationIndex - 1) % len(r.servers)
}

func (r *retryState) computeLimits() attemptLimits {
	timeout := growTimeout(r.client.options.AttemptTimeout, r.timeoutCount)
	// With time to spare, TCP's retransmission of a lost packet costs less than a new connection.
	timeout = max(timeout, min(r.getRemainingTime()/16, r.client.getSlowLinkTimeout()))
	if r.congestionCount == r.congestionBudget-1 {
		// The last attempt keeps its position in the server's queue while a reply is still useful.
		timeout = max(timeout, r.client.getSlowLinkTimeout(), min(r.getRemainingTime(), r.client.options.AttemptTimeout<<maxTimeoutDoublings))
	}
	limits := attemptLimits{handshakeTimeout: timeout, replyTimeout: timeout + r.extraTimeout}
	// No longer timeout follows the last attempt, so it must allow for the slowest link.
	if r.attemptCount == r.maxAttempts && cmp.Or(r.link, r.servers[0].pooledLink).getRoundTrip() == 0 {
		limits.handshakeTimeout = max(timeout, r.client.getSlowLinkTimeout())
	}
	return limits
}

// getSlowLinkTimeout returns 3.5 s by default, which exceeds the longest supported round trip.
func (c *Client) getSlowLinkTimeout() time.Duration { return c.options.AttemptTimeout * 7 / 2 }

// getRemainingTime is negative for a call without a timeoutDeadline.
func (c *call) getRemainingTime() time.Duration { return time.Until(c.timeoutDeadline) }

func growTimeout(timeout time.Duration, expiryCount int) time.Duration {
	return timeout << min(expiryCount, maxTimeoutDoublings)
}

// runAttempt changes only atomic fields of r, so attempts may overlap.
func (r *retryState) runAttempt(ctx context.Context, serverIndex, number int, limits attemptLimits) attemptResult {
	target, now := r.servers[serverIndex], time.Now()
	result := attemptResult{
		Attempt:     Attempt{Operation: r.operation, Server: target.Name, Number: number, StartTime: now, SendTime: now, Answered: true},
		serverIndex: serverIndex,
	}
	if r.link == nil {
		r.sendPooledAttempt(ctx, target, limits, &result)
	} else {
		r.sendAttempt(newAttemptContext(ctx, target, r.link, limits), &result)
	}
	return result
}

// sendAttempt fills in the outcome of result.
func (r *retryState) sendAttempt(attempt *attemptContext, result *attemptResult) {
	err := r.send(attempt)
	result.ReplyTime, result.WasResent = time.Now(), attempt.wasResent
	if err != nil {
		result.Answered, result.isRetryable, result.Err = classifyError(err)
	}
	if !result.Answered && attempt.Err() != nil {
		result.Err = context.Cause(attempt)
	}
	attempt.releaseResources()
	result.wasSlow, result.hasDelivered = attempt.isSlow, attempt.hasDelivered
	result.wasDialed, result.wasShed = attempt.wasDialed, attempt.wasShed
}

func (r *retryState) recordResult(ctx context.Context, result attemptResult) {
	for _, observe := range []func(Attempt){r.client.options.Observer, r.observer} {
		if observe != nil {
			observe(result.Attempt)
		}
	}
	if !result.isRetryable {
		return
	}
	r.failureCount++
	if errors.Is(result.Err, errAttemptTimeout) {
		r.timeoutCount++
		r.congestionCount++
	} else if result.wasShed {
		r.congestionCount++
	}
	if result.hasDelivered || isRefusal(result.Err, protocol.CodeNoOpenRound) {
		r.failureCount, r.timeoutCount = 0, 0
	}
	if r.serverErrors == nil {
		r.serverErrors = make([]error, len(r.servers))
	}
	// An attempt that ctx cut short says less than the server's previous error.
	if index := result.serverIndex; ctx.Err() == nil || r.serverErrors[index] == nil {
		r.serverErrors[index] = fmt.Errorf("%s (%s): %w", result.Server, r.servers[index].Address, result.Err)
	}
}

func (r *retryState) newUnavailableError(ctx context.Context) error {
	return &UnavailableError{
		IsPinned:  r.pinned,
		Operation: r.operation, AttemptCount: r.attemptCount, Cause: context.Cause(ctx), isCongested: r.isCongested(),
		ServerErrors: slices.DeleteFunc(r.serverErrors, func(err error) bool { return err == nil }),
	}
}

func (r *retryState) computeDelay(failed Attempt) time.Duration {
	if failed.Number == 1 && !r.pinned && len(r.servers) > 1 && errors.Is(failed.Err, syscall.ECONNREFUSED) {
		return 0
	}
	bound := firstRetryBound
	// A consent write must resume soon after an outage, and the pool already bounds the rate of other pooled calls.
	if !r.isConsentWrite && (r.link != nil || r.retryBudget > 0) {
		bound = growTimeout(bound, max(r.failureCount-1, 0))
	}
	if r.failureCount > 0 {
		// Congestion outlasts a short delay, so a device spreads its retries over the time that it has.
		bound = max(bound, r.getRemainingTime()/3)
	}
	delay := minRetryDelay + rand.N(bound-minRetryDelay)
	if refusal, ok := errors.AsType[*protocol.Refusal](failed.Err); ok && r.operation == checkInOperation {
		return max(delay, convertMilliseconds(refusal.RetryAfterMs))
	}
	return delay
}
