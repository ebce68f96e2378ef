package coordinator

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

// resignationTime is how long a coordinator that cannot reach most ready
// aggregators declines to coordinate.
const resignationTime = 15 * time.Second

// listCandidates returns the names of the aggregators that may coordinate,
// sorted. If all ready aggregators decline, all are candidates: training with
// some of the updates is better than none.
func listCandidates(presence view.Presence) []string {
	var eligible, ready []string
	for _, peer := range presence.ListReady() {
		ready = append(ready, peer.Name)
		if !peer.DeclinesCoordination {
			eligible = append(eligible, peer.Name)
		}
	}
	if len(eligible) == 0 {
		return ready
	}
	return eligible
}

// chooseCoordinator uses rendezvous hashing, so a candidate that leaves or returns moves only its own studies.
func chooseCoordinator(studyID uint32, candidates []string) string {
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
	candidates := listCandidates(presence)
	_, isKnown := presence.FindAggregator(study.GetCoordinator())
	isVacant := (isKnown || presence.Complete) && !slices.Contains(candidates, study.GetCoordinator())
	// An aggregator that chooses differently, as one of an earlier release does, must not keep a round from opening.
	mayMove := !roundIsOpen && d.acquiredRound <= study.GetLastRound().GetNumber()
	return (isVacant || mayMove) && len(candidates) > 0 && chooseCoordinator(study.GetId(), candidates) == d.config.Name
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

// DeclinesCoordination returns the value for the aggregator's next heartbeat.
func (c *Coordinator) DeclinesCoordination() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.retired || c.config.Environment.ReadClock().Before(c.declineUntil)
}
