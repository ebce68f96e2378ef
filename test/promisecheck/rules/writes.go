package rules

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// getFirstSends returns when each write ID with a valid signature was first sent.
func (c *checker) getFirstSends() map[protocol.Hash]time.Duration {
	firstSends := map[protocol.Hash]time.Duration{}
	for _, write := range c.Writes {
		if write.Payload != nil && !write.Forged {
			id := sha256.Sum256(write.Payload)
			if earlier, found := firstSends[id]; !found || write.FirstSend < earlier {
				firstSends[id] = write.FirstSend
			}
		}
	}
	return firstSends
}

func (c *checker) checkWrites() {
	firstSends := c.getFirstSends()
	for id, record := range c.writeRecords {
		firstSend, found := firstSends[id]
		if c.expectCondition("consent/authentic", found, "position %d holds a write that the patient did not send", record.GetPosition()) {
			c.checkWriteOrder(record.GetPosition(), firstSend)
		}
	}
	// unloggedCounts is a patient's registrar calls minus the records of such calls.
	unloggedCounts := map[protocol.PatientID]int{}
	for _, write := range c.Writes {
		c.countCall(write.Operation, write.Call)
		if write.Payload == nil {
			unloggedCounts[write.Patient]++
		}
		switch write.Outcome {
		case trace.Succeeded:
			c.checkReceipt(write)
		case trace.Refused:
			if c.namesLostCluster(write) {
				continue
			}
			c.checkRejection(write, firstSends[sha256.Sum256(write.Payload)])
		}
	}
	for id, p := range c.patients {
		for _, revocation := range p.revocations {
			if kind := revocation.GetKind(); kind != v1.RevocationKind_REVOCATION_KIND_PATIENT && kind != v1.RevocationKind_REVOCATION_KIND_DEVICE {
				unloggedCounts[id]--
				c.expectCondition("P1/applied-once", unloggedCounts[id] >= 0, "position %d has no registrar call of its own", revocation.GetPosition())
			}
		}
	}
}

func (c *checker) checkWriteOrder(position uint64, firstSend time.Duration) {
	known := c.getKnownPosition(firstSend)
	c.expectCondition("P1/real-time-order", position > known, "write at position %d was first sent at %v, when position %d was known", position, firstSend, known)
}

func (c *checker) checkReceipt(write trace.Write) {
	receipt := write.Receipt
	record := c.getRecord(receipt.GetPosition())
	isSameWrite := record != nil && c.writeRecords[sha256.Sum256(write.Payload)] == record
	if write.Payload == nil {
		id := record.GetCommand().GetRegistrarRevoke().GetPatientId()
		if write.Operation == "RotatePatientKey" {
			id = record.GetCommand().GetRotateKey().GetPatientId()
		}
		isSameWrite = bytes.Equal(id, write.Patient[:])
		c.checkWriteOrder(receipt.GetPosition(), write.FirstSend)
	}
	c.expectCondition("P1/durable", isSameWrite && receipt.GetTimeMs() == record.GetTimeMs() &&
		proto.Equal(receipt.GetGranted(), record.GetGranted()) && areMessagesEqual(receipt.GetEnded(), record.GetEnded()),
		"%+v returned receipt %v, but the final log has %v", write.Call, receipt, record)
}

// checkRejection requires that the write is absent from the log, and that the stated reason held during the call.
func (c *checker) checkRejection(write trace.Write, firstSend time.Duration) {
	record := c.writeRecords[sha256.Sum256(write.Payload)]
	reason := write.Rejection.GetReason()
	c.expectCondition("P1/rejected-is-absent", record == nil, "%+v was rejected, but is at position %d", write.Call, record.GetPosition())
	if write.Forged {
		return
	}
	p, isJustified := c.patients[write.Patient], false
	payload, err := protocol.ParsePayload(write.Payload)
	switch grant, isGrant := payload.(*protocol.Grant); {
	case err != nil:
	case isGrant && dependsOnStudy(reason):
		// The ledger repeats such a rejection for every later copy of the grant.
		isJustified = c.mayHaveHeld(c.studies[grant.Study], firstSend, write.Reply, func(state reviewState) bool {
			if reason == v1.RejectionReason_REJECTION_REASON_STUDY_NOT_ACTIVE {
				return state.isSuspended
			}
			return !bytes.Equal(grant.TermsHash[:], state.message.GetHash())
		})
	case isGrant && reason == v1.RejectionReason_REJECTION_REASON_ACCOUNT_CLOSED:
		isJustified = c.mayPrecede(p.closure.GetPosition(), write.Reply)
	case reason == v1.RejectionReason_REJECTION_REASON_NOT_FOUND:
		revocation, _ := payload.(*protocol.Revocation)
		isJustified = revocation != nil && slices.ContainsFunc(p.mandates, func(m *mandate) bool {
			return m.record.GetPosition() == revocation.GrantPosition && c.mayPrecede(m.endPosition, write.Reply)
		})
	case reason == v1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION:
		isJustified = payload.GetHeader().KeyGeneration < p.getKeyGeneration(notEnded)
	case reason == v1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT:
		current := write.Rejection.GetCurrentPosition()
		isJustified = isGrant && current != grant.PreviousPosition &&
			current == p.getPreviousPosition(grant.Study, max(current, c.getKnownPosition(write.LastSend)))
	}
	c.expectCondition("P4/refusal-is-justified", isJustified, "authorized write was refused: %+v", write.Call)
}

func dependsOnStudy(reason v1.RejectionReason) bool {
	return reason == v1.RejectionReason_REJECTION_REASON_TERMS_CHANGED || reason == v1.RejectionReason_REJECTION_REASON_STUDY_NOT_ACTIVE
}

// checkLedgerTime bounds ledger time with the recorder's clock. A record is
// stamped before any client knows it, and after all earlier writes were sent.
// Only rounds need a current time: consent writes may commit at a stopped one.
func (c *checker) checkLedgerTime() {
	toleranceMs := (maxClockOffset + c.ClockTolerance).Milliseconds()
	for _, observed := range c.observations {
		if record := c.getRecord(observed.position); record != nil {
			excessMs := record.GetTimeMs() - c.ConvertToUnixMs(observed.time)
			c.expectCondition("time/not-ahead", excessMs <= toleranceMs, "position %d has a time %d ms ahead", observed.position, excessMs)
		}
	}
	sendTimes := map[uint64]time.Duration{}
	for id, firstSend := range c.getFirstSends() {
		sendTimes[c.writeRecords[id].GetPosition()] = firstSend
	}
	var latestSend time.Duration
	for _, record := range c.Log {
		latestSend = max(latestSend, sendTimes[record.GetPosition()])
		if command := record.GetCommand(); command.GetPublish() != nil || command.GetOpenRound() != nil {
			lagMs := c.ConvertToUnixMs(latestSend) - record.GetTimeMs()
			c.expectCondition("time/not-behind", lagMs <= toleranceMs, "position %d opens or publishes a round at a time %d ms behind", record.GetPosition(), lagMs)
		}
	}
}
