package checker

import (
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

type sendTime struct {
	sent  history.Time
	shard uint16
}

func (c *checker) observeWrite(shard *history.Shard, write *history.ConsentWrite) {
	c.checkRefusals(shard, write)
	fingerprint := computeFingerprint(write.ID)
	acknowledgement, isAcknowledged := write.FindAccepted()
	if !isAcknowledged {
		if !write.IsResend && len(write.Attempts) > 0 {
			c.unacknowledgedWrites[fingerprint] = sendTime{write.Attempts[0].Sent, uint16(shard.ShardIndex)}
		}
		return
	}
	if write.Position > uint64(c.ledger.getLastPosition()) || c.ledger.entries[write.Position].fingerprint != fingerprint {
		c.addViolation(WriteOrder, "write %016x, which %s acknowledged at position %d, is not at that position in the exported ledger of %d records",
			fingerprint, acknowledgement.Server, write.Position, c.ledger.getLastPosition())
		return
	}
	// A patient belongs to one shard, so all times of a write are from one clock.
	e := &c.ledger.entries[write.Position]
	e.shard = uint16(shard.ShardIndex)
	if !write.IsResend {
		e.sent = write.Attempts[0].Sent
	}
	if e.acknowledged == 0 || acknowledgement.Received < e.acknowledged {
		e.acknowledged = acknowledgement.Received
	}
}

// getEarliestSend and getLatestAcknowledgement bound the times of a write on the run's clock.
func (c *checker) getEarliestSend(e *entry) history.Time {
	return e.sent.Add(-c.uncertainties[e.shard])
}

func (c *checker) getLatestAcknowledgement(e *entry) history.Time {
	if e.acknowledged == 0 {
		return history.Never
	}
	return e.acknowledged.Add(c.uncertainties[e.shard])
}

// checkWritesWereSent requires a client's record of every signed write that
// created or ended a mandate of a declared study.
func (c *checker) checkWritesWereSent() {
	var required roaring.Bitmap
	for _, s := range c.ledger.studies {
		for i := 0; s.isDeclared && i < len(s.mandates); i++ {
			for _, at := range []position{s.mandates[i].grantPosition, s.mandates[i].endPosition} {
				if c.ledger.entries[at].sent == 0 {
					required.Add(at)
				}
			}
		}
	}
	for at := range roaring.Values(&required) {
		e := &c.ledger.entries[at]
		if e.kind != grantEntry && e.kind != revocationEntry {
			continue
		}
		if send, ok := c.unacknowledgedWrites[e.fingerprint]; ok {
			e.sent, e.shard = send.sent, send.shard
		} else {
			c.addViolation(WriteOrder, "write %016x at position %d was not recorded by any client", e.fingerprint, at)
		}
	}
}

// acknowledgement is the time by which the write at a position was acknowledged.
type acknowledgement struct {
	position position
	time     history.Time
}

// checkWriteOrder scans from the last position, and keeps the earliest
// acknowledgement of any later write: of each shard by its own clock, which is
// exact, and of all shards with their uncertainty.
func (c *checker) checkWriteOrder() {
	earliest := acknowledgement{time: history.Never}
	earliestByShard := slices.Repeat([]acknowledgement{earliest}, len(c.uncertainties))
	for at := c.ledger.getLastPosition(); at > 0; at-- {
		e := &c.ledger.entries[at]
		local := &earliestByShard[e.shard]
		const format = "write at position %d was acknowledged %v before the write at position %d was sent"
		if local.time < e.sent {
			c.addViolation(WriteOrder, format, local.position, e.sent.Sub(local.time), at)
		} else if sent := c.getEarliestSend(e); earliest.time < sent {
			c.addViolation(WriteOrder, format, earliest.position, sent.Sub(earliest.time), at)
		}
		if e.acknowledged != 0 && e.acknowledged < local.time {
			*local = acknowledgement{at, e.acknowledged}
		}
		if acknowledged := c.getLatestAcknowledgement(e); acknowledged < earliest.time {
			earliest = acknowledgement{at, acknowledged}
		}
	}
}

// acknowledgementIndex holds each write that was acknowledged before all writes
// at higher positions, in descending order of position and of time.
type acknowledgementIndex []acknowledgement

func newAcknowledgementIndex() acknowledgementIndex {
	return acknowledgementIndex{{maxPosition, history.Never}}
}

// addAcknowledgement must be called in descending order of position.
func (index *acknowledgementIndex) addAcknowledgement(next acknowledgement) {
	if next.time < (*index)[len(*index)-1].time {
		*index = append(*index, next)
	}
}

func (c *checker) indexAcknowledgements(kinds ...entryKind) acknowledgementIndex {
	index := newAcknowledgementIndex()
	for at := c.ledger.getLastPosition(); at > 0; at-- {
		if e := &c.ledger.entries[at]; slices.Contains(kinds, e.kind) {
			index.addAcknowledgement(acknowledgement{at, c.getLatestAcknowledgement(e)})
		}
	}
	return index
}

// findEarliestAfter returns the earliest acknowledgement of a write after the given position.
func (index acknowledgementIndex) findEarliestAfter(after position) acknowledgement {
	return index[sort.Search(len(index), func(i int) bool { return index[i].position <= after })-1]
}

// checkFences checks RevocationFence, and returns Result.UnfencedRevocationCount.
func (c *checker) checkFences(studies []*study) int {
	revocations := c.indexAcknowledgements(revocationEntry)
	var unfenced roaring.Bitmap
	for _, s := range studies {
		// lastAbsence is the latest time at which a read shows that the version did not exist.
		var lastAbsence history.Time
		for _, v := range s.listTrainedVersions() {
			r, closeTime := v.round, c.boundTimeAt(v.round, 1).Start
			if later := revocations.findEarliestAfter(r.endPosition); later.time < closeTime {
				c.addViolation(RevocationFence, "%v is pinned at position %d, before the revocation at position %d, which was acknowledged %v before the round closed",
					v, r.endPosition, later.position, closeTime.Sub(later.time))
			}
			lastAbsence = max(lastAbsence, v.lastAbsence)
			for index := range roaring.Values(v.manifest) {
				if int(index) >= len(s.mandates) {
					break
				}
				endPosition := s.mandates[index].endPosition
				end := &c.ledger.entries[endPosition]
				if end.kind == revocationEntry && end.acknowledged != 0 && endPosition < r.endPosition {
					unfenced.Add(endPosition)
				}
				if acknowledged := c.getLatestAcknowledgement(end); acknowledged < lastAbsence {
					c.addViolation(RevocationFence, "%v includes mandate %d, but a read did not show the version %v after the write at position %d ended that mandate and was acknowledged",
						v, index, lastAbsence.Sub(acknowledged), endPosition)
				}
			}
		}
	}
	return int(unfenced.GetCardinality())
}
