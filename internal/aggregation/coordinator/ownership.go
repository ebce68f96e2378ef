package coordinator

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/protocol"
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

// hasEarlierRelease reports whether coordinators must be chosen as earlier releases do: by the study's ID modulo the number
// of aggregators that do not decline coordination. Two aggregators that chose each other would leave a study without any.
func hasEarlierRelease(presence view.Presence) bool {
	return slices.ContainsFunc(presence.ListReady(), view.Peer.RunsEarlierRelease)
}

// listCandidates returns the sorted names of the ready aggregators that can best coordinate a study: those that decline
// least, and among them those that reach the most others. Training with some of the updates is better than none.
func listCandidates(presence view.Presence, studyID uint32) (names []string) {
	ready, lowestPenalty := presence.ListReady(), math.MaxInt
	isMixed := hasEarlierRelease(presence)
	for _, peer := range ready {
		penalty := countFaultyLinks(peer, ready)
		if slices.Contains(peer.DeclinedStudyIDs, studyID) {
			penalty += len(ready)
		}
		if isMixed {
			penalty = 0
		}
		if peer.DeclinesCoordination {
			penalty += 2 * len(ready)
		}
		if penalty < lowestPenalty {
			names, lowestPenalty = nil, penalty
		}
		if penalty == lowestPenalty {
			names = append(names, peer.Name)
		}
	}
	return names
}

// countFaultyLinks attributes a slow link to its sender, and also to its receiver if that reports most ready aggregators.
// Otherwise a study would move on after each report, and lose a round to one slow sender at every coordinator.
func countFaultyLinks(peer view.Peer, ready []view.Peer) int {
	var count, slowSenderCount int
	for _, other := range ready {
		if peer.IsExcludedBy(other) {
			count++
		} else if other.IsExcludedBy(peer) {
			slowSenderCount++
		}
	}
	if 2*slowSenderCount > len(ready) {
		count += slowSenderCount
	}
	return count
}

// chooseCoordinator uses rendezvous hashing, so a candidate that leaves or returns moves only its own studies.
func chooseCoordinator(presence view.Presence, studyID uint32, candidates []string) string {
	if hasEarlierRelease(presence) {
		return candidates[int(studyID)%len(candidates)]
	}
	computeScore := func(name string) []byte {
		return new(sha256.Sum256(binary.BigEndian.AppendUint32([]byte(name), studyID)))[:]
	}
	return slices.MaxFunc(candidates, func(a, b string) int { return bytes.Compare(computeScore(a), computeScore(b)) })
}

// shouldAcquire reports whether this aggregator should take the study from its coordinator.
// A study moves at once if its coordinator is no candidate, and otherwise only between rounds.
// Presence comes from the ledger leader, so two aggregators that cannot reach
// each other still agree on who coordinates.
func (d *Driver) shouldAcquire(study *fedfencev1.Study, roundIsOpen bool) bool {
	presence := d.config.View.GetPresence()
	candidates := listCandidates(presence, study.GetId())
	_, isKnown := presence.FindAggregator(study.GetCoordinator())
	isVacant := (isKnown || presence.Complete) && !slices.Contains(candidates, study.GetCoordinator())
	// An aggregator that chooses differently, as one of an earlier release does, must not keep a round from opening.
	mayMove := !roundIsOpen && d.acquiredRound <= study.GetLastRound().GetNumber()
	return (isVacant || mayMove) && len(candidates) > 0 && chooseCoordinator(presence, study.GetId(), candidates) == d.config.Name
}

// suspendCoordination declines coordination for resignationTime.
func (c *Coordinator) suspendCoordination() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.declineUntil = c.config.Environment.ReadClock().Add(resignationTime)
}

// HasSuccessor reports whether another ready aggregator is eligible to coordinate.
func (c *Coordinator) HasSuccessor() bool {
	return slices.ContainsFunc(c.config.View.GetPresence().ListReady(), func(peer view.Peer) bool {
		return peer.Name != c.config.Name && !peer.DeclinesCoordination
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

// recordLocalFailure declines the study once steps have failed repeatedly for stepFailureTimeout.
func (d *Driver) recordLocalFailure(study *fedfencev1.Study, startTime time.Time) {
	if d.localFailureTime.IsZero() {
		d.localFailureTime = startTime
	} else if d.config.Environment.ReadClock().Sub(d.localFailureTime) >= stepFailureTimeout {
		d.declineStudy(study)
	}
}

func (d *Driver) declineStudy(study *fedfencev1.Study) {
	now := d.config.Environment.ReadClock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.declineEndTimes[d.studyID] = now.Add(getDeclineTime(study, 0))
}

// NewPresence returns the coordinator's part of the aggregator's next heartbeat.
func (c *Coordinator) NewPresence() *fedfencev1.AggregatorPresence {
	now := c.config.Environment.ReadClock()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.declineEndTimes, func(_ uint32, endTime time.Time) bool { return now.After(endTime) })
	for studyID, deadline := range c.stagingDeadlines {
		if now.After(deadline) {
			c.declineEndTimes[studyID] = now
		}
	}
	presence := &fedfencev1.AggregatorPresence{
		Name: c.config.Name, Encodings: uint32(protocol.AllEncodings), DeclinesCoordination: c.retired || now.Before(c.declineUntil) || c.lacksStagingMajorityLocked(),
		UnreachablePeers: c.listUnreachablePeersLocked(), SlowPeers: c.listSlowPeersLocked(now), DeclinedStudyIds: slices.Sorted(maps.Keys(c.declineEndTimes)),
	}
	// An earlier release ignores reported links, and would keep accepting updates that this aggregator cannot collect.
	for _, name := range slices.Concat(presence.GetUnreachablePeers(), presence.GetSlowPeers()) {
		if peer, isKnown := c.config.View.GetPresence().FindAggregator(name); isKnown && peer.IsReady() && peer.RunsEarlierRelease() {
			presence.DeclinesCoordination = true
		}
	}
	return presence
}
