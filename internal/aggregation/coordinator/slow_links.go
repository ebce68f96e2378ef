package coordinator

import (
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

const (
	// slowCollectionTime is the time that a sum must have had for one missed deadline to mark its sender as slow. Other failures must recur.
	slowCollectionTime = 10 * time.Second
	// maxBackoffExponent bounds the doublings of getBackoff.
	maxBackoffExponent = 5
)

type sumSource struct {
	studyID  uint32
	peerName string
}

// sumFailure describes the rounds whose sums failed since a source last delivered one.
// Probes are too small to detect a slow link or its recovery, so only a later round can test it.
type sumFailure struct {
	lastRound      uint64
	backoffCount   int
	backoffEndTime time.Time
}

// getBackoff returns for how long to avoid a link that has cost a round and lostTime, after backoffCount earlier backoffs.
func (p *publication) getBackoff(lostTime time.Duration, backoffCount int) time.Duration {
	return getDeclineTime(p.study, lostTime) << min(backoffCount, maxBackoffExponent)
}

// recordSumOutcomes updates the slow peers that heartbeats report.
func (p *publication) recordSumOutcomes() {
	now := p.config.Environment.ReadClock()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, partial := range p.collection.partials {
		if len(partial.summands) > 0 {
			delete(p.sumFailures, sumSource{p.studyID, partial.peer.Name})
		}
	}
	for _, name := range p.collection.failedSumNames {
		source := sumSource{p.studyID, name}
		failure, hasFailed := p.sumFailures[source]
		isRepeated := hasFailed && failure.lastRound != p.round.GetNumber()
		if name != p.config.Name && (isRepeated || p.collectionTime >= slowCollectionTime && !now.Before(p.collection.deadline)) {
			backoff := p.getBackoff(p.collectionTime, failure.backoffCount)
			failure.backoffCount, failure.backoffEndTime = failure.backoffCount+1, now.Add(backoff)
			p.config.Logger.Warn("excluding an aggregator whose sums do not arrive", "aggregator", name, "study_id", p.studyID, "duration", backoff)
			// The next round opens only after one heartbeat has sent the report, and one of the peer has fetched it.
			p.failedAt = now.Add(2 * view.HeartbeatInterval)
		}
		failure.lastRound = p.round.GetNumber()
		p.sumFailures[source] = failure
	}
}

func (c *Coordinator) listSlowPeersLocked(now time.Time) (names []string) {
	for source, failure := range c.sumFailures {
		if now.Before(failure.backoffEndTime) {
			names = append(names, source.peerName)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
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
			p.declineEndTimes[p.studyID] = now.Add(p.getBackoff(timeout, p.lateStagingCount))
			p.lateStagingCount++
		} else {
			p.lateStagingCount = 0
		}
	}
}
