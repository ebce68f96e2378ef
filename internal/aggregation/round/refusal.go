package round

import (
	"fmt"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Retry times. Jitter affects only when devices return, never a decision here.
const (
	minRetryMs    = 100
	retryJitterMs = 400
	// unknownStudyDelayMs is short, because the study may be newer than the view.
	unknownStudyDelayMs = 2000
)

func newRefusal(code protocol.RefusalCode, format string, arguments ...any) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// newTemporaryRefusal returns a refusal with a short retry time.
func newTemporaryRefusal(code protocol.RefusalCode, message string) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: message, RetryAfterMs: minRetryMs + rand.Int64N(retryJitterMs)}
}

// refuseUntilNextRound returns a refusal whose retry time is uniform in the first
// quarter of the next round. A check-in's appointment replaces it.
func (r *round) refuseUntilNextRound(code protocol.RefusalCode, message string, timeMs int64) *protocol.Refusal {
	untilCloseMs := max(r.info.GetCloseTimeMs()-timeMs, 0)
	return &protocol.Refusal{Code: code, Message: message, RetryAfterMs: untilCloseMs + 1 + rand.Int64N(int64(r.config.GetDurationMs()/4)+1)}
}

func (r *round) refuseNotCovered(timeMs int64) *protocol.Refusal {
	return r.refuseUntilNextRound(protocol.CodeNotCovered, "the key has no mandate with this index that covers the open round", timeMs)
}

func (r *round) refuseCohortFull(timeMs int64) *protocol.Refusal {
	return r.refuseUntilNextRound(protocol.CodeCohortFull, "the cohort of the open round is full", timeMs)
}

func (r *round) refuseRoundClosed(timeMs int64) *protocol.Refusal {
	return r.refuseUntilNextRound(protocol.CodeRoundClosed, "the round's upload deadline has passed", timeMs)
}

// RefuseOverload returns the refusal for a request that the server has no capacity for.
func RefuseOverload() *protocol.Refusal {
	return newTemporaryRefusal(protocol.CodeOverloaded, "this aggregator is at capacity")
}

// newRetryAppointment returns an appointment at any aggregator, after at least minDelayMs. fraction is uniform in [0, 1).
// The jitter is at most an eighth of the round, so that the retry is still in its first half.
func newRetryAppointment(minDelayMs, roundMs int64, fraction float64) protocol.Appointment {
	jitterMs := int64(fraction * float64(min(max(retryJitterMs, roundMs/16), roundMs/8)))
	return protocol.Appointment{DelayMs: uint32(minDelayMs + jitterMs), WindowMs: uint32(roundMs), RoundMs: uint32(roundMs)}
}

var outcomeMessages = map[protocol.RefusalCode]string{
	protocol.CodeNoOpenRound: "the study has no open round",
	protocol.CodeRoundClosed: "the round's upload deadline has passed, or is too near",
	protocol.CodeNotCovered:  "the key has no mandate with this index that covers the open round",
	protocol.CodeCohortFull:  "the cohort of the open round is full, or this aggregator has no capacity for more devices",
	protocol.CodeNotDue:      "the patient's appointment is later",
}

// convertOutcome returns the refusal of a protocol.CheckIn.
func convertOutcome(outcome protocol.StudyOutcome) *protocol.Refusal {
	switch outcome.Code {
	case protocol.CodeUnknownStudy:
		return newRefusal(outcome.Code, "study %d does not exist", outcome.Study)
	case protocol.CodeUnavailable:
		return &protocol.Refusal{
			Code: outcome.Code, Message: "this aggregator cannot fetch the round's model, or cannot reach its coordinator",
			RetryAfterMs: minRetryMs + (int64(outcome.Appointment.DelayMs)-minRetryMs)%retryJitterMs,
		}
	default:
		return &protocol.Refusal{
			Code: outcome.Code, Message: outcomeMessages[outcome.Code], RetryAfterMs: int64(outcome.Appointment.DelayMs), Appointment: &outcome.Appointment,
		}
	}
}
