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

// refuseUnavailable returns the refusal of a check-in in which every due study has protocol.CodeUnavailable.
func refuseUnavailable(appointment protocol.Appointment) *protocol.Refusal {
	return &protocol.Refusal{
		Code: protocol.CodeUnavailable, Message: "this aggregator cannot fetch the round's model, or cannot reach its coordinator",
		RetryAfterMs: minRetryMs + (int64(appointment.DelayMs)-minRetryMs)%retryJitterMs,
	}
}
