package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// roundTripsPerTimeout of the link's round trips are added to every timeout.
	roundTripsPerTimeout = 3
	// maxSendTimePerByte is 64 kbit/s less a fifth for packet headers. Written bytes
	// wait in buffers that show no progress, so they are allowed this much time.
	maxSendTimePerByte = 156 * time.Microsecond
	// minHandshakeBytes cross the link in a handshake, whose duration therefore bounds the time per byte.
	minHandshakeBytes = 512
)

var errAttemptTimeout = errors.New("no progress within the attempt timeout")

// attemptLimits are the times for which an attempt may make no progress, before the allowances for the link.
type attemptLimits struct {
	// handshakeTimeout applies until the attempt has a connection, and replyTimeout afterwards.
	handshakeTimeout, replyTimeout time.Duration
	// dialTimeout, unless 0, applies to the TCP handshake instead, without allowances. Dropped connection requests
	// lengthen the measured round trip, and during a long timeout the kernel repeats them ever more rarely.
	dialTimeout time.Duration
	// waitsForMajority asks a replica without a majority to keep the request instead of refusing it.
	waitsForMajority bool
	// purposeALPN is protocol.RevocationALPN, protocol.ReadALPN or empty.
	purposeALPN string
	// backoff is that of a call to the ledger, or nil.
	backoff *overloadBackoff
	// isMajorityDown, if not nil, extends replyTimeout to handshakeTimeout while it is true.
	isMajorityDown *atomic.Bool
	// onSlow, if set, is called once after slowTimeout. It must not block.
	onSlow      func()
	slowTimeout time.Duration
	hedgeLimits
}

// AttemptContext is the context of one attempt. It ends when the attempt stops making progress.
type AttemptContext struct {
	context.Context
	Server *Server
	Link   *Link
	cancel context.CancelCauseFunc
	// hasDelivered reports that a stream passed a message to the caller.
	hasDelivered        bool
	isStatementOutdated bool
	wasResent           bool
	// wasDialed reports that the attempt had a TCP connection, and wasShed that the server closed it after a wait for the TLS handshake.
	wasDialed, wasShed bool
	Standby            StandbyOffer
	// retryDelay is that of the replica's overload notice, or 0.
	retryDelay time.Duration
	// chain is that of the latest response's connection, or nil.
	chain *TicketChain
	// ResponseTime is when the latest response began.
	ResponseTime time.Time

	mutex        sync.Mutex
	limits       attemptLimits
	timer        *time.Timer
	progressTime time.Time
	// holdDelay is that of a queue notice, until the next input. It postpones the hedge and onSlow.
	holdDelay time.Duration
	// unansweredBytes were written, and their response has not begun.
	unansweredBytes               int
	isConnected, isPaused, isSlow bool
}

type attemptContextKey struct{}

func newAttemptContext(parent context.Context, target *Server, link *Link, limits attemptLimits) *AttemptContext {
	a := &AttemptContext{Server: target, Link: link, limits: limits}
	a.Context, a.cancel = context.WithCancelCause(parent)
	a.recordProgress(func() { a.timer = time.AfterFunc(time.Hour, a.checkProgress) })
	if limits.race != nil {
		limits.race.addAttempt(a)
	}
	return a
}

// Value lets the HTTP client find the attempt below the contexts that Connect derives.
func (a *AttemptContext) Value(key any) any {
	if key == (attemptContextKey{}) {
		return a
	}
	return a.Context.Value(key)
}

// recordProgress runs update under the mutex, and restarts the timeouts.
func (a *AttemptContext) recordProgress(update func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update()
	a.progressTime = time.Now()
	a.enforceLimitsLocked(0)
}

// recordRead keeps the allowance for written bytes, because a session ticket can overtake them.
func (a *AttemptContext) recordRead(holdDelay time.Duration) {
	a.recordProgress(func() { a.holdDelay = holdDelay })
}

func (a *AttemptContext) recordResponse() {
	a.recordProgress(func() { a.unansweredBytes, a.ResponseTime = 0, time.Now() })
}

func (a *AttemptContext) recordWrite(byteCount int) {
	// Socket buffers hold no more than this, so earlier bytes have been delivered.
	const maxBufferedBytes = 8 << 20
	a.recordProgress(func() { a.unansweredBytes = min(a.unansweredBytes+byteCount, maxBufferedBytes) })
}

func (a *AttemptContext) setConnected(isConnected bool) {
	a.recordProgress(func() { a.isConnected, a.wasDialed, a.unansweredBytes = isConnected, isConnected, 0 })
	if isConnected && a.limits.race != nil {
		a.limits.race.recordConnection(a)
	}
}

func (a *AttemptContext) checkProgress() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.enforceLimitsLocked(time.Since(a.progressTime))
}

func (a *AttemptContext) enforceLimitsLocked(silence time.Duration) {
	if a.isPaused {
		a.timer.Stop()
		return
	}
	roundTrip := a.Link.GetRoundTrip()
	timeout := a.limits.handshakeTimeout
	if a.isConnected && (a.limits.isMajorityDown == nil || !a.limits.isMajorityDown.Load()) {
		timeout = a.limits.replyTimeout
	}
	if !a.wasDialed && a.limits.dialTimeout > 0 {
		timeout = a.limits.dialTimeout
	} else {
		timeout += roundTripsPerTimeout*roundTrip + time.Duration(a.unansweredBytes)*maxSendTimePerByte
	}
	if silence >= timeout {
		a.cancel(errAttemptTimeout)
		return
	}
	if a.limits.onSlow != nil && !a.isSlow {
		slowTimeout := a.limits.slowTimeout + a.holdDelay + time.Duration(a.unansweredBytes)*min(roundTrip/minHandshakeBytes, maxSendTimePerByte)
		if a.isSlow = silence >= slowTimeout; a.isSlow {
			a.limits.onSlow()
		} else {
			timeout = min(timeout, slowTimeout)
		}
	}
	a.timer.Reset(timeout - silence)
}

// RunWithoutTimeout runs the caller's handler of a stream message, and then
// allows nextTimeout for the next message.
func (a *AttemptContext) RunWithoutTimeout(nextTimeout time.Duration, handle func() error) error {
	a.hasDelivered = true
	a.recordProgress(func() { a.isPaused = true })
	defer a.recordProgress(func() { a.isPaused, a.limits.replyTimeout = false, nextTimeout })
	return handle()
}

func (a *AttemptContext) ReleaseResources() {
	a.recordProgress(func() { a.isPaused = true })
	a.cancel(nil)
}
