package transport

import (
	"errors"
	"math/rand/v2"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// An overload notice is unauthenticated, and describes one replica. The first therefore delays
	// a call by at most its age plus firstNoticeDelay, and the others by its age plus laterNoticeDelay.
	firstNoticeDelay = 5 * time.Second
	laterNoticeDelay = time.Minute
	// firstCongestionAge gives delays of 1 to 2 s.
	firstCongestionAge = 4 * time.Second
	// A dial that takes lateDialDelay has usually lost its first connection request.
	lateDialDelay = 900 * time.Millisecond
)

var errOverloaded = errors.New("the replica's queue of connections is full")

// overloadBackoff delays the attempts of one call as overloaded replicas ask. See journal/decisions/bounded-retries.md.
type overloadBackoff struct {
	startTime time.Time
	// No attempt starts before retryTime, and none beside an open one before overlapTime.
	retryTime, overlapTime time.Time
	hasNotice              bool
	// congestionAge grows with each notice, late dial or unacknowledged output, up to the call's age. A prompt dial resets it to 0.
	congestionAge atomic.Int64
}

// recordDialAnswer takes the time in which a dial was accepted or refused. Any goroutine may call it.
func (b *overloadBackoff) recordDialAnswer(delay time.Duration) {
	if delay >= lateDialDelay {
		b.recordCongestion()
	} else {
		b.congestionAge.Store(0)
	}
}

// recordCongestion at most doubles congestionAge, because an outage may explain the rest of the call's age.
func (b *overloadBackoff) recordCongestion() {
	b.congestionAge.Store(int64(min(time.Since(b.startTime), max(firstCongestionAge, 2*time.Duration(b.congestionAge.Load())))))
}

func (b *overloadBackoff) recordFailure(result attemptResult) {
	switch age := time.Since(b.startTime); {
	case result.retryDelay > 0:
		delay, maxDelay := result.retryDelay, age+firstNoticeDelay
		if b.hasNotice {
			maxDelay = age + laterNoticeDelay
		}
		if b.hasNotice = true; delay > maxDelay {
			delay = maxDelay - rand.N(maxDelay/4)
		}
		b.recordCongestion()
		b.postponeAttempts(delay)
	case result.holdDelay > 0:
		// The other replicas have a backlog, and a crash would otherwise send them this one's whole queue at once.
		b.recordCongestion()
		b.postponeAttempts(rand.N(result.holdDelay / 2))
	case result.wasDialed && errors.Is(result.Err, syscall.ETIMEDOUT):
		b.recordCongestion()
		fallthrough
	case !result.wasDialed && errors.Is(result.Err, errAttemptTimeout):
		// A link that loses most packets delivers no notice. Silence may also be an outage, so it does not lengthen the delay.
		congestionAge := time.Duration(b.congestionAge.Load())
		b.postponeAttempts(congestionAge/4 + rand.N(congestionAge/4+1))
	}
}

func (b *overloadBackoff) postponeAttempts(delay time.Duration) {
	if retryTime := time.Now().Add(delay); delay > 0 && retryTime.After(b.retryTime) {
		// The replica has scheduled one connection. A second would displace another client from its queue.
		b.retryTime, b.overlapTime = retryTime, retryTime.Add(delay)
	}
}

// getDelay returns the time until the next attempt may start, which is negative if it may.
func (b *overloadBackoff) getDelay(hasOpenAttempt bool) time.Duration {
	if hasOpenAttempt {
		return time.Until(b.overlapTime)
	}
	return time.Until(b.retryTime)
}

// getPurposeALPN marks only the reads on which no consent write depends.
func (c *Call) getPurposeALPN() string {
	if c.IsRevocation {
		return protocol.RevocationALPN
	}
	// The Operation of a relayed call is its procedure.
	switch path.Base(c.Operation) {
	case "GetAudit", "GetReceipt", "GetCheckpoint", "ListDeviceMandates", "ReportDeviceStatus":
		return protocol.ReadALPN
	}
	return ""
}
