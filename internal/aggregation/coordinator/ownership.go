package coordinator

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

// listCandidates returns the sorted names of the ready aggregators with the lowest penalty.
func listCandidates(ready []view.Peer, getPenalty func(view.Peer) int) (names []string) {
	lowestPenalty := math.MaxInt
	for _, peer := range ready {
		penalty := getPenalty(peer)
		if penalty < lowestPenalty {
			names, lowestPenalty = nil, penalty
		}
		if penalty == lowestPenalty {
			names = append(names, peer.Name)
		}
	}
	return names
}

// listIfLinksAreFaulty returns ready, or nil if all links are healthy, which saves the comparison of all pairs.
func listIfLinksAreFaulty(ready []view.Peer) []view.Peer {
	if !slices.ContainsFunc(ready, view.Peer.ReportsFaultyLinks) {
		return nil
	}
	return ready
}

// listAbleCandidates returns those that decline least, and among them those that reach the most others. Training with some of the updates is better than none.
func listAbleCandidates(ready []view.Peer, studyID uint32) []string {
	linked := listIfLinksAreFaulty(ready)
	return listCandidates(ready, func(peer view.Peer) (penalty int) {
		for _, other := range linked {
			if peer.IsCutOffFrom(other) {
				penalty++
			}
		}
		if slices.Contains(peer.DeclinedStudyIDs, studyID) {
			penalty += len(ready)
		}
		if peer.DeclinesCoordination {
			penalty += 2 * len(ready)
		}
		return penalty
	})
}

// IsStudyLeaving reports whether another aggregator will take the study from its ready coordinator, also during an open round.
func IsStudyLeaving(presence view.Presence, study *fedfencev1.Study) bool {
	current, isKnown := presence.FindAggregator(study.GetCoordinator())
	return isKnown && current.IsReady() && !slices.Contains(listAbleCandidates(presence.ListReady(), study.GetId()), current.Name)
}

// listBestCandidates returns those of ableNames with the fewest slow links, and among them those in the leader's site.
func listBestCandidates(ready []view.Peer, ableNames []string, leaderSite string) []string {
	linked := listIfLinksAreFaulty(ready)
	return listCandidates(ready, func(peer view.Peer) int {
		switch {
		case !slices.Contains(ableNames, peer.Name):
			return math.MaxInt - 1
		case peer.Site != leaderSite:
			return 2*countFaultyLinks(peer, linked) + 1
		}
		return 2 * countFaultyLinks(peer, linked)
	})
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
func chooseCoordinator(studyID uint32, candidates []string) string {
	computeScore := func(name string) []byte {
		return new(sha256.Sum256(binary.BigEndian.AppendUint32([]byte(name), studyID)))[:]
	}
	return slices.MaxFunc(candidates, func(a, b string) int { return bytes.Compare(computeScore(a), computeScore(b)) })
}

// isAwaitedAsSuccessor reports whether the study's coordinator is draining, and is of a release without mirrors. Such a release
// knows fewer reasons for which a study opens no round, and its drain has no timeout, so it exits only once it has lost the study.
func (d *Driver) isAwaitedAsSuccessor(study *fedfencev1.Study) bool {
	presence := d.config.View.GetPresence()
	current, isKnown := presence.FindAggregator(study.GetCoordinator())
	return isKnown && current.Name != d.config.Name && current.ProcessID == 0 && current.DeclinesCoordination && IsStudyLeaving(presence, study)
}

// shouldAcquire reports whether this aggregator should take the study from its coordinator.
// A study moves at once if its coordinator is silent, cut off or declines. Slowness and distance move it only between rounds.
// Presence comes from the ledger leader, so two aggregators that cannot reach
// each other still agree on who coordinates.
func (d *Driver) shouldAcquire(study *fedfencev1.Study, roundIsOpen bool) bool {
	presence := d.config.View.GetPresence()
	ready := presence.ListReady()
	ableNames := listAbleCandidates(ready, study.GetId())
	_, isKnown := presence.FindAggregator(study.GetCoordinator())
	isVacant := (isKnown || presence.Complete) && !slices.Contains(ableNames, study.GetCoordinator())
	// An aggregator whose presence differs must not keep a round from opening.
	mayMove := !roundIsOpen && d.acquiredRound <= study.GetLastRound().GetNumber()
	return (isVacant || mayMove) && len(ready) > 0 &&
		chooseCoordinator(study.GetId(), listBestCandidates(ready, ableNames, presence.LeaderSite)) == d.config.Name
}
