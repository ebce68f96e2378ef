package aggregator

import (
	"fmt"
	"math/rand/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/view"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Retry times. Jitter affects only when devices return, never a decision here.
const (
	minRetryMs    = 100
	retryJitterMs = 400
	// maxIdleRetryMs bounds the retry time for a study that opens no rounds.
	maxIdleRetryMs = 60_000
)

func newRefusal(code protocol.RefusalCode, format string, arguments ...any) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// newTemporaryRefusal returns a refusal with a short retry time.
func newTemporaryRefusal(code protocol.RefusalCode, message string) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: message, RetryAfterMs: minRetryMs + rand.Int64N(retryJitterMs)}
}

// refuseUntilNextRound returns a refusal whose retry time is uniform in the first
// quarter of the next round, so that every device has the same chance of selection.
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

// refuseNoOpenRound tells a device when the study's next round can be expected.
func refuseNoOpenRound(study *fedfencev1.Study, timeMs int64) *protocol.Refusal {
	refusal := newTemporaryRefusal(protocol.CodeNoOpenRound, "the study has no open round")
	if !view.OpensRounds(study) {
		refusal.RetryAfterMs += rand.Int64N(min(int64(study.GetConfig().GetDurationMs()), maxIdleRetryMs) + 1)
	} else {
		refusal.RetryAfterMs += max(study.GetStartTimeMs()-timeMs, 0)
	}
	return refusal
}
