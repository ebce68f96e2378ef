package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
)

// A consent write tries a second server long before its first attempt counts as slow. See journal/decisions/hedged-writes.md.
//
// A hedge must not add much work for an overloaded cluster:
//   - After a late TLS handshake, a device sends its request only on the connection that is ready first.
//   - After a late answer, it sends the request again, on a connection that the server declines beyond its own budget.
//   - A pool has no handshakes, and keeps the budget itself.

const (
	// The delay for a handshake is the attempt timeout divided by hedgeDelayDivisor, 20 ms by default. That for an answer is twice as long.
	hedgeDelayDivisor = 50
	// latencyWeightDivisor sets the weight of one sample in the mean latency.
	latencyWeightDivisor = 16
)

// errHandshakeSuperseded ends an attempt that has sent no request, and is no failure.
var errHandshakeSuperseded = errors.New("another replica has the write")

// poolHedges decides the hedges of a pool. It is safe for concurrent use.
type poolHedges struct {
	admission.HedgeBudget
	meanLatency atomic.Int64
}

// recordWrite takes the duration of an attempt that got a receipt.
func (h *poolHedges) recordWrite(latency time.Duration) {
	h.meanLatency.Add((int64(latency) - h.meanLatency.Load()) / latencyWeightDivisor)
	h.RecordRequest()
}

// handshakeRace has the first attempt of a write and its hedge. The first of them to connect cancels the other.
type handshakeRace struct {
	mutex    sync.Mutex
	attempts []*AttemptContext
	winner   *AttemptContext
}

func (r *handshakeRace) addAttempt(attempt *AttemptContext) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.attempts = append(r.attempts, attempt); r.winner != nil {
		attempt.cancel(errHandshakeSuperseded)
	}
}

func (r *handshakeRace) recordConnection(attempt *AttemptContext) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.winner != nil {
		return
	}
	r.winner = attempt
	for _, other := range r.attempts {
		if other != attempt {
			other.cancel(errHandshakeSuperseded)
		}
	}
}

// getRemainingDelay returns the time until the first attempt is late, and whether it has finished its handshake.
func (r *handshakeRace) getRemainingDelay(delay time.Duration) (remaining time.Duration, isConnected bool) {
	r.mutex.Lock()
	attempts := r.attempts
	r.mutex.Unlock()
	if len(attempts) == 0 {
		return delay, false
	}
	first := attempts[0]
	first.mutex.Lock()
	defer first.mutex.Unlock()
	// Only the TCP handshake, which the server's kernel answers, tells a long round trip from a slow server.
	if !first.wasDialed {
		return delay, false
	}
	if first.isConnected {
		delay *= 2
	}
	return delay + first.holdDelay + roundTripsPerTimeout*first.Link.GetRoundTrip() - time.Since(first.progressTime), first.isConnected
}

// scheduleHedge returns nil if the call has no hedge.
func (o *openAttempts) scheduleHedge() <-chan time.Time {
	if o.FirstServer != "" || o.MaxAttempts > 0 || len(o.servers) < 2 {
		return nil
	}
	if o.Link == nil {
		return time.After(o.getHedgeDelay() + 2*time.Duration(o.transport.hedges.meanLatency.Load()))
	}
	o.race = new(handshakeRace)
	return time.After(o.getHedgeDelay())
}

func (o *openAttempts) getHedgeDelay() time.Duration {
	return o.transport.options.AttemptTimeout / hedgeDelayDivisor
}

// startHedge starts the second attempt if that is due. Otherwise it returns the time of the next check, or nil.
func (o *openAttempts) startHedge(ctx context.Context) <-chan time.Time {
	if o.attemptCount > 1 || o.rotation.countOpenAttempts() == 0 {
		return nil
	}
	var hedge hedgeLimits
	if o.race != nil {
		remaining, isConnected := o.race.getRemainingDelay(o.getHedgeDelay())
		switch {
		case remaining > 0:
			return time.After(remaining)
		case !isConnected:
			hedge.race = o.race
		case o.IsAudit:
			return nil // The servers' budget is for writes.
		}
		hedge.isDeclinable = isConnected
	} else if !o.transport.hedges.TryAcquireHedge() {
		return nil
	}
	o.isHedged = true
	o.startAttempt(ctx, hedge)
	return nil
}

// hedgeLimits are the zero value for an ordinary attempt.
type hedgeLimits struct {
	// race is nil unless the attempt is in one.
	race *handshakeRace
	// isDeclinable makes the attempt offer protocol.HedgeALPN.
	isDeclinable bool
}
