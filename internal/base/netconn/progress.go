package netconn

import (
	"sync/atomic"
	"time"
)

const (
	// StallTimeout is how long a server waits for a client that makes no progress.
	// It can be long, because a server that is short of connections applies EvictionTimeout.
	StallTimeout = time.Minute
	// EvictionTimeout replaces StallTimeout for as many connections as must yield to new ones.
	EvictionTimeout = time.Second
	// minBytesPerSecond is the rate below which a transfer counts as stalled. It
	// lets 32 transfers share a link of 64 kbit/s.
	minBytesPerSecond = 250
	// maxRoundTrip bounds the allowance that a client can gain by delaying its acknowledgements.
	maxRoundTrip = 5 * time.Second
)

var processStartTime = time.Now()

// Progress measures for how long a connection has been behind minBytesPerSecond,
// so a client cannot keep it by sending single bytes. It is safe for concurrent use.
type Progress struct {
	// creditedUntil is in nanoseconds since processStartTime, and never in the future.
	creditedUntil atomic.Int64
}

// Restart sets the stall duration to 0.
func (p *Progress) Restart() { p.creditedUntil.Store(int64(time.Since(processStartTime))) }

// AddBytes records a transfer in either direction.
func (p *Progress) AddBytes(byteCount int) {
	p.AddTime(time.Duration(byteCount) * (time.Second / minBytesPerSecond))
}

// AddTime shortens the stall duration by a time that the client did not cause.
func (p *Progress) AddTime(credit time.Duration) {
	now := int64(time.Since(processStartTime))
	for {
		previous := p.creditedUntil.Load()
		if p.creditedUntil.CompareAndSwap(previous, max(previous, min(previous+int64(credit), now))) {
			return
		}
	}
}

// GetStallDuration ignores the delivery of output that the kernel has buffered.
func (p *Progress) GetStallDuration() time.Duration {
	return time.Since(processStartTime) - time.Duration(p.creditedUntil.Load())
}

// IsStalled reports whether the socket with this descriptor has made no progress for
// timeout plus two round trips. The delivery of buffered output is progress too.
func (p *Progress) IsStalled(descriptor int, timeout time.Duration) bool {
	stallDuration := p.GetStallDuration()
	if stallDuration <= timeout {
		return false
	}
	state := ReadTCPState(descriptor)
	if state.HasOutput {
		stallDuration = min(stallDuration, state.OutputIdleTime)
	}
	return stallDuration > timeout+2*min(state.RoundTrip, maxRoundTrip)
}
