package poller

import (
	"math"
	"sync"
	"time"
)

const (
	// Without a peer's measurement, the link counts as congested if minStalledHandshakeCount
	// handshakes are in progress, and even the fastest takes longer than maxHandshakeDuration.
	minStalledHandshakeCount = 64
	maxHandshakeDuration     = 300 * time.Millisecond
)

// handshakeClock bounds the queueing delay of the server's own link. A handshake crosses that link in both directions, so a
// longer delay to a peer arises elsewhere, and fewer handshakes would not shorten it. It is safe for concurrent use.
// See journal/bugs/slow-follower-throttles-leader.md.
type handshakeClock struct {
	mutex sync.Mutex
	// lastStartTime is that of the newest session. The newest one with a complete handshake had confirmedStartTime and confirmedDuration.
	lastStartTime, confirmedStartTime time.Time
	confirmedDuration                 time.Duration
}

func (c *handshakeClock) recordStart(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastStartTime = now
}

func (c *handshakeClock) recordCompletion(startTime, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime.After(c.confirmedStartTime) {
		c.confirmedStartTime, c.confirmedDuration = startTime, now.Sub(startTime)
	}
}

// estimateQueueDelay returns the delay of the server's own link.
func (l *loop) estimateQueueDelay() time.Duration {
	config := l.config.Interactive
	if config.GetQueueDelay == nil {
		return 0
	}
	maxDelay := l.handshakes.getMaxQueueDelay(time.Now())
	delay := min(config.GetQueueDelay(), maxDelay)
	// A link that loses most packets silences the peers too.
	if l.handshakeCount.Load() >= minStalledHandshakeCount && config.IsQueueDelayUnknown != nil && config.IsQueueDelayUnknown() {
		return max(delay, min(maxDelay, time.Second)-maxHandshakeDuration)
	}
	return delay
}

// getMaxQueueDelay grows while newer sessions complete no handshake.
func (c *handshakeClock) getMaxQueueDelay(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.confirmedStartTime.IsZero():
		return math.MaxInt64
	case c.lastStartTime.After(c.confirmedStartTime):
		return now.Sub(c.confirmedStartTime)
	}
	return c.confirmedDuration
}
