package transport

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RejectionError is the ledger's final answer to a request that changed nothing.
type RejectionError struct {
	Rejection *fedfencev1.Rejection
}

func (e *RejectionError) Error() string {
	reason := strings.ToLower(strings.TrimPrefix(e.Rejection.GetReason().String(), "REJECTION_REASON_"))
	return fmt.Sprintf("ledger rejected the request (%s): %s", reason, e.Rejection.GetMessage())
}

// UnavailableError reports that a call ended without a final answer. A write
// may or may not have taken effect.
type UnavailableError struct {
	Operation    string
	AttemptCount int
	// Cause is the cause of the context's end, or nil if MaxAttempts or the retry budget ended the call.
	Cause error
	// ServerErrors has the latest error of each server that was tried, with the server's name.
	ServerErrors []error
	// IsPinned reports that the call was for one named server, so the others may be available.
	IsPinned bool

	// isCongested reports that the call spent its CongestionBudget.
	isCongested bool
}

func (e *UnavailableError) Error() string {
	var message strings.Builder
	fmt.Fprintf(&message, "%s: no server completed the request in %d attempts", e.Operation, e.AttemptCount)
	if e.Cause != nil {
		fmt.Fprintf(&message, " (%v)", e.Cause)
	}
	for _, err := range e.ServerErrors {
		fmt.Fprintf(&message, "; %v", err)
	}
	return message.String()
}

// Unwrap returns Cause and ServerErrors.
func (e *UnavailableError) Unwrap() []error {
	if e.Cause == nil {
		return e.ServerErrors
	}
	return append([]error{e.Cause}, e.ServerErrors...)
}

func IsCongestionError(err error) bool {
	unavailable, ok := errors.AsType[*UnavailableError](err)
	return ok && unavailable.isCongested
}

// finalError marks an error that arose in the client and that no retry can remove.
type finalError struct{ error }

// MarkFinal ends the call with err when a SendFunc returns the result.
func MarkFinal(err error) error { return finalError{err} }

func (e finalError) Unwrap() error { return e.error }

// classifyError returns whether a server answered an attempt, whether another
// attempt may succeed, and the error as callers see it.
func classifyError(err error) (answered, retryable bool, converted error) {
	if final, ok := errors.AsType[finalError](err); ok {
		return true, false, final.error
	}
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok {
		return true, refusal.IsRetryable(), err
	}
	connectErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return false, true, err
	}
	for _, detail := range connectErr.Details() {
		// A detail of an unknown type is not a rejection, so its decoding error is irrelevant.
		value, _ := detail.Value()
		if rejection, ok := value.(*fedfencev1.Rejection); ok {
			return true, false, &RejectionError{Rejection: rejection}
		}
	}
	answered = connect.IsWireError(err)
	switch connectErr.Code() {
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled,
		connect.CodeInternal, connect.CodeDataLoss, connect.CodeUnknown:
		// These describe one replica or one connection, not the request.
		return answered, true, err
	case connect.CodeInvalidArgument:
		// Connect also gives this code to a truncated response.
		return answered, !answered, err
	default:
		return true, false, err
	}
}

// IsDeclinedHandshake reports whether a connection that offered a standby token was ended before the key exchange.
func IsDeclinedHandshake(err error) bool {
	refusal, ok := errors.AsType[*protocol.Refusal](err)
	return ok && refusal.Code == protocol.CodeNotDue && refusal.Appointment == nil
}

func IsRefusal(err error, code protocol.RefusalCode) bool {
	refusal, ok := errors.AsType[*protocol.Refusal](err)
	return ok && refusal.Code == code
}
