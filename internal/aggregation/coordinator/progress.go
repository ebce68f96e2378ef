package coordinator

import (
	"context"
	"errors"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// A step may spend stepStallTimeout, and stallTimeoutPerParameter for noise and the model, between two calls to other nodes.
	stepStallTimeout, stallTimeoutPerParameter = 3 * time.Second, time.Microsecond
)

// stepSegment is a part of a step without a call to another node.
type stepSegment struct {
	study     *fedfencev1.Study
	startTime time.Time
}

// awaitError ends a step that waits for a holder of updates, or for a successor after a resignation.
type awaitError struct{ error }

// setSegment takes a nil study during a call to another node, and between steps. Such a call has its own progress timeout.
// It returns the study of the previous segment.
func (d *Driver) setSegment(study *fedfencev1.Study) (previous *fedfencev1.Study) {
	now := d.config.Environment.ReadClock()
	d.mu.Lock()
	defer d.mu.Unlock()
	previous = d.segments[d.studyID].study
	if study == nil {
		delete(d.segments, d.studyID)
	} else {
		d.segments[d.studyID] = stepSegment{study, now}
	}
	return previous
}

// declineStalledStudiesLocked declines each study whose step is blocked. The step continues, so the
// round is still published if no other aggregator takes the study. A stall of the process or the ledger restarts the timeout.
func (c *Coordinator) declineStalledStudiesLocked(now time.Time) {
	runningTime := now.Sub(c.config.View.GetStallEndTime(now))
	for studyID, segment := range c.segments {
		if min(now.Sub(segment.startTime), runningTime) > stepStallTimeout+time.Duration(segment.study.GetParameterCount())*stallTimeoutPerParameter {
			c.declineEndTimes[studyID] = now.Add(getDeclineTime(segment.study, 0))
		}
	}
}

// recordStepResult declines the study once its coordinator's steps have failed repeatedly for stepFailureTimeout.
func (d *Driver) recordStepResult(study *fedfencev1.Study, startTime time.Time, err error) {
	isLocal := errors.As(err, new(localError))
	if !isLocal && !d.failureStartTime.IsZero() && err != nil && d.hasStalledSince(d.failureStartTime) {
		d.failureStartTime = time.Time{}
	}
	switch now := d.config.Environment.ReadClock(); {
	case err == nil, study.GetCoordinator() != d.config.Name, errors.As(err, new(awaitError)):
		d.failureStartTime = time.Time{}
	case d.failureStartTime.IsZero() && isLocal:
		d.failureStartTime = startTime
	case d.failureStartTime.IsZero():
		d.failureStartTime = now // The step may have made progress until it failed.
	case now.Sub(d.failureStartTime) >= stepFailureTimeout:
		d.declineStudy(study)
	}
}

// driverEnvironment suspends a driver's segment during each call to other nodes.
type driverEnvironment struct {
	Environment
	driver *Driver
}

func (d *Driver) getEnvironment() Environment { return driverEnvironment{d.config.Environment, d} }

func (e driverEnvironment) CommitCommand(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	defer e.driver.setSegment(e.driver.setSegment(nil))
	return e.Environment.CommitCommand(ctx, command)
}

func (e driverEnvironment) RequestHold(ctx context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error) {
	defer e.driver.setSegment(e.driver.setSegment(nil))
	return e.Environment.RequestHold(ctx, request)
}

func (e driverEnvironment) FetchParentModel(ctx context.Context, round *fedfencev1.Round) ([]byte, error) {
	defer e.driver.setSegment(e.driver.setSegment(nil))
	return e.Environment.FetchParentModel(ctx, round)
}

func (e driverEnvironment) StageModel(ctx context.Context, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error) {
	defer e.driver.setSegment(e.driver.setSegment(nil))
	return e.Environment.StageModel(ctx, request)
}

func (e driverEnvironment) CollectShares(ctx context.Context, calls []CollectCall) []*fedfencev1.CollectResponse {
	defer e.driver.setSegment(e.driver.setSegment(nil))
	return e.Environment.CollectShares(ctx, calls)
}
