package round

import (
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrOutcomeUnknown is the result of an upload that was retained, but not confirmed. The device must get no
// response, and then retries. A refusal would promise that no version includes the update, and one still may.
var ErrOutcomeUnknown = &protocol.Refusal{Code: "unconfirmed", Message: "no mirror has confirmed the update"}

// GetReplicator returns the aggregator's role in mirroring.
func (a *Aggregator) GetReplicator() *mirror.Replicator { return a.replicator }

// CountAcceptedAlone returns the number of updates that this process has acknowledged without a mirror.
func (a *Aggregator) CountAcceptedAlone() uint64 { return a.aloneCount.Load() }

// confirmUpload returns nil once an update of r may be acknowledged.
func (a *Aggregator) confirmUpload(r *round, update mirror.Copy) *protocol.Refusal {
	outcome, mandate := a.replicator.MirrorUpdate(update), update.Header.GetMandateIndex()
	// During the wait, the view may have become stale, the mandate may have ended, or a link may have broken.
	if !a.isCollectable(r.info.GetStudyId()) {
		outcome = mirror.Unconfirmed
	}
	now := a.config.Environment.ReadClock()
	timeMs, isFresh := a.config.View.GetTime(now)
	isCovered := a.config.View.CoversMandate(r.info.GetStudyId(), mandate, r.coverage, timeMs)
	r.mu.Lock()
	defer r.mu.Unlock()
	if outcome != mirror.Unconfirmed {
		r.confirmed.Add(mandate)
	}
	// The version that includes an update also retires a mandate whose budget it spends, so a fresh collection is evidence too.
	isCovered = isCovered || r.collected.Contains(mandate) && now.Sub(r.collectedConfirmationTime) < view.FreshnessBound
	if !isFresh || !isCovered || outcome == mirror.Unconfirmed {
		return ErrOutcomeUnknown
	}
	if !r.acknowledged.CheckedAdd(mandate) {
		return nil
	}
	if r.tally.AddMandate(roundcount.Accepted, mandate); outcome == mirror.Alone {
		r.tally.AddMandate(roundcount.AcceptedAlone, mandate)
		a.aloneCount.Add(1)
	}
	return nil
}

// isCollectable reports false if a broken link may separate this aggregator from the coordinator that will end the study's round.
// Such a link also narrows the choice of mirrors, so the update may have no holder on the coordinator's side.
func (a *Aggregator) isCollectable(studyID uint32) bool {
	presence := a.config.View.GetPresence()
	if self, isListed := presence.FindAggregator(a.config.Name); !isListed || !slices.ContainsFunc(presence.Aggregators, self.IsCutOffFrom) {
		return true
	}
	study := a.config.View.GetStudy(studyID)
	return !a.isCutOff(study) && !coordinator.IsStudyLeaving(presence, study)
}

// findRound returns nil unless this aggregator has a share of the round.
func (a *Aggregator) findRound(key mirror.RoundKey) *round {
	if r := a.getRound(key.StudyID); r != nil && r.info.GetNumber() == key.Number {
		return r
	}
	return nil
}

// AdoptCopy implements mirror.Share. The replicator has checked the copy against the view, and each collection checks it again.
func (a *Aggregator) AdoptCopy(adopted mirror.Copy) bool {
	header := adopted.Header
	_, r := a.getOpenRound(header.GetStudyId())
	if r == nil || r.info.GetNumber() != header.GetRound() || !r.format.IsValidPayloadSize(int(header.GetPayloadSize())) {
		return false
	}
	added := r.newUpdate(header, adopted.PayloadParts)
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isAccepted := r.updates[header.GetMandateIndex()]; isAccepted {
		return true
	}
	if r.closed && !r.requestedAdoptions.Contains(header.GetMandateIndex()) {
		return false
	}
	r.subtractionCount++ // A coordinator that waits for the adoption reads this as progress.
	return r.addUpdateLocked(header, retention.WrapBytes(adopted.PayloadParts...), added) == nil
}

// AdoptTally implements mirror.Share.
func (a *Aggregator) AdoptTally(tally *fedfencev1.ShareTally) bool {
	_, r := a.getOpenRound(tally.GetStudyId())
	if r == nil || r.info.GetNumber() != tally.GetRound() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.AddTally(tally)
	return true
}

// CloneUpdate implements mirror.Share.
func (a *Aggregator) CloneUpdate(key mirror.RoundKey, mandate uint32) (mirror.Copy, bool) {
	r := a.findRound(key)
	if r == nil {
		return mirror.Copy{}, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure != nil || !r.contributors.Contains(mandate) {
		return mirror.Copy{}, false
	}
	retained := r.updates[mandate]
	parts, err := r.log.ReadEntry(retained.entry)
	payload := slices.Concat(parts...)
	return mirror.Copy{PayloadParts: [][]byte{payload}, Header: &fedfencev1.UpdateHeader{
		StudyId: key.StudyID, Round: key.Number, MandateIndex: mandate, Weight: retained.weight, ScaleExponent: uint32(retained.scaleExponent),
		IsClipped: r.clipped.Contains(mandate), StatisticMagnitude: retained.statisticMagnitude, PayloadSize: uint32(len(payload)),
	}}, err == nil
}

// GetTallyEntries implements mirror.Share. The tally of a round without a share tells a coordinator that this aggregator is not needed.
func (a *Aggregator) GetTallyEntries(key mirror.RoundKey, offset int) []byte {
	r := a.findRound(key)
	if r == nil && offset > 0 {
		return nil
	} else if r == nil {
		return roundcount.NewJournal(a.config.Name).GetEntries(0)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tally.GetEntries(offset)
}

func mergeTallies(key mirror.RoundKey, tallies []*fedfencev1.ShareTally) *fedfencev1.ShareTally {
	union := roundcount.NewTally()
	union.AddTallies(tallies...)
	return union.ConvertToProto(key.StudyID, key.Number)
}
