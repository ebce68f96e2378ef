package admission

import "time"

const (
	// targetQueueDelay is above the delay at which aggregators reduce their traffic, so training yields first.
	targetQueueDelay = 80 * time.Millisecond
	// pacingInterval is the time between two changes of the rate.
	pacingInterval = 100 * time.Millisecond
	// minDelayedIntervalCount consecutive delays above the target show congestion. A single one may be a stall of a process.
	minDelayedIntervalCount = 2
	// congestionHoldTime after the last such delay, the link no longer counts as congested.
	congestionHoldTime = 5 * time.Second
	// On a congested link, the rate changes by rateGain of itself for each targetQueueDelay by which the delay misses its target.
	rateGain = 0.06
	// It also falls by dampingGain of itself for each pacingInterval by which the delay has grown.
	dampingGain   = 0.3
	minRateFactor = 0.6
	// minRatePerSecond applies also when other traffic causes the delay.
	minRatePerSecond = 25
	minBurstCount    = 16
	// Otherwise the rate grows by slowStartFactor, up to twice the demand or restartRatePerSecond.
	// Without any limit, the rest of a backlog would start before the next delay is measured.
	slowStartFactor      = 1.25
	restartRatePerSecond = 2000
	// A link without congestion for recoveryTime gets unlimitedRatePerSecond, so that a burst of revocations never waits.
	recoveryTime           = time.Minute
	unlimitedRatePerSecond = 1e7
)

// Pacer adapts the rate of new connections to the queueing delay of a link. The zero
// value is ready for use. It is not safe for concurrent use. See journal/decisions/write-backlog.md.
type Pacer struct {
	ratePerSecond, tokenCount float64
	// admittedCount connections were admitted since adjustTime.
	admittedCount, delayedIntervalCount    int
	adjustTime, refillTime, congestionTime time.Time
	previousDelay                          time.Duration
}

// RefillTokens takes the link's current delay, and adds the tokens of the time since the last call.
func (p *Pacer) RefillTokens(now time.Time, queueDelay time.Duration) {
	if now.Sub(p.adjustTime) >= pacingInterval {
		p.adjustRate(now, queueDelay)
	}
	burstCount := max(p.ratePerSecond*pacingInterval.Seconds(), minBurstCount)
	p.tokenCount, p.refillTime = min(p.tokenCount+p.ratePerSecond*now.Sub(p.refillTime).Seconds(), burstCount), now
}

// GetTokenCount returns how many connections may be admitted now.
func (p *Pacer) GetTokenCount() int { return int(p.tokenCount) }

// TakeTokens records the admission of count connections.
func (p *Pacer) TakeTokens(count int) {
	p.admittedCount += count
	p.tokenCount -= float64(count)
}

// IsCongested reports whether the delay was above its target within congestionHoldTime.
func (p *Pacer) IsCongested() bool { return p.adjustTime.Sub(p.congestionTime) < congestionHoldTime }

func (p *Pacer) adjustRate(now time.Time, queueDelay time.Duration) {
	admittedPerSecond := float64(p.admittedCount) / now.Sub(p.adjustTime).Seconds()
	p.adjustTime, p.admittedCount = now, 0
	if p.delayedIntervalCount++; queueDelay <= targetQueueDelay {
		p.delayedIntervalCount = 0
	} else if p.IsCongested() || p.delayedIntervalCount >= minDelayedIntervalCount {
		p.congestionTime, p.ratePerSecond = now, min(p.ratePerSecond, admittedPerSecond)
	}
	factor := slowStartFactor
	if p.IsCongested() {
		factor = 1 + rateGain*float64(targetQueueDelay-queueDelay)/float64(targetQueueDelay) - dampingGain*float64(queueDelay-p.previousDelay)/float64(pacingInterval)
		factor = min(max(factor, minRateFactor), slowStartFactor)
	}
	p.previousDelay = queueDelay
	p.ratePerSecond = min(max(p.ratePerSecond*factor, minRatePerSecond), max(2*admittedPerSecond, restartRatePerSecond))
	if now.Sub(p.congestionTime) >= recoveryTime {
		p.ratePerSecond = unlimitedRatePerSecond
	}
}
