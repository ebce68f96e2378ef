package checker

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// getEligibilityMargin returns how long before round close an eligible update is scheduled.
func (c *checker) getEligibilityMargin() time.Duration {
	return 100*time.Millisecond + 4*c.run.MaxSiteRoundTrip
}

// deviceTraffic is what devices observed in one round. Bitmaps hold mandate indexes.
type deviceTraffic struct {
	checkInCount, unansweredCheckInCount           int
	coveredCheckIns, selected, selectedInFirstHalf roaring.Bitmap
	// delivered are the valid updates that an aggregator accepted or may have accepted.
	delivered, invalid roaring.Bitmap
	eligible           roaring.Bitmap
	// acknowledgedInTime are the updates that were certainly acknowledged before the round closed.
	acknowledgedInTime roaring.Bitmap
	// acceptedUncovered are accepted updates whose mandate did not cover the round at its end.
	acceptedUncovered roaring.Bitmap
}

func (c *checker) observeCheckIn(shard *history.Shard, checkIn *history.CheckIn) {
	c.checkAdmissions(shard, "a check-in", &checkIn.Request)
	r := c.ledger.getStudy(checkIn.Study).getRound(checkIn.Round)
	selection, isSelected := checkIn.FindAccepted()
	if r == nil {
		if isSelected {
			c.addViolation(VersionChain, "%s selected a device for round %d of study %d, which is not in the exported ledger",
				selection.Server, checkIn.Round, checkIn.Study)
		}
		return
	}
	last := checkIn.GetLastAttempt()
	if isSelected {
		r.selected.Add(checkIn.Mandate)
		if max(selection.Sent, selection.Received.Add(-checkIn.LinkAllowance)) <= c.boundTimeAt(r, 0.5).End {
			r.selectedInFirstHalf.Add(checkIn.Mandate)
		}
	} else if last.Outcome == history.Canceled || checkIn.Attempts[0].Started >= c.boundTimeAt(r, 1).Start || c.isEarlyCheckIn(r, last) {
		// The generator, not the exchange, ended this check-in or sent it outside the round.
		return
	}
	r.checkInCount++
	if !isSelected && last.Outcome != history.Refused {
		r.unansweredCheckInCount++
	}
	if isSelected || c.isCoveredUntil(r, checkIn.Mandate, widenAttempt(shard, last).End) {
		r.coveredCheckIns.Add(checkIn.Mandate)
	}
}

// isEarlyCheckIn reports whether a reachable aggregator refused an attempt only because r had yet to open.
// The same refusal later in a round, or of a round that opened too late to close in the timed phase, is a stall.
func (c *checker) isEarlyCheckIn(r *round, attempt history.Attempt) bool {
	const maxOpeningDelay = 100 * time.Millisecond
	return attempt.Code == string(protocol.CodeNoOpenRound) && attempt.Sent < c.boundTimeAt(r, 0).End.Add(maxOpeningDelay) &&
		c.boundTimeAt(r, 1).Start <= c.run.Phase.End
}

// isCoveredUntil reports whether a mandate covered r from its open position through a ledger time.
func (c *checker) isCoveredUntil(r *round, index uint32, until history.Time) bool {
	timeMs := until.Add(ledgerTimeResolution).Sub(0).Milliseconds()
	if c.ledger.findCoverageGap(r, index, r.openPosition, timeMs) != "" {
		return false
	}
	m := &r.study.mandates[index]
	return m.endPosition == 0 || m.endTimeMs > timeMs
}

func (c *checker) observeUpload(shard *history.Shard, upload *history.Upload) {
	c.checkAdmissions(shard, "an upload", &upload.Request)
	r := c.ledger.getStudy(upload.Study).getRound(upload.Round)
	if r == nil {
		return // The check-in that selected the device is the violation.
	}
	acceptance, isAccepted := upload.FindAccepted()
	if !isValidUpload(r, upload) {
		r.invalid.Add(upload.Mandate)
		if isAccepted {
			c.addViolation(ManifestValidity, "%s accepted the invalid update of mandate %d in %v", acceptance.Server, upload.Mandate, r)
		}
		return
	}
	endTimeMs := r.endTimeMs
	if r.endPosition == maxPosition {
		endTimeMs = c.ledger.timeMs
	}
	isCovered := c.ledger.findCoverageGap(r, upload.Mandate, r.endPosition, endTimeMs) == ""
	if isCovered && !upload.IsResend && upload.Scheduled.Add(upload.LinkAllowance+c.getEligibilityMargin()) <= c.boundTimeAt(r, 1).Start {
		r.eligible.Add(upload.Mandate)
	}
	if isAccepted && widenAttempt(shard, acceptance).End <= c.boundTimeAt(r, 1).Start {
		r.acknowledgedInTime.Add(upload.Mandate)
	}
	if isAccepted && !isCovered {
		r.acceptedUncovered.Add(upload.Mandate)
	}
	// A refused request changes no state, so only other outcomes can deliver an update.
	mayBeDelivered := slices.ContainsFunc(upload.Attempts, func(attempt history.Attempt) bool {
		return attempt.Outcome != history.Refused && attempt.Outcome != history.Unavailable
	})
	if mayBeDelivered && r.delivered.CheckedAdd(upload.Mandate) && r.version != nil && r.version.manifest.Contains(upload.Mandate) {
		c.addIncludedUpdate(r.version, upload)
	}
}

// isValidUpload does not rely on the generator's label where the history allows a check.
func isValidUpload(r *round, upload *history.Upload) bool {
	if upload.Validity != history.Valid || upload.Weight < 1 || upload.Weight > r.getMaxWeight() || upload.ScaleExponent > r.getMaxScaleExponent() {
		return false
	}
	return !upload.HasAllValues || (len(upload.Values) == 2*r.study.parameterCount && isWithinNormBound(upload.Values, upload.ScaleExponent))
}

// checkContributors checks that each update in the manifest of a published round is valid and from a selected device.
func (c *checker) checkContributors(r *round) {
	v := r.version
	for index := range roaring.Values(roaring.AndNot(v.manifest, &r.selected)) {
		c.addViolation(ManifestValidity, "%v includes mandate %d, whose device was not selected", v, index)
	}
	for index := range roaring.Values(roaring.AndNot(v.manifest, &r.delivered)) {
		if r.invalid.Contains(index) {
			c.addViolation(ManifestValidity, "%v includes the invalid update of mandate %d", v, index)
		} else {
			c.addViolation(ManifestValidity, "%v includes mandate %d, whose update was never sent or always refused", v, index)
		}
	}
}
