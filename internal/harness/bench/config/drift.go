package config

import (
	"sort"
	"sync"
	"time"
)

const (
	driftSampleInterval = 2 * time.Second
	// maxExtraHalfTrip is how much less precise than the first measurement a sample may be.
	maxExtraHalfTrip = 2 * time.Millisecond
	// maxDriftStep is 250 ppm of an interval, five times the drift of a common oscillator.
	maxDriftStep = 500 * time.Microsecond
)

// driftCurve is a continuous function of local time whose past never changes. Its
// slope is small, so a Clock keeps the order of any two local times.
type driftCurve struct {
	mutex sync.RWMutex
	ramps []driftRamp
}

// driftRamp changes the value linearly during one driftSampleInterval.
type driftRamp struct {
	start            time.Time
	startValue, step time.Duration
}

// getValue returns 0 for a nil curve.
func (d *driftCurve) getValue(t time.Time) time.Duration {
	if d == nil {
		return 0
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.computeValue(t)
}

func (d *driftCurve) computeValue(t time.Time) time.Duration {
	count := sort.Search(len(d.ramps), func(i int) bool { return d.ramps[i].start.After(t) })
	if count == 0 {
		return 0
	}
	ramp := d.ramps[count-1]
	progress := min(t.Sub(ramp.start).Seconds()/driftSampleInterval.Seconds(), 1)
	return ramp.startValue + time.Duration(progress*float64(ramp.step))
}

// approachTarget moves the curve toward target from now on, by at most maxDriftStep. It
// reads the time under the lock, so no reader has converted a time after the ramp's start.
func (d *driftCurve) approachTarget(getTime func() time.Time, target time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := getTime()
	value := d.computeValue(now)
	d.ramps = append(d.ramps, driftRamp{now, value, min(max(target-value, -maxDriftStep), maxDriftStep)})
}
