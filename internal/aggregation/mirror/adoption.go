package mirror

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// coverageStepCount steps separate two checks of all copies against the view. Those find the mandates that expire, or that end before their copy arrives.
const coverageStepCount = 8

// RunAdoptionStep discards the copies of rounds and mandates that have ended, and adopts those of origins that are gone. Calls must not overlap.
func (r *Replicator) RunAdoptionStep() {
	r.forgetAbsences()
	r.adoptionStepCount++
	isGone := r.cacheIsGone()
	for _, round := range r.listRounds() {
		if r.hasEnded(round.key) {
			r.discardRound(round)
			continue
		}
		for _, h := range round.listHoldings() {
			if isGone(h.origin) && r.eraseUncovered(round, h) {
				r.adoptHolding(round, h, nil)
				r.removeIfAdopted(round, h)
			} else if r.adoptionStepCount%coverageStepCount == 0 {
				r.eraseUncovered(round, h)
			}
		}
	}
}

// EraseCopies erases the copies of a mandate that has ended, in the study's last round.
func (r *Replicator) EraseCopies(studyID, mandate uint32) {
	key := RoundKey{studyID, r.config.View.GetStudy(studyID).GetLastRound().GetNumber()}
	r.storeMutex.Lock()
	round := r.rounds[key]
	r.storeMutex.Unlock()
	// The lock's holder may wait for the disk, and the consent stream must not. RunAdoptionStep then erases the copy.
	if round == nil || !round.mutex.TryLock() {
		return
	}
	defer round.mutex.Unlock()
	for _, h := range round.holdings {
		if h.mandates.Contains(mandate) {
			h.eraseCopy(mandate)
			h.uncovered.Add(mandate)
		}
	}
}

// AdoptCopies adopts the copies of mandates in a round, for a coordinator that has no other source of them.
func (r *Replicator) AdoptCopies(key RoundKey, mandates *roaring.Bitmap) {
	round := r.getOrAddRound(key)
	for _, h := range round.listHoldings() {
		if !mandates.IsEmpty() && r.eraseUncovered(round, h) {
			r.adoptHolding(round, h, mandates)
		}
	}
}

// HoldsOrphans reports whether this process retains copies or tallies of a process that is not ready.
func (r *Replicator) HoldsOrphans() bool {
	presence := r.config.View.GetPresence()
	return r.hasHolding(func(origin process) bool {
		peer, _ := presence.FindAggregator(origin.name)
		return peer.ProcessID != origin.id || !peer.IsReady()
	})
}

// eraseUncovered checks the copies of h against this aggregator's view. It reports false if the view has not reached their round.
func (r *Replicator) eraseUncovered(round *mirroredRound, h *holding) bool {
	v := r.config.View
	info := v.GetStudy(round.key.StudyID).GetLastRound()
	if info.GetNumber() != round.key.Number {
		return false
	}
	timeMs, _ := v.GetTime(r.config.Environment.ReadClock())
	round.mutex.Lock()
	defer round.mutex.Unlock()
	for mandate := range roaring.Values(v.FindUncovered(round.key.StudyID, h.mandates, consent.ConvertRoundFromProto(info), timeMs)) {
		h.eraseCopy(mandate)
		h.uncovered.Add(mandate)
	}
	return true
}

// adoptHolding moves the copies of mandates, or all if that is nil, from h to the Share. It holds the round's lock for one copy at a time.
func (r *Replicator) adoptHolding(round *mirroredRound, h *holding, mandates *roaring.Bitmap) {
	round.mutex.Lock()
	adopted := h.mandates.Clone()
	round.mutex.Unlock()
	if mandates != nil {
		adopted.And(mandates)
	}
	for mandate := range roaring.Values(adopted) {
		r.adoptCopy(round, h, mandate)
	}
}

func (r *Replicator) adoptCopy(round *mirroredRound, h *holding, mandate uint32) {
	round.mutex.Lock()
	defer round.mutex.Unlock()
	stored, isHeld := h.copies[mandate]
	if !isHeld {
		return
	}
	// An unreadable copy is erased too. The origin's tally then counts it as lost.
	if parts, err := h.log.ReadEntry(stored.entry); err == nil {
		update := Copy{stored.header, parts}
		if !r.config.Share.AdoptCopy(update) {
			return
		}
		r.recordPlacement([]Copy{update}, nil)
	}
	h.eraseCopy(mandate)
}

// removeIfAdopted moves the tallies of a holding without copies to the Share, and frees its memory.
func (r *Replicator) removeIfAdopted(round *mirroredRound, h *holding) {
	round.mutex.Lock()
	defer round.mutex.Unlock()
	if !h.mandates.IsEmpty() {
		return
	}
	for _, tally := range h.listTallies(round.key) {
		if !r.config.Share.AdoptTally(tally) {
			return
		}
	}
	h.releaseCopies()
	round.holdings = slices.DeleteFunc(round.holdings, func(other *holding) bool { return other == h })
}
