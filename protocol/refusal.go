package protocol

import (
	"fmt"
	"net/http"
)

// RefusalCode is the machine-readable cause of a Refusal.
type RefusalCode string

// Refusals of a request that is wrong.
const (
	CodeMalformed    RefusalCode = "malformed"
	CodeTooLarge     RefusalCode = "too_large"
	CodeUnknownStudy RefusalCode = "unknown_study"
	// CodeBadSignature also answers a CheckIn with an invalid token.
	CodeBadSignature RefusalCode = "bad_signature"
	// CodeBadToken answers a SessionCheckIn with an invalid token. The device resends it with a signature.
	CodeBadToken     RefusalCode = "bad_token"
	CodeBadTicket    RefusalCode = "bad_ticket"
	CodeWrongParent  RefusalCode = "wrong_parent"
	CodeWrongTerms   RefusalCode = "wrong_terms"
	CodeWrongLength  RefusalCode = "wrong_length"
	CodeBadWeight    RefusalCode = "bad_weight"
	CodeNormExceeded RefusalCode = "norm_exceeded"
	// CodeConflictingUpdate answers a second, different update for one mandate.
	// An identical one succeeds again and changes nothing.
	CodeConflictingUpdate RefusalCode = "conflicting_update"
)

// Refusals that hold for the rest of the round.
const (
	// CodeNotCovered means that the key has no mandate with this index that
	// covers the round. It does not say whether the mandate exists.
	CodeNotCovered  RefusalCode = "not_covered"
	CodeCohortFull  RefusalCode = "cohort_full"
	CodeRoundClosed RefusalCode = "round_closed"
	// CodeNotDue means that the patient's appointment is later.
	CodeNotDue RefusalCode = "not_due"
)

// Refusals after which the same request may succeed, here or at another aggregator.
const (
	CodeNoOpenRound RefusalCode = "no_open_round"
	// CodeStaleView means that the aggregator has no recent confirmation from a ledger majority.
	CodeStaleView   RefusalCode = "stale_view"
	CodeOverloaded  RefusalCode = "overloaded"
	CodeUnavailable RefusalCode = "unavailable"
)

// Refusal is the JSON body of every error response of the device API.
// A refused request changes no state.
type Refusal struct {
	Code    RefusalCode `json:"code"`
	Message string      `json:"message"`
	// RetryAfterMs is when to send the request again if it is retryable, and
	// otherwise when to check in for the next round. It includes jitter.
	RetryAfterMs int64 `json:"retry_after_ms,omitempty"`
	// Appointment replaces the device's previous one for the study. If it is nil, that one stands.
	Appointment *Appointment `json:"appointment,omitempty"`
	// Aggregator, unless empty, names the server to which the device sends its check-in at once, without FollowsRedirect.
	Aggregator string `json:"aggregator,omitempty"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Code, r.Message) }

// IsRetryable reports whether the same request may succeed later.
func (r *Refusal) IsRetryable() bool { return r.HTTPStatus() == http.StatusServiceUnavailable }

// HTTPStatus returns the status code of the response.
func (r *Refusal) HTTPStatus() int {
	switch r.Code {
	case CodeNoOpenRound, CodeStaleView, CodeOverloaded, CodeUnavailable:
		return http.StatusServiceUnavailable
	case CodeCohortFull, CodeNotDue, CodeRoundClosed, CodeConflictingUpdate:
		return http.StatusConflict
	case CodeBadSignature, CodeBadToken, CodeBadTicket, CodeNotCovered:
		return http.StatusForbidden
	case CodeUnknownStudy:
		return http.StatusNotFound
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	default:
		return http.StatusBadRequest
	}
}
