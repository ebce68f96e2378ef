package mirror

import (
	"cmp"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// process is one run of an aggregator.
type process struct {
	name string
	id   uint64
}

// listCandidates returns the aggregators that could take a copy from the named one, in the order of preference.
// It is a ring, so each aggregator has one mirror and is the mirror of one other. The ring alternates
// between sites, and the own site comes last, so that the loss of a site loses no update.
func listCandidates(presence view.Presence, name string) []view.Peer {
	self, _ := presence.FindAggregator(name)
	self.Name = name
	ring := slices.DeleteFunc(slices.Clone(presence.Aggregators), func(peer view.Peer) bool {
		return peer.Name == name || !peer.IsReady() || peer.ProcessID == 0 || peer.IsDraining || peer.IsCutOffFrom(self)
	})
	selfIndex, _ := slices.BinarySearchFunc(ring, name, func(peer view.Peer, name string) int { return cmp.Compare(peer.Name, name) })
	if !slices.ContainsFunc(ring, func(peer view.Peer) bool { return peer.Site != self.Site }) {
		return slices.Concat(ring[selfIndex:], ring[:selfIndex])
	}
	ring = slices.Insert(ring, selfIndex, self)
	siteSizes, ranks := make(map[string]int), make(map[string]int)
	for _, peer := range ring {
		ranks[peer.Name] = siteSizes[peer.Site]
		siteSizes[peer.Site]++
	}
	slices.SortFunc(ring, func(a, b view.Peer) int {
		return cmp.Or(cmp.Compare(ranks[a.Name], ranks[b.Name]), cmp.Compare(a.Site, b.Site))
	})
	selfIndex = slices.IndexFunc(ring, func(peer view.Peer) bool { return peer.Name == name })
	var remote, local []view.Peer
	for _, peer := range slices.Concat(ring[selfIndex+1:], ring[:selfIndex]) {
		if peer.Site == self.Site {
			local = append(local, peer)
		} else {
			remote = append(remote, peer)
		}
	}
	return append(remote, local...)
}

// candidateList is the result of listCandidates for the presence whose first aggregator is at source.
type candidateList struct {
	source *view.Peer
	peers  []view.Peer
}

// listCandidates returns a list that must not be modified. Each upload needs it, and only a heartbeat changes it.
func (r *Replicator) listCandidates() []view.Peer {
	presence, list := r.config.View.GetPresence(), r.candidates.Load()
	if len(presence.Aggregators) == 0 {
		return nil
	}
	if list == nil || list.source != &presence.Aggregators[0] {
		list = &candidateList{&presence.Aggregators[0], listCandidates(presence, r.config.Name)}
		r.candidates.Store(list)
	}
	return list.peers
}

// chooseMirror returns the first of candidates among those with the best link. It returns false if all are silent and in their backoff.
// It skips failedNames. While other sites have candidates, one in the own site replaces only a remote one that answers,
// and is slow or takes no copies. Silent links may mean that this site is cut off, and then both holders are lost.
func (r *Replicator) chooseMirror(candidates []view.Peer, failedNames ...string) (mirror view.Peer, isFound bool) {
	const slowPenalty, silentPenalty, unusablePenalty = 1, 2, 3
	now, lowestPenalty := r.config.Environment.ReadClock(), unusablePenalty
	self, _ := r.config.View.GetPresence().FindAggregator(r.config.Name)
	var hasRemote, hasSlowRemote bool
	for _, peer := range candidates {
		isRemote, failures := peer.Site != self.Site, r.copyFailures.getSeries(peer.Name)
		takesNoCopies := failures.isPeerLinked && now.Sub(failures.endTime) < copyRetryInterval
		// Answers between failures can also be from between two partitions, so one must follow the latest failure.
		hasSlowRemote = hasSlowRemote || isRemote && takesNoCopies && !r.config.Links.GetActivityTime(peer.Name).Before(failures.endTime)
		if hasRemote = hasRemote || isRemote; slices.Contains(failedNames, peer.Name) || !isRemote && hasRemote && !hasSlowRemote {
			continue
		}
		var penalty int
		switch link := r.config.Links.GetLink(peer.Name, now); {
		case link.State == node.LinkSilent && now.Before(link.RetryTime):
			penalty = unusablePenalty
		case link.State == node.LinkSilent:
			penalty = silentPenalty
		case now.Before(link.RetryTime):
			penalty, hasSlowRemote = slowPenalty, hasSlowRemote || isRemote
		case takesNoCopies, link.StallDuration > r.config.Links.GetTimeouts(peer.Name).Hedge:
			penalty = slowPenalty
		default:
			return peer, true
		}
		if penalty < lowestPenalty {
			mirror, lowestPenalty = peer, penalty
		}
	}
	return mirror, lowestPenalty < unusablePenalty
}

// CanMirror reports whether MirrorUpdate may succeed now. It is false while other aggregators are ready, and none of them answers.
func (r *Replicator) CanMirror() bool {
	candidates := r.listCandidates()
	_, isFound := r.chooseMirror(candidates)
	return isFound || len(candidates) == 0
}

// isGone reports whether a process has been replaced, is draining, or is no longer heard by the ledger leader. Silence
// must last for two heartbeats, because after an outage of the ledger the first aggregator to return finds all others silent.
func (r *Replicator) isGone(p process) bool {
	now := r.config.Environment.ReadClock()
	confirmedAt, presence := r.config.View.GetConfirmedAt(), r.config.View.GetPresence()
	peer, isListed := presence.FindAggregator(p.name)
	r.absences.Lock()
	defer r.absences.Unlock()
	if isReady := isListed && peer.IsReady(); isReady || !presence.Complete {
		delete(r.absences.startTimes, p.name)
		return isReady && (peer.ProcessID != p.id || peer.IsDraining && !r.isDraining.Load())
	}
	if _, isAbsent := r.absences.startTimes[p.name]; !isAbsent {
		r.absences.startTimes[p.name] = now
	}
	return confirmedAt.Sub(r.absences.startTimes[p.name]) >= view.HeartbeatInterval
}

// cacheIsGone returns an isGone for one step, in which every round names the same few processes.
func (r *Replicator) cacheIsGone() func(process) bool {
	results := make(map[process]bool)
	return func(p process) bool {
		if _, isKnown := results[p]; !isKnown {
			results[p] = r.isGone(p)
		}
		return results[p]
	}
}

// forgetAbsences ends the absence of each ready aggregator, also of one that isGone is not asked about.
func (r *Replicator) forgetAbsences() {
	r.absences.Lock()
	defer r.absences.Unlock()
	for _, peer := range r.config.View.GetPresence().ListReady() {
		delete(r.absences.startTimes, peer.Name)
	}
}
