package coordinator

import (
	"maps"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	// resignationTime is how long a coordinator declines to coordinate after most ready aggregators
	// did not answer a collection. The probes report a lasting fault well before its end.
	resignationTime = 15 * time.Second
	// stepFailureTimeout is how long a coordinator repeats a failing step before it declines the study.
	stepFailureTimeout = 3 * time.Second
	// It declines the study for declinedRoundCount rounds, and at least minDeclineTime.
	declinedRoundCount, minDeclineTime = 4, time.Minute
)

// suspendCoordination declines every study for resignationTime. An aggregator that cannot coordinate at all still ranks below it.
func (c *Coordinator) suspendCoordination() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.declineUntil = c.config.Environment.ReadClock().Add(resignationTime)
}

// HasSuccessor reports whether another ready aggregator is eligible to coordinate.
func (c *Coordinator) HasSuccessor() bool { return c.hasStudySuccessor(0) }

// hasStudySuccessor is HasSuccessor without the aggregators that decline the study.
func (c *Coordinator) hasStudySuccessor(studyID uint32) bool {
	return slices.ContainsFunc(c.config.View.GetPresence().ListReady(), func(peer view.Peer) bool {
		return peer.Name != c.config.Name && !peer.DeclinesCoordination && !slices.Contains(peer.DeclinedStudyIDs, studyID)
	})
}

// DisableCoordination declines coordination for good. The coordinator keeps driving each of
// its studies until another aggregator acquires it.
func (c *Coordinator) DisableCoordination() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
}

// localError is the failure of a step that may succeed on another aggregator.
type localError struct{ error }

// getDeclineTime returns the time of declinedRoundCount rounds that each end after delay, and at least minDeclineTime.
func getDeclineTime(study *fedfencev1.Study, delay time.Duration) time.Duration {
	return max(declinedRoundCount*(time.Duration(study.GetConfig().GetDurationMs())*time.Millisecond+delay), minDeclineTime)
}

func (d *Driver) declineStudy(study *fedfencev1.Study) {
	now := d.config.Environment.ReadClock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.declineEndTimes[d.studyID] = now.Add(getDeclineTime(study, 0))
}

// watchStaging declines the study once a staging has passed the publication deadline and taken minPublicationWindowMs.
// The transfer continues, so the round is still published if no other aggregator can do better.
func (p *publication) watchStaging() (stop func()) {
	timeout := time.Duration(max(p.getRemainingMs(), minPublicationWindowMs)) * time.Millisecond
	deadline := p.config.Environment.ReadClock().Add(timeout)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stagingDeadlines[p.studyID] = deadline
	return func() {
		now := p.config.Environment.ReadClock()
		p.mu.Lock()
		defer p.mu.Unlock()
		if delete(p.stagingDeadlines, p.studyID); now.After(deadline) {
			p.declineEndTimes[p.studyID] = now.Add(node.GetBackoff(getDeclineTime(p.study, timeout), p.lateStagingCount))
			p.lateStagingCount++
		} else {
			p.lateStagingCount = 0
		}
	}
}

func (c *Coordinator) fillDeclines(presence *fedfencev1.AggregatorPresence, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.declineEndTimes, func(_ uint32, endTime time.Time) bool { return now.After(endTime) })
	for studyID, deadline := range c.stagingDeadlines {
		if now.After(deadline) {
			c.declineEndTimes[studyID] = now
		}
	}
	c.declineStalledStudiesLocked(now)
	presence.DeclinesCoordination, presence.DeclinedStudyIds = c.retired, slices.Sorted(maps.Keys(c.declineEndTimes))
	if now.Before(c.declineUntil) {
		presence.DeclinedStudyIds = c.config.View.ListLiveStudyIDs()
	}
}
