package client

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// maxConnectedWait is below the aggregators' idle timeout.
const maxConnectedWait = 150 * time.Second

// plannedCheckIn is the next turn in one study. A standby appointment is not worth a connection: declining one costs no more than a request.
type plannedCheckIn struct {
	session *Session
	time    time.Time
	round   time.Duration
}

// checkInPlans holds the plans of a device's sessions.
type checkInPlans struct {
	mutex sync.Mutex
	plans []plannedCheckIn
}

func (c *checkInPlans) replacePlans(session *Session, plans []plannedCheckIn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.plans = append(slices.DeleteFunc(c.plans, func(other plannedCheckIn) bool { return other.session == session }), plans...)
}

// getConnectedWait returns how long to keep a connection for the turns that are at most one round away, or 0.
func (c *checkInPlans) getConnectedWait() (wait time.Duration) {
	// lateAllowance is how late the caller may start a planned check-in.
	const lateAllowance = time.Second
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, plan := range c.plans {
		if delay := time.Until(plan.time); delay <= min(plan.round, maxConnectedWait) {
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

// estimateIdleTime returns the time until the next turn or upload, or 0 without a plan.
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
func (d *Device) releaseConnections() {
	d.userCount.Add(-1)
	d.closeUnneededConnections()
}

func (d *Device) closeUnneededConnections() {
	if d.userCount.Load() > 0 || d.pool.findConnectedServer() == "" {
		return
	}
	if wait := d.plans.getConnectedWait(); wait > 0 {
		time.AfterFunc(wait, func() { d.closeUnneededConnections() })
	} else {
		d.pool.closeIdleConnections()
	}
}
