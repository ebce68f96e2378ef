package round

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// resendRetentionTime is the least time after a publication in which its uploads are recognized. It exceeds a device's longest timeout.
const resendRetentionTime = time.Minute

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum identifies an update among those of its mandate. A device that forges a collision misleads only itself.
func computeChecksum(weight uint32, scaleExponent uint8, payloadParts [][]byte) uint32 {
	checksum := crc32.Update(0, checksumTable, append(binary.BigEndian.AppendUint32(nil, weight), scaleExponent))
	for _, part := range payloadParts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return checksum
}

// publishedRound answers the uploads that are resent after their round's publication. It is immutable.
type publishedRound struct {
	info     *fedfencev1.Round
	format   tensor.UpdateFormat
	coverage consent.Round
	endTime  time.Time
	// checksums has the updates that this aggregator may acknowledge, by mandate.
	checksums map[uint32]uint32
	// unconfirmed are the other mandates that the version may include.
	unconfirmed *roaring.Bitmap
	// retired are the mandates that the version is known to include, and that ended with a private round, whose version spends budgets.
	retired *roaring.Bitmap
}

// endRoundLocked discards a round that has ended in study. The caller holds a.mu.
func (a *Aggregator) endRoundLocked(studyID uint32, study *fedfencev1.Study, r *round) {
	now := a.config.Environment.ReadClock()
	maps.DeleteFunc(a.publishedRounds, func(_ mirror.RoundKey, p *publishedRound) bool { return now.Sub(p.endTime) > resendRetentionTime })
	if study.GetHeadVersion() > r.info.GetParentVersion() {
		if p := r.newPublishedRound(study.GetCoordinator() == a.config.Name, now); len(p.checksums) > 0 || !p.unconfirmed.IsEmpty() {
			p.retired = a.config.View.FindUncovered(studyID, p.retired, r.coverage, 0)
			a.publishedRounds[mirror.RoundKey{StudyID: studyID, Number: r.info.GetNumber()}] = p
		}
	}
	r.discardUpdates()
	delete(a.rounds, studyID)
}

func (r *round) newPublishedRound(isCoordinator bool, endTime time.Time) *publishedRound {
	r.mu.Lock()
	defer r.mu.Unlock()
	confirmed, mayBeRetired := r.confirmed.Clone(), roaring.New()
	// Only the coordinator knows that the version has its last sum. The stream does not tell a retirement from a revocation.
	if isCoordinator {
		if confirmed.Or(r.supplied); r.format.Charge > 0 {
			mayBeRetired = r.supplied
		}
	}
	confirmed.And(r.contributors)
	p := &publishedRound{
		info: r.info, format: r.format, coverage: r.coverage, endTime: endTime,
		checksums: make(map[uint32]uint32, confirmed.GetCardinality()), retired: mayBeRetired,
	}
	for mandate := range roaring.Values(confirmed) {
		p.checksums[mandate] = r.updates[mandate].checksum
	}
	p.unconfirmed = roaring.AndNot(roaring.Or(r.contributors, r.acceptedElsewhere), confirmed)
	return p
}

// screenResend decides an upload for a round that has ended in the view. It returns a round if the upload may repeat one of its updates.
func (a *Aggregator) screenResend(upload *protocol.Upload, payloadSize int) (*publishedRound, *protocol.Refusal) {
	key := mirror.RoundKey{StudyID: upload.Study, Number: upload.Round}
	if a.findRound(key) != nil {
		return nil, refuseEndingRound()
	}
	a.mu.RLock()
	p := a.publishedRounds[key]
	a.mu.RUnlock()
	if p != nil {
		// An acknowledgement after a revocation would read as an acceptance without consent.
		timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
		isCovered := p.retired.Contains(upload.Mandate) || a.config.View.CoversMandate(upload.Study, upload.Mandate, p.coverage, timeMs)
		if _, isConfirmed := p.checksums[upload.Mandate]; isConfirmed && isCovered {
			return p, checkUploadFields(p.info, p.format, upload, payloadSize)
		} else if isConfirmed || p.unconfirmed.Contains(upload.Mandate) {
			return nil, refuseUnconfirmedResend()
		}
	}
	return nil, newRefusal(protocol.CodeRoundClosed, "round %d has ended", upload.Round)
}

// checkResend returns nil if an authentic upload repeats its mandate's update.
func (p *publishedRound) checkResend(upload *protocol.Upload, payloadParts [][]byte) *protocol.Refusal {
	if p.checksums[upload.Mandate] != computeChecksum(upload.Weight, upload.ScaleExponent, payloadParts) {
		return refuseConflictingUpdate(upload.Round)
	}
	return nil
}

// checkLateUpload decides an upload after the deadline of an open round. It returns nil if the share has an update of the mandate.
func (a *Aggregator) checkLateUpload(r *round, mandate uint32, timeMs int64) *protocol.Refusal {
	// Adoption moves a copy to the share, so the copies are read first.
	isCopied := a.replicator.HoldsCopy(mirror.RoundKey{StudyID: r.info.GetStudyId(), Number: r.info.GetNumber()}, mandate)
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isAccepted := r.updates[mandate]; isAccepted {
		return nil
	} else if isCopied {
		return refuseUnconfirmedResend()
	}
	return r.refuseLateUploadLocked(mandate, timeMs)
}

func (r *round) refuseLateUploadLocked(mandate uint32, timeMs int64) *protocol.Refusal {
	if r.acceptedElsewhere.Contains(mandate) {
		return refuseUnconfirmedResend()
	}
	return r.refuseRoundClosed(timeMs)
}

// refuseUnconfirmedResend is retryable, because a final refusal would deny an update that a version may include.
func refuseUnconfirmedResend() *protocol.Refusal {
	return newTemporaryRefusal(protocol.CodeUnavailable, "the round may include an earlier upload of this mandate, which this aggregator cannot confirm")
}

func refuseEndingRound() *protocol.Refusal {
	return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator is applying the end of the round")
}

func refuseConflictingUpdate(round uint64) *protocol.Refusal {
	return newRefusal(protocol.CodeConflictingUpdate, "a different update was already accepted for this mandate in round %d", round)
}
