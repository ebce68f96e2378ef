package round

import (
	"context"
	"crypto/hmac"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Reply is the response body of a check-in.
type Reply struct {
	// Parts may be shared by a cohort, and must not be modified.
	Parts         [][]byte
	HasAssignment bool
	// Downloads has an element for each assignment.
	Downloads []Download
}

// GetSize returns the size of the body.
func (r Reply) GetSize() (size int) {
	for _, part := range r.Parts {
		size += len(part)
	}
	return size
}

// session is the check-in of a device that has proven its key.
type session struct {
	device protocol.ID
	token  protocol.MAC
	stayMs uint32
	// encodings are those that the device and all aggregators support.
	encodings protocol.Encodings
	// isReplyFull is set once the reply has no room for another assignment.
	isReplyFull bool
	downloads   []Download
	// waits has the studies that lack quota. The next visit may add one only if mayWait is set.
	waits   []quotaWait
	mayWait bool
	// awaitedRound is that of the last wait that has ended.
	awaitedRound *round
	// unmirroredRounds have selected the device with a block that no other process knew.
	unmirroredRounds []*round
}

// startSession looks up nothing that depends on the key, because the device has not yet proven that it holds it.
func (a *Aggregator) startSession(request *protocol.SessionCheckIn) (session, *protocol.Refusal) {
	a.meter.RecordCheckIn()
	if _, refusal := a.CheckAdmission(); refusal != nil {
		return session{}, refusal
	}
	s := session{device: request.Key.Fingerprint(), stayMs: protocol.AlwaysOn}
	switch s.token = a.macs.computeToken(s.device); len(request.Proof) {
	case 0:
		if request.ConnectionDevice != s.device {
			return s, newRefusal(protocol.CodeBadSignature, "the check-in has no proof, and its key has not authenticated the connection")
		}
	case protocol.MACSize:
		if !hmac.Equal(request.Proof, s.token[:]) {
			return s, newRefusal(protocol.CodeBadToken, "the proof is not the key's token")
		}
	default:
		if !a.VerifySignature(protocol.SignedMessage{Key: request.Key, Message: request.SignedBytes(a.config.Cluster), Signature: request.Proof}) {
			return s, newRefusal(protocol.CodeBadSignature, "the proof is not the key's signature of this check-in")
		}
	}
	return s, nil
}

// VerifySignature returns the result of PublicKey.Verify. It may wait for a batch.
func (a *Aggregator) VerifySignature(message protocol.SignedMessage) bool {
	return a.config.Environment.VerifySignature(message)
}

// IsKnownDevice reports whether a grant has named the key with this fingerprint.
func (a *Aggregator) IsKnownDevice(device protocol.ID) bool {
	return a.config.View.GetGrantPosition(device) != 0
}

// CheckInSession answers a request of protocol.SessionPath.
func (a *Aggregator) CheckInSession(ctx context.Context, request *protocol.SessionCheckIn) (Reply, *protocol.Refusal) {
	s, refusal := a.startSession(request)
	if refusal != nil {
		return Reply{}, refusal
	}
	if refusal := a.redirectSession(&s, request); refusal != nil {
		return Reply{}, refusal
	}
	s.stayMs, s.encodings = request.StayMs, request.Encodings&a.config.View.GetPresence().GetCommonEncodings()
	header := protocol.SessionReply{Token: s.token, GrantPosition: a.config.View.GetGrantPosition(s.device)}
	var reply Reply
	var isServed bool
	var unavailable *protocol.Refusal
	part := header.AppendHeader(make([]byte, 0, 256))
	addOutcome := func(outcome protocol.StudyOutcome, task []byte) {
		if outcome.Appointment.RoundMs == 0 {
			return
		}
		if outcome.Code == protocol.CodeUnavailable {
			unavailable = refuseUnavailable(outcome.Appointment)
		} else {
			isServed = true
		}
		outcome.Encodings = s.encodings
		if part = outcome.AppendPrefix(part, len(task)); outcome.Assignment != nil {
			reply, part = Reply{append(reply.Parts, part, task), true, s.downloads}, part[len(part):]
			s.isReplyFull = reply.GetSize() >= protocol.FullReplySize
		}
	}
	s.mayWait = true
	for i := range request.Studies {
		addOutcome(a.visitStudy(ctx, &s, &request.Studies[i]))
	}
	// The calls for quota overlap, so a check-in with many studies waits no longer than one with a single study.
	for startTime := a.config.Environment.ReadClock(); len(s.waits) > 0; s.waits = s.waits[1:] {
		maxWait := time.Hour // The call has a timeout.
		if reply.HasAssignment {
			maxWait = maxQuotaWait
		}
		if s.awaitedRound, s.mayWait = s.waits[0].round, a.finishWait(s.waits[0], startTime.Add(maxWait)); ctx.Err() == nil {
			addOutcome(a.visitStudy(ctx, &s, s.waits[0].request))
		} else { // A device that has left must use no further quota.
			refusal = newTemporaryRefusal(protocol.CodeUnavailable, "the check-in ended while it waited for quota")
		}
	}
	if refusal == nil {
		refusal = a.mirrorOwnQuota(s.unmirroredRounds)
	}
	if refusal != nil {
		return Reply{}, refusal
	}
	// The steps above can wait, and the view may have become stale meanwhile.
	if header.TimeMs, refusal = a.CheckAdmission(); refusal != nil {
		return Reply{}, refusal
	}
	// A device changes its aggregator only after the refusal of a whole request.
	if unavailable != nil && !isServed {
		return Reply{}, unavailable
	}
	reply.Parts = append(reply.Parts, part)
	header.AppendHeader(reply.Parts[0][:0])
	return reply, nil
}

// redirectSession resolves the device's aggregator again, because its appointment may be many rounds older than the present ones.
func (a *Aggregator) redirectSession(s *session, request *protocol.SessionCheckIn) *protocol.Refusal {
	index := slices.IndexFunc(request.Studies, func(study protocol.StudyCheckIn) bool { return study.IsDue })
	if request.Encodings&protocol.FollowsRedirect == 0 || index < 0 {
		return nil
	}
	study, r := a.getOpenRound(request.Studies[index].Study)
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	// The result depends on the mandate's selection, so the mandate must name the device.
	if mandate := request.Studies[index].Mandate; a.checkEligibility(r, mandate, s.device, timeMs) != "" || r.isFullWithout(mandate) {
		return nil
	}
	_, plan := a.getPlan(study, timeMs)
	target := plan.allocation.ChooseRedirect(a.config.Name, func() schedule.Draw { return a.computeDraw(&visit{session: s, studyPlan: plan}) })
	if target == "" {
		return nil
	}
	refusal := RefuseOverload()
	refusal.Aggregator = target
	return refusal
}
