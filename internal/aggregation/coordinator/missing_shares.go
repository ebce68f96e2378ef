package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

// HolderSilenceTimeout is for how long a share's holder may answer no call before it counts as failed.
// With a failover, it stays within the 10 s for which a fault may delay a version.
const HolderSilenceTimeout = 6 * time.Second

// canAwaitShares reports whether the publication deadline leaves time for a collection with the longest timeout.
func (p *publication) canAwaitShares() bool {
	return p.getRemainingMs() > publicationReserveMs+(p.GetTimeouts().GetCollectTimeout()<<maxTimeoutDoublingCount).Milliseconds()
}

// awaitsUnlistedAggregators reports whether presence may lack a holder of the round's updates
// that has not failed. That requires both this process and the leader to have started during the round.
func (p *publication) awaitsUnlistedAggregators(presence view.Presence) bool {
	// This wait calls nobody, so only the time for one publication must remain.
	const minRemainingMs = 2_000
	now := p.config.Environment.ReadClock()
	if now.Sub(presence.StartTime) >= p.getRoundAge() || p.getRemainingMs() < minRemainingMs {
		return false
	}
	return !presence.Complete || p.getRemainingMs() > publicationReserveMs && now.Sub(p.config.View.GetStallEndTime(now)) < HolderSilenceTimeout &&
		slices.ContainsFunc(p.config.ConfiguredNames, func(name string) bool {
			_, isListed := presence.FindAggregator(name)
			return !isListed
		})
}

// checkMissingShares returns an error if a later step, here or at a successor, should repeat the collection that began
// at startTime. hasMissingUpdates means that the tallies have an accepted update that the collection lacks.
func (p *publication) checkMissingShares(startTime time.Time, hasMissingUpdates bool) error {
	c := p.collection
	if count := c.countUnreachable(); 2*count > c.readyCount && p.getRemainingMs() > 2*publicationReserveMs && !p.hasStalledSince(startTime) {
		if p.suspendCoordination(); p.hasStudySuccessor(p.studyID) {
			return awaitError{fmt.Errorf("resigned: %d of %d ready aggregators did not answer", count, c.readyCount)}
		}
	}
	if names := p.listAwaitedHolders(hasMissingUpdates); len(names) > 0 && p.canAwaitShares() {
		p.awaitCount++
		return awaitError{fmt.Errorf("awaiting %v, which may hold updates that no other aggregator has supplied", names)}
	}
	return nil
}

// listAwaitedHolders returns the aggregators that may hold an acknowledged update that the collection lacks, and that have not failed.
func (p *publication) listAwaitedHolders(hasMissingUpdates bool) (names []string) {
	c, presence, now := p.collection, p.config.View.GetPresence(), p.config.Environment.ReadClock()
	roundAge := p.getRoundAge()
	// holders may have accepted or mirrored updates in the round. Of unknownHolders, even the accepted sets are unknown, because tallies lag.
	var holders, unknownHolders []view.Peer
	for _, dropped := range c.dropped {
		peer, isListed := presence.FindAggregator(dropped.peer.Name)
		if !isListed || peer.GetSilence() > roundAge+view.FreshnessBound {
			continue
		}
		if holders = append(holders, peer); dropped.response == nil && !peer.IsDraining {
			unknownHolders = append(unknownHolders, peer)
		}
	}
	stallEndTime := p.config.View.GetStallEndTime(now)
	isLossLikely := hasMissingUpdates || mayIncludeOriginAndMirror(presence, unknownHolders)
	// A slow link puts a mirror in its origin's site, and an aggregator accepts alone while this one is stalled.
	isLossPossible := len(unknownHolders) > 1 || len(unknownHolders) == 1 && now.Sub(stallEndTime) < roundAge
	for _, peer := range holders {
		isCutOff, silence := presence.AreCutOff(peer.Name, p.config.Name), now.Sub(p.config.Links.GetActivityTime(peer.Name))
		if !isCutOff {
			silence = min(silence, now.Sub(stallEndTime))
		}
		isReady := peer.IsReady() && !isCutOff
		if isLossLikely && silence < HolderSilenceTimeout || (isLossLikely || isLossPossible) && isReady {
			names = append(names, peer.Name)
		}
	}
	// A mirror cannot adopt a copy before its view has reached the round.
	unsupplied := roaring.AndNot(c.failedAdoptions, c.uniteAccepted())
	for _, partial := range c.partials {
		if hasMissingUpdates && partial.copies.Intersects(unsupplied) {
			names = append(names, partial.peer.Name)
		}
	}
	return names
}

// mayIncludeOriginAndMirror reports whether one of peers may mirror another while all links are healthy, which keeps mirrors in other sites.
func mayIncludeOriginAndMirror(presence view.Presence, peers []view.Peer) bool {
	if len(peers) < 2 {
		return false
	}
	isInOtherSite := func(other view.Peer) bool { return other.Site != peers[0].Site }
	return slices.ContainsFunc(peers, isInOtherSite) || !slices.ContainsFunc(presence.Aggregators, isInOtherSite)
}
