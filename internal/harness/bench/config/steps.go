package config

import (
	"context"
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	wallClockSampleInterval = 50 * time.Millisecond
	// minStepSize is the resolution of ledger time.
	minStepSize = time.Millisecond
	// maxEarlyStepSize is about the duration of the fastest write, so a smaller disagreement hardly reorders two.
	maxEarlyStepSize = 2 * time.Millisecond
	// stepAdoptionDelay is for how long a server may keep the old time: the aggregators' freshness bound.
	stepAdoptionDelay = 2 * time.Second
)

// readWallClockOffset returns this machine's wall clock minus history.ReadClock.
func readWallClockOffset() time.Duration {
	readOffset := func() time.Duration {
		now := time.Now()
		return history.Time(now.UnixMicro()).Sub(history.ConvertTime(now))
	}
	// time.Now reads the wall clock first, so a preemption within it lowers the offset.
	return max(readOffset(), readOffset(), readOffset())
}

// TrackClock keeps clock within its uncertainty until ctx ends: two machines drift apart by tens of
// milliseconds in ten minutes. It records each step of ledger time, unless recorder is nil. A step above
// maxEarlyStepSize before time 0 is an error, because the run's processes may then disagree on when time 0 is.
func (r *Run) TrackClock(ctx context.Context, clock Clock, recorder *history.Recorder) error {
	interval, sample := wallClockSampleInterval, func() (time.Duration, bool) { return readWallClockOffset(), true }
	if clock.drift != nil {
		operator, err := r.NewClient(pki.RoleOperator, client.Options{})
		if err != nil {
			return err
		}
		defer operator.Close()
		interval, sample = driftSampleInterval, func() (time.Duration, bool) {
			offset, halfTrip, err := sampleOffset(ctx, operator)
			// A slow sample, as during a fault, is too imprecise for drift, but may prove a step.
			isStep := (offset - clock.getLedgerOffset(time.Now())).Abs() > halfTrip+clock.getMinStepSize()
			return offset, err == nil && (isStep || halfTrip <= clock.Uncertainty-clockAllowance+maxExtraHalfTrip)
		}
	}
	for confirmedTime := clock.measurementTime; timeutil.Sleep(ctx, interval) == nil; {
		sampleTime := time.Now()
		offset, isValid := sample()
		if !isValid {
			continue
		}
		switch step := clock.applySample(offset, confirmedTime); {
		case step != nil && step.Size.Abs() > maxEarlyStepSize && clock.ConvertToRunTime(time.Now()) < history.ConvertLedgerTime(r.StartTimeMs):
			return fmt.Errorf("ledger time stepped by %v between the choice of the start time and time 0: repeat the run", step.Size)
		case step != nil && recorder != nil:
			recorder.RecordEvent(step)
		}
		confirmedTime = sampleTime
	}
	return nil
}

func (c Clock) getMinStepSize() time.Duration { return minStepSize + c.Uncertainty }

// applySample returns the step since confirmedTime that a measured offset shows, or nil.
func (c Clock) applySample(offset time.Duration, confirmedTime time.Time) *history.ClockStep {
	now := time.Now()
	size := offset - c.getLedgerOffset(now)
	if size.Abs() <= c.getMinStepSize() {
		if c.drift != nil {
			c.drift.approachTarget(time.Now, c.drift.getValue(now)+size)
		}
		return nil
	}
	c.stepSum.Add(int64(size))
	return &history.ClockStep{Interval: history.Interval{Start: c.ConvertToRunTime(confirmedTime), End: c.ConvertToRunTime(now.Add(stepAdoptionDelay))}, Size: size}
}
