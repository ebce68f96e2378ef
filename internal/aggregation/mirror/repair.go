package mirror

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// tallyPeerCount aggregators receive each tally, so that one of them can count what the failures of an origin and its mirror lose.
const tallyPeerCount = 2

// placement records which processes have the copies and the tally of the Share in one round.
type placement struct {
	unmirrored *roaring.Bitmap
	byMirror   map[process][]uint32
	// tallySizes has the size of the tally's journal at each receiver. It belongs to RunRepairStep.
	tallySizes map[process]int
}

func (r *Replicator) getPlacementLocked(key RoundKey) *placement {
	if r.placements[key] == nil {
		r.placements[key] = &placement{unmirrored: roaring.New(), byMirror: make(map[process][]uint32), tallySizes: make(map[process]int)}
	}
	return r.placements[key]
}

// recordPlacement records the mirror of copies. If mirror is nil, RunRepairStep sends them.
func (r *Replicator) recordPlacement(copies []Copy, mirror *process) {
	r.senderMutex.Lock()
	defer r.senderMutex.Unlock()
	r.isAdopted.Store(false)
	for _, update := range copies {
		p, mandate := r.getPlacementLocked(GetRoundKey(update.Header)), update.Header.GetMandateIndex()
		if mirror == nil {
			p.unmirrored.Add(mandate)
		} else {
			p.unmirrored.Remove(mandate)
			p.byMirror[*mirror] = append(p.byMirror[*mirror], mandate)
		}
	}
}

// CountUnmirrored returns the number of updates that only this process retains.
func (r *Replicator) CountUnmirrored() (count uint64) {
	r.senderMutex.Lock()
	defer r.senderMutex.Unlock()
	for _, p := range r.placements {
		count += p.unmirrored.GetCardinality()
	}
	return count
}

// RunRepairStep sends the updates that have no mirror, and the changed tallies. It reports whether
// it stopped after StepInterval with updates left, and should be called again at once. Calls must not overlap.
func (r *Replicator) RunRepairStep() (hasBacklog bool) {
	unmirrored := r.findUnmirrored()
	if _, isFresh := r.config.View.GetTime(r.config.Environment.ReadClock()); !isFresh {
		return false
	}
	candidates := r.listCandidates()
	if _, isFound := r.chooseMirror(candidates); isFound {
		hasBacklog = r.sendUnmirrored(unmirrored)
	}
	// A drain asks every candidate, because a failover may have left copies at any of them.
	isDraining := r.isDraining.Load()
	if !isDraining {
		candidates = candidates[:min(len(candidates), tallyPeerCount)]
	}
	isAdopted, rounds := isDraining, ListOpenRounds(r.config.View)
	for _, peer := range candidates {
		reply := r.sendTallies(peer, rounds, isDraining)
		isAdopted = isAdopted && reply != nil && !reply.GetAwaitsAdoption()
	}
	r.isAdopted.Store(isAdopted && len(candidates) > 0)
	return hasBacklog
}

// findUnmirrored also forgets the rounds that have ended, and the mirrors that are gone.
func (r *Replicator) findUnmirrored() map[RoundKey]*roaring.Bitmap {
	r.senderMutex.Lock()
	defer r.senderMutex.Unlock()
	isGone, presence, unmirrored := r.cacheIsGone(), r.config.View.GetPresence(), make(map[RoundKey]*roaring.Bitmap)
	maps.DeleteFunc(r.placements, func(key RoundKey, _ *placement) bool { return r.hasEnded(key) })
	for key, p := range r.placements {
		for mirror, mandates := range p.byMirror {
			isLost := isGone(mirror)
			if r.isDraining.Load() {
				peer, _ := presence.FindAggregator(mirror.name)
				isLost = isLost || peer.IsDraining || !peer.IsReady()
			}
			if isLost {
				p.unmirrored.AddMany(mandates)
				delete(p.byMirror, mirror)
			}
		}
		if !p.unmirrored.IsEmpty() {
			unmirrored[key] = p.unmirrored.Clone()
		}
	}
	return unmirrored
}

func (r *Replicator) sendUnmirrored(unmirrored map[RoundKey]*roaring.Bitmap) (hasBacklog bool) {
	endTime := r.config.Environment.ReadClock().Add(StepInterval)
	var copies []Copy
	var byteCount uint32
	for _, key := range slices.SortedFunc(maps.Keys(unmirrored), compareRoundKeys) {
		for mandate := range roaring.Values(unmirrored[key]) {
			update, isContributor := r.config.Share.CloneUpdate(key, mandate)
			if !isContributor {
				r.senderMutex.Lock()
				r.getPlacementLocked(key).unmirrored.Remove(mandate)
				r.senderMutex.Unlock()
				continue
			}
			if copies, byteCount = append(copies, update), byteCount+update.Header.GetPayloadSize(); byteCount < maxBatchBytes {
				continue
			}
			if isSent := r.sendCopies(copies) != nil; !isSent || r.config.Environment.ReadClock().After(endTime) {
				return isSent
			}
			copies, byteCount = nil, 0
		}
	}
	if len(copies) > 0 {
		r.sendCopies(copies)
	}
	return false
}

// sendTallies sends the tallies' entries that peer lacks, with the quotas of their rounds, and returns its reply or nil. With needsReply, it also sends an empty batch.
// These calls end a link's silence, so that no upload has to wait for a peer that may still be down.
func (r *Replicator) sendTallies(peer view.Peer, rounds []RoundKey, needsReply bool) *fedfencev1.MirrorReply {
	now := r.config.Environment.ReadClock()
	link := r.config.Links.GetLink(peer.Name, now)
	if link.State == node.LinkSilent && now.Before(link.RetryTime) {
		return nil
	}
	batch, receiver := r.newBatch(), process{peer.Name, peer.ProcessID}
	var sentSizes []map[process]int
	for _, key := range rounds {
		r.senderMutex.Lock()
		sizes := r.getPlacementLocked(key).tallySizes
		r.senderMutex.Unlock()
		if entries := r.config.Share.GetTallyEntries(key, sizes[receiver]); len(entries) > 0 {
			sentSizes = append(sentSizes, sizes)
			batch.Message.Tallies = append(batch.Message.Tallies, &fedfencev1.TallyChanges{StudyId: key.StudyID, Round: key.Number, Entries: entries})
			if quota := r.config.Share.GetGrantedQuota(key); quota != nil {
				batch.Message.Quotas = append(batch.Message.Quotas, quota)
			}
		}
	}
	if len(batch.Message.Tallies) == 0 && !needsReply {
		return nil
	}
	reply := r.callPeer(peer, batch)
	if reply != nil {
		for index, sizes := range sentSizes {
			sizes[receiver] += len(batch.Message.Tallies[index].GetEntries())
		}
	}
	return reply
}

// ListOpenRounds returns the open rounds in the order of their studies.
func ListOpenRounds(v *view.View) (keys []RoundKey) {
	for _, study := range v.ListLiveStudies() {
		if round := study.GetLastRound(); round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
			keys = append(keys, RoundKey{study.GetId(), round.GetNumber()})
		}
	}
	return keys
}

// IsMirrored reports whether other processes retain every update of the Share.
func (r *Replicator) IsMirrored() bool {
	return len(r.listCandidates()) > 0 && len(r.findUnmirrored()) == 0
}

// AwaitsHandover reports whether a drain has open rounds and candidates, and these have not yet adopted the whole Share.
func (r *Replicator) AwaitsHandover() bool {
	return !r.isAdopted.Load() && len(r.listCandidates()) > 0 && len(ListOpenRounds(r.config.View)) > 0
}
