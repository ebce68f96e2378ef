package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	sent, index := convertTime(attempt.SendTime), len(r.Attempts)
	for index > 0 && r.Attempts[index-1].Sent > sent {
		index--
	}
	r.Attempts = slices.Insert(r.Attempts, index, Attempt{
		Server: attempt.Server, Outcome: outcome, Code: code,
		Started: convertTime(attempt.StartTime), Sent: sent, Received: convertTime(attempt.ReplyTime),
	})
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
