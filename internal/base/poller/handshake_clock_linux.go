package poller

import (
	"math"
	"sync"
	"time"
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
