package history

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Outcome is how an attempt ended.
type Outcome uint8

const (
	// NoAnswer is a timeout or a transport error. The request may have taken effect.
	NoAnswer Outcome = iota
	// Accepted is a successful reply.
	Accepted
	// Refused is an error reply that is not retryable.
	Refused
	// Unavailable is an error reply that is retryable.
	Unavailable
	// Canceled means that the client stopped waiting because the run ended.
	// The request may have taken effect.
	Canceled
)

// Values of Attempt.Code that the checker interprets.
const (
	CodeGrantConflict = "REJECTION_REASON_GRANT_CONFLICT"
	CodeNotFound      = "REJECTION_REASON_NOT_FOUND"
)

// Attempt is one request to one server.
type Attempt struct {
	// Server is the server's name in the cluster file.
	Server string
	// Started precedes any wait for a pooled connection. Sent follows it, and precedes
	// the first byte sent. Received follows the last byte received.
	Started, Sent, Received Time
	Outcome                 Outcome
	// Code is the cause in an error reply.
	Code string
}

// classifyError returns the outcome and code of a device API or control API call.
func classifyError(err error) (_ Outcome, code string) {
	var refusal *protocol.Refusal
	var connectError *connect.Error
	switch rejection := client.GetRejection(err); {
	case err == nil:
		return Accepted, ""
	case rejection != nil:
		return Refused, rejection.GetReason().String()
	case errors.As(err, &refusal) && refusal.IsRetryable():
		return Unavailable, string(refusal.Code)
	case refusal != nil:
		return Refused, string(refusal.Code)
	case errors.As(err, &connectError) && connect.IsWireError(connectError):
		return classifyConnectCode(connectError.Code()), connectError.Code().String()
	case errors.Is(err, context.Canceled):
		return Canceled, ""
	}
	return NoAnswer, ""
}

func classifyConnectCode(code connect.Code) Outcome {
	switch code {
	case connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return NoAnswer
	case connect.CodeUnavailable, connect.CodeInternal, connect.CodeUnknown, connect.CodeDataLoss:
		return Unavailable
	}
	return Refused
}

// Request is the timing of one client operation.
type Request struct {
	// Scheduled is when the generator intended to send the first attempt.
	Scheduled Time
	// Attempts are in the order in which they were sent. They may overlap.
	Attempts []Attempt
	// LinkAllowance is the part of the latency that is attributed to the client's slow link.
	LinkAllowance time.Duration
}

// AppendAttempt appends a client's attempt, with its times converted by convertTime.
func (r *Request) AppendAttempt(attempt client.Attempt, convertTime func(time.Time) Time) {
	outcome, code := classifyError(attempt.Err)
	if attempt.WasResent && attempt.Operation == "Upload" && (outcome == Refused || outcome == Unavailable) {
		// The refusal applies only to the second copy. The aggregator may have accepted the first.
		first := attempt
		first.Err, first.ReplyTime = io.ErrUnexpectedEOF, attempt.SendTime
		r.AppendAttempt(first, convertTime)
	}
	sent, index := convertTime(attempt.SendTime), len(r.Attempts)
	for index > 0 && r.Attempts[index-1].Sent > sent {
		index--
	}
	r.Attempts = slices.Insert(r.Attempts, index, Attempt{
		Server: attempt.Server, Outcome: outcome, Code: code,
		Started: convertTime(attempt.StartTime), Sent: sent, Received: convertTime(attempt.ReplyTime),
	})
}

// SetCheckInAttempts sets the attempts of a request that checked in for several studies.
// studyErr, the result for the study of c, replaces the outcome of a successful attempt.
func (c *CheckIn) SetCheckInAttempts(attempts []client.Attempt, studyErr error, convertTime func(time.Time) Time) {
	for i, attempt := range attempts {
		// An aggregator without sessions answers study by study, so a failed attempt may include a selection.
		if attempt.Err == nil || (studyErr == nil && i == len(attempts)-1) {
			attempt.Err = studyErr
		}
		c.AppendAttempt(attempt, convertTime)
	}
}

// ShiftTimes adds sendOffset to the scheduled time and to the start of each attempt, and receiveOffset to its end.
func (r *Request) ShiftTimes(sendOffset, receiveOffset time.Duration) {
	r.Scheduled = r.Scheduled.Add(sendOffset)
	for i := range r.Attempts {
		attempt := &r.Attempts[i]
		attempt.Started, attempt.Sent, attempt.Received = attempt.Started.Add(sendOffset), attempt.Sent.Add(sendOffset), attempt.Received.Add(receiveOffset)
	}
}

// Operation is an event that embeds a Request.
type Operation interface {
	Event
	GetRequest() *Request
}

// GetRequest returns the Request of an event that embeds one.
func (r *Request) GetRequest() *Request { return r }

// GetLastAttempt returns the attempt that ended the operation. Without
// attempts, it returns one that was canceled at the scheduled time.
func (r *Request) GetLastAttempt() Attempt {
	if len(r.Attempts) == 0 {
		return Attempt{Started: r.Scheduled, Sent: r.Scheduled, Received: r.Scheduled, Outcome: Canceled}
	}
	for _, attempt := range slices.Backward(r.Attempts) {
		if attempt.Outcome == Accepted || attempt.Outcome == Refused {
			return attempt
		}
	}
	return slices.MaxFunc(r.Attempts, func(a, b Attempt) int { return cmp.Compare(a.Received, b.Received) })
}

// FindAccepted returns the first accepted attempt.
func (r *Request) FindAccepted() (Attempt, bool) {
	for _, attempt := range r.Attempts {
		if attempt.Outcome == Accepted {
			return attempt, true
		}
	}
	return Attempt{}, false
}
