package round

import (
	"context"
	"crypto/hmac"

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
	// takesOneToken is set for a device of version 2, which knows only one standby appointment before a turn.
	takesOneToken bool
	downloads     []Download
}

// startSession looks up nothing that depends on the key, because the device has not yet proven that it holds it.
func (a *Aggregator) startSession(key protocol.PublicKey, proof []byte, encodeSigned func(protocol.ClusterID) []byte) (session, *protocol.Refusal) {
	a.meter.RecordCheckIn()
	if _, refusal := a.CheckAdmission(); refusal != nil {
		return session{}, refusal
	}
	s := session{device: key.Fingerprint(), stayMs: protocol.AlwaysOn}
	if s.token = a.macs.computeToken(s.device); len(proof) == protocol.MACSize {
		if !hmac.Equal(proof, s.token[:]) {
			return s, newRefusal(protocol.CodeBadToken, "the proof is not the key's token")
		}
	} else if !a.config.Environment.VerifySignature(protocol.SignedMessage{Key: key, Message: encodeSigned(a.config.Cluster), Signature: proof}) {
		return s, newRefusal(protocol.CodeBadSignature, "the proof is not the key's signature of this check-in")
	}
	return s, nil
}

// CheckInSession answers a request of protocol.SessionPath.
func (a *Aggregator) CheckInSession(ctx context.Context, request *protocol.SessionCheckIn) (Reply, *protocol.Refusal) {
	s, refusal := a.startSession(request.Key, request.Proof, request.SignedBytes)
	if refusal != nil {
		return Reply{}, refusal
	}
	s.stayMs, s.encodings = request.StayMs, request.Encodings&a.config.View.GetPresence().GetCommonEncodings()
	header := protocol.SessionReply{Token: s.token, GrantPosition: a.config.View.GetGrantPosition(s.device)}
	var reply Reply
	var isServed bool
	var unavailable *protocol.Refusal
	part := header.AppendHeader(make([]byte, 0, 256))
	for i := range request.Studies {
		outcome, task := a.visitStudy(ctx, &s, &request.Studies[i])
		if outcome.Appointment.RoundMs == 0 {
			continue
		}
		if outcome.Code == protocol.CodeUnavailable {
			unavailable = convertOutcome(outcome)
		} else {
			isServed = true
		}
		outcome.Encodings = s.encodings
		if part = outcome.AppendPrefix(part, len(task)); outcome.Assignment != nil {
			reply, part = Reply{append(reply.Parts, part, task), true, s.downloads}, part[len(part):]
			s.isReplyFull = reply.GetSize() >= protocol.FullReplySize
		}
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

// CheckIn answers a request body of protocol.CheckInPath, which is the session of an always-on device with one study.
func (a *Aggregator) CheckIn(ctx context.Context, body []byte) (Reply, *protocol.Refusal) {
	request, err := protocol.ParseCheckIn(body)
	if err != nil {
		return Reply{}, newRefusal(protocol.CodeMalformed, "%v", err)
	}
	s, refusal := a.startSession(request.Key, request.Proof, request.SignedBytes)
	if refusal != nil {
		if refusal.Code == protocol.CodeBadToken {
			refusal.Code = protocol.CodeBadSignature
		}
		return Reply{}, refusal
	}
	s.takesOneToken = true
	outcome, task := a.visitStudy(ctx, &s, &protocol.StudyCheckIn{
		Study: request.Study, Mandate: request.Mandate, IsDue: true,
		Terms: protocol.TermsPrefix(request.TermsHash[:]), AppointmentProof: request.AppointmentProof,
	})
	timeMs, refusal := a.CheckAdmission()
	if refusal != nil {
		return Reply{}, refusal
	}
	assignment := outcome.Assignment
	if assignment == nil {
		return Reply{}, convertOutcome(outcome)
	}
	assignment.Token, assignment.TimeMs, assignment.Appointment = s.token, timeMs, outcome.Appointment
	return Reply{[][]byte{assignment.AppendPrefix(nil), task}, true, s.downloads}, nil
}
