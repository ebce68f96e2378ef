package protocol

import (
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// FullReplySize is the size from which a SessionReply gets no further assignment. A due study then gets an immediate appointment.
const FullReplySize = 4 << 20

// SessionReply answers a SessionCheckIn. It also means that the request's upload, if any, was accepted.
type SessionReply struct {
	// Token replaces the signature in the key's later check-ins.
	Token MAC
	// TimeMs is ledger time at the reply.
	TimeMs int64
	// GrantPosition is that of the latest grant that names the key, in any study. It may be 0 if no recent grant does.
	GrantPosition uint64
	// Outcomes has an element for each study that was due, and for each other one that selects the device or moves its appointment.
	Outcomes []StudyOutcome
}

// StudyOutcome is the result of one StudyCheckIn.
type StudyOutcome struct {
	Study uint32
	// Appointment replaces the previous one. The earliest of a device's appointments is the earliest useful time for its next check-in.
	Appointment Appointment
	// Code is the reason why Assignment is nil, and otherwise empty.
	Code RefusalCode
	// Encodings are those that the round accepts, among those of the check-in.
	Encodings Encodings
	// Assignment repeats the reply's Token and TimeMs and the outcome's Appointment, which are encoded only once.
	Assignment *Assignment
}

// NewRefusal returns the error of an outcome without an Assignment.
func (o *StudyOutcome) NewRefusal() *Refusal {
	message := fmt.Sprint("the next appointment is in ", time.Duration(o.Appointment.DelayMs)*time.Millisecond)
	return &Refusal{Code: o.Code, Message: message, RetryAfterMs: int64(o.Appointment.DelayMs), Appointment: &o.Appointment}
}

// AppendHeader appends the part of the response body that precedes the outcomes.
func (r *SessionReply) AppendHeader(out []byte) []byte {
	return bigEndian.AppendUint64(bigEndian.AppendUint64(append(out, r.Token[:]...), uint64(r.TimeMs)), r.GrantPosition)
}

// AppendPrefix appends the outcome up to its encoded Task of taskSize bytes, which a server shares among a cohort.
func (o *StudyOutcome) AppendPrefix(out []byte, taskSize int) []byte {
	out = appendPrefixed(o.Appointment.Append(bigEndian.AppendUint32(out, o.Study)), o.Code)
	if o.Assignment == nil {
		return out
	}
	out = append(append(out, byte(o.Encodings)), o.Assignment.Ticket[:]...)
	out = append(bigEndian.AppendUint32(out, uint32(len(o.Assignment.Terms))), o.Assignment.Terms...)
	return bigEndian.AppendUint32(out, uint32(taskSize))
}

// Append appends the whole response body.
func (r *SessionReply) Append(out []byte) []byte {
	out = r.AppendHeader(out)
	for _, o := range r.Outcomes {
		var task []byte
		if o.Assignment != nil {
			task = o.Assignment.Append(nil)
		}
		out = append(o.AppendPrefix(out, len(task)), task...)
	}
	return out
}

// ParseSessionReply parses a response body of SessionPath, and checks each model against its hash. Models and terms alias body.
func ParseSessionReply(body []byte) (*SessionReply, error) {
	r, in := new(SessionReply), cryptobyte.String(body)
	ok := in.CopyBytes(r.Token[:]) && readInt64(&in, &r.TimeMs) && in.ReadUint64(&r.GrantPosition)
	for ok && !in.Empty() {
		var o StudyOutcome
		ok = in.ReadUint32(&o.Study) && readAppointment(&in, &o.Appointment) && readString(&in, (*string)(&o.Code))
		if ok && o.Code == "" {
			a := &Assignment{Token: r.Token, TimeMs: r.TimeMs, Appointment: o.Appointment}
			var task []byte
			if ok = in.ReadUint8((*uint8)(&o.Encodings)) && in.CopyBytes(a.Ticket[:]) && readLong(&in, &a.Terms) && readLong(&in, &task); !ok {
				break
			}
			if err := a.parseTask(task); err != nil {
				return nil, fmt.Errorf("study %d: %w", o.Study, err)
			}
			o.Assignment = a
		}
		r.Outcomes = append(r.Outcomes, o)
	}
	if !ok {
		return nil, fmt.Errorf("session reply of %d bytes is truncated", len(body))
	}
	return r, nil
}
