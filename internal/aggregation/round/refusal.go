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

func (r *round) refuseExcessDevice(timeMs int64) *protocol.Refusal {
	return r.refuseUntilNextRound(protocol.CodeCohortFull, "this aggregator has no capacity for more devices in the open round", timeMs)
}

func refuseNotDue(request *protocol.CheckIn) *protocol.Refusal {
	refusal := newRefusal(protocol.CodeNotDue, "the patient's appointment is later")
	if !request.V2 {
		refusal.Code = protocol.CodeCohortFull
	}
	return refusal
}
