package transport

import (
	"errors"
	"math/rand/v2"
	"path"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// An overload notice is unauthenticated, and describes one replica. It therefore delays a call by at most its age plus baseNoticeDelay.
const baseNoticeDelay = 5 * time.Second

var errOverloaded = errors.New("the replica's queue of connections is full")

// overloadBackoff delays the attempts of one call as overloaded replicas ask. See journal/decisions/bounded-retries.md.
type overloadBackoff struct {
	startTime time.Time
	// No attempt starts before retryTime, and none beside an open one before overlapTime.
	retryTime, overlapTime time.Time
}

// recordNotice takes the delay of an overload notice, or 0 after any other failure.
func (b *overloadBackoff) recordNotice(delay time.Duration) {
	now := time.Now()
	maxDelay := baseNoticeDelay + now.Sub(b.startTime)
	if delay > maxDelay {
		delay = maxDelay - rand.N(maxDelay/4)
	}
	if retryTime := now.Add(delay); delay > 0 && retryTime.After(b.retryTime) {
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
