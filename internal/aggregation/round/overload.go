package round

import (
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// At most maxRetryableRefusalCount check-ins per refusalWindow are told to retry at once.
// Each retry costs a fifth of a participation: see journal/overload.md.
const (
	maxRetryableRefusalCount = 2000
	refusalWindow            = 10 * time.Second
)

// refusalCounter counts the refusals in a refusalWindow.
type refusalCounter struct {
	mu          sync.Mutex
	windowStart time.Time
	count       int
}

func (c *refusalCounter) countRefusal(now time.Time) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.windowStart) >= refusalWindow {
		c.windowStart, c.count = now, 0
	}
	c.count++
	return c.count
}

// RefuseOverload returns the refusal for a request that the server has no capacity for.
func RefuseOverload() *protocol.Refusal {
	return newTemporaryRefusal(protocol.CodeOverloaded, "this aggregator is at capacity")
}

// RefuseExcessCheckIn answers a check-in that the server has no capacity for. After
// a short burst the device may retry at once. Otherwise it is sent to the next round.
func (a *Aggregator) RefuseExcessCheckIn(body []byte) *protocol.Refusal {
	return a.refuseExcessCheckIn(body, protocol.ParseCheckIn)
}

// RefuseExcessCheckInV2 is RefuseExcessCheckIn for a body of protocol.CheckInPathV2.
func (a *Aggregator) RefuseExcessCheckInV2(body []byte) *protocol.Refusal {
	return a.refuseExcessCheckIn(body, protocol.ParseCheckInV2)
}

func (a *Aggregator) refuseExcessCheckIn(body []byte, parse checkInParser) *protocol.Refusal {
	if a.overloadRefusals.countRefusal(a.config.Environment.ReadClock()) <= maxRetryableRefusalCount {
		return RefuseOverload()
	}
	request, err := parse(body)
	if err != nil {
		return newRefusal(protocol.CodeMalformed, "%v", err)
	}
	timeMs, refusal := a.CheckAdmission()
	if refusal != nil {
		return refusal
	}
	if _, r := a.getOpenRound(request.Study); r != nil {
		return r.refuseExcessDevice(timeMs)
	}
	return RefuseOverload()
}
