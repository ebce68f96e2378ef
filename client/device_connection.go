package client

import (
	"cmp"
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

// connectionReuse is what a request tells the aggregator of the device's next one.
type connectionReuse struct {
	isLast bool
	// idleTime is the value of protocol.IdleHeader, or 0 if it is unknown.
	idleTime time.Duration
}

// estimateIdleTime returns the time until the next planned check-in or upload, or 0 without a plan.
// It assumes that the training for each selection ends at a uniform time within half a round.
func (d *Device) estimateIdleTime() (idleTime time.Duration) {
	considerDelay := func(delay time.Duration) {
		if delay > 0 {
			idleTime = min(cmp.Or(idleTime, delay), delay)
		}
	}
	d.plans.mutex.Lock()
	defer d.plans.mutex.Unlock()
	for _, plan := range d.plans.plans {
		considerDelay(time.Until(plan.time))
		if count := d.selectionCount.Load(); count > 0 {
			considerDelay(plan.round / 2 / time.Duration(count+1))
		}
	}
	return idleTime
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
