package history

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Time is a client's time in Unix microseconds.
type Time int64

// clockAnchor ties the monotonic clock to the wall clock once, so that a step
// of the wall clock cannot reorder the events of a process.
var clockAnchor = time.Now()

// ReadClock returns the current time.
func ReadClock() Time { return ConvertTime(time.Now()) }

// ConvertTime converts t, by its monotonic reading if it has one.
func ConvertTime(t time.Time) Time { return Time(clockAnchor.Add(t.Sub(clockAnchor)).UnixMicro()) }

// ConvertLedgerTime converts ledger time in Unix milliseconds.
func ConvertLedgerTime(timeMs int64) Time { return Time(timeMs * 1000) }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t minus earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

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
	// Sent follows any wait for a pooled connection, and precedes the first byte sent.
	// Received follows the last byte received.
	Sent, Received Time
	Outcome        Outcome
	// Code is the cause in an error reply.
	Code string
}

// NewAttempt classifies the error of a device API or control API call.
func NewAttempt(server string, sent, received Time, err error) Attempt {
	attempt := Attempt{Server: server, Sent: sent, Received: received}
	var refusal *protocol.Refusal
	var connectError *connect.Error
	switch rejection := client.GetRejection(err); {
	case err == nil:
		attempt.Outcome = Accepted
	case rejection != nil:
		attempt.Outcome, attempt.Code = Refused, rejection.GetReason().String()
	case errors.As(err, &refusal):
		attempt.Outcome, attempt.Code = Refused, string(refusal.Code)
		if refusal.IsRetryable() {
			attempt.Outcome = Unavailable
		}
	case errors.As(err, &connectError) && connect.IsWireError(connectError):
		attempt.Outcome, attempt.Code = classifyConnectCode(connectError.Code()), connectError.Code().String()
	case errors.Is(err, context.Canceled):
		attempt.Outcome = Canceled
	}
	return attempt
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
	// Started is when it passed that attempt to the client, before any wait for a pooled connection.
	Started Time
	// Attempts are in the order in which they were sent.
	Attempts []Attempt
}

// AppendAttempt appends a client's attempt, with its times converted by convertTime.
func (r *Request) AppendAttempt(attempt client.Attempt, convertTime func(time.Time) Time) {
	if len(r.Attempts) == 0 {
		r.Started = convertTime(attempt.StartTime)
	}
	r.Attempts = append(r.Attempts, NewAttempt(attempt.Server, convertTime(attempt.SendTime), convertTime(attempt.ReplyTime), attempt.Err))
}

// GetRequest returns the Request of an event that embeds one.
func (r *Request) GetRequest() *Request { return r }

// GetLastAttempt returns the attempt that ended the operation. Without
// attempts, it returns one that was canceled at the scheduled time.
func (r *Request) GetLastAttempt() Attempt {
	if len(r.Attempts) == 0 {
		return Attempt{Sent: r.Scheduled, Received: r.Scheduled, Outcome: Canceled}
	}
	return r.Attempts[len(r.Attempts)-1]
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
