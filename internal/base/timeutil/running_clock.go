package timeutil

import (
	"sync"
	"time"
)

// maxReadGap is the most that a RunningClock advances between two reads.
const maxReadGap = 100 * time.Millisecond

// RunningClock measures the time in which the process runs. Its owner must read it several times per maxReadGap
// while it matters, so that a longer gap is a pause of the process or a lack of CPU. The zero value is ready, and safe for concurrent use.
type RunningClock struct {
	mutex        sync.Mutex
	lastReadTime time.Time
	runningTime  time.Duration
}

// ReadTime returns a value that never advances faster than the monotonic clock. Only differences have a meaning.
func (c *RunningClock) ReadTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.runningTime += min(now.Sub(c.lastReadTime), maxReadGap)
	c.lastReadTime = now
	return c.runningTime
}
