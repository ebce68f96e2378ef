package client

import (
	"slices"
	"sync"
	"time"
)

// maxConnectedWait is below the aggregators' idle timeout.
const maxConnectedWait = 150 * time.Second

// A device keeps an idle connection for a check-in, in any of its studies, that is due within these
// fractions of a round. Each idle connection occupies a descriptor at the aggregator, so the longer wait
// applies only after a refusal, whose handshake would otherwise have served nothing.
const (
	connectedRoundFraction        = 0.5
	connectedRoundFractionRefused = 1.0
)

// plannedCheckIn is the next check-in of one Pacer.
type plannedCheckIn struct {
	pacer *Pacer
	time  time.Time
	round time.Duration
}

// checkInPlans holds the plans of a device's pacers.
type checkInPlans struct {
	mutex sync.Mutex
	plans []plannedCheckIn
}

// replacePlan only removes the pacer's plan if plan.time is zero.
func (c *checkInPlans) replacePlan(plan plannedCheckIn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.plans = slices.DeleteFunc(c.plans, func(other plannedCheckIn) bool { return other.pacer == plan.pacer })
	if !plan.time.IsZero() {
		c.plans = append(c.plans, plan)
	}
}

// getConnectedWait returns how long to keep a connection for the check-ins within roundFraction of their rounds, or 0.
func (c *checkInPlans) getConnectedWait(roundFraction float64) (wait time.Duration) {
	// lateAllowance is how late the caller may start a planned check-in.
	const lateAllowance = time.Second
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, plan := range c.plans {
		if delay := time.Until(plan.time); delay <= min(time.Duration(roundFraction*float64(plan.round)), maxConnectedWait) {
			wait = max(wait, delay+lateAllowance)
		}
	}
	return wait
}

// releaseConnections ends one use of the device's connections.
func (d *Device) releaseConnections(roundFraction float64) {
	d.userCount.Add(-1)
	d.closeUnneededConnections(roundFraction)
}

func (d *Device) closeUnneededConnections(roundFraction float64) {
	if d.userCount.Load() > 0 || d.pool.findConnectedServer() == "" {
		return
	}
	if wait := d.plans.getConnectedWait(roundFraction); wait > 0 {
		time.AfterFunc(wait, func() { d.closeUnneededConnections(roundFraction) })
	} else {
		d.pool.closeIdleConnections()
	}
}
