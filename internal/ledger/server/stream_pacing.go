package server

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// A message of a consent stream wakes two processes, so one with only consent changes waits until its aggregator needs it.
// The delay cannot admit a revoked update to a version, because the ledger checks every manifest at Publish.
const (
	// A revocation that the view lacks at a round's close costs another attempt, so a message leaves closeLeadMs before it.
	closeLeadMs = 3
	// closingStreamInterval applies from then until the round's end.
	closingStreamInterval = 40 * time.Millisecond
	// Beyond fastStreamCount streams it grows with their number, up to maxClosingStreamInterval, so that a replica's cost does not.
	fastStreamCount, maxClosingStreamInterval = 4, 200 * time.Millisecond
	// maxStreamDelay applies if the aggregator's heartbeats go to another replica. It exceeds their interval.
	maxStreamDelay = 300 * time.Millisecond
)

// streamPacing times the messages of all consent streams. The zero value has none.
type streamPacing struct {
	streamCount atomic.Int64
	// heartbeats maps an aggregator's name to a channel of capacity 1.
	heartbeats sync.Map
}

func (p *streamPacing) getHeartbeats(aggregator string) chan struct{} {
	heartbeats, found := p.heartbeats.Load(aggregator)
	if !found {
		heartbeats, _ = p.heartbeats.LoadOrStore(aggregator, make(chan struct{}, 1))
	}
	return heartbeats.(chan struct{})
}

// recordHeartbeat releases the aggregator's next message, because its view is fresh only at the heartbeat's position.
func (p *streamPacing) recordHeartbeat(aggregator string) {
	select {
	case p.getHeartbeats(aggregator) <- struct{}{}:
	default:
	}
}

// computeDelay takes the time until the first close of an open round, which is negative after it.
func (p *streamPacing) computeDelay(now time.Time, untilCloseMs int64) time.Duration {
	if untilSendMs := untilCloseMs - closeLeadMs; untilSendMs > 0 {
		return time.Duration(min(untilSendMs, maxStreamDelay.Milliseconds())) * time.Millisecond
	}
	interval := min(closingStreamInterval*time.Duration(max(1, p.streamCount.Load()/fastStreamCount)), maxClosingStreamInterval)
	return timeutil.GetNextMultiple(now, interval).Sub(now)
}

// awaitTurn returns when the aggregator's next message is due, after studiesChanged, or when ctx ends.
func (p *streamPacing) awaitTurn(ctx context.Context, aggregator string, untilCloseMs int64, studiesChanged <-chan struct{}) {
	timer := time.NewTimer(p.computeDelay(time.Now(), untilCloseMs))
	defer timer.Stop()
	select {
	case <-studiesChanged:
	case <-p.getHeartbeats(aggregator):
	case <-timer.C:
	case <-ctx.Done():
	}
}

// findFirstCloseMs returns math.MaxInt64 if no round is open.
func findFirstCloseMs(studies []*fedfencev1.Study) int64 {
	closeTimeMs := int64(math.MaxInt64)
	for _, study := range studies {
		if round := study.GetLastRound(); round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
			closeTimeMs = min(closeTimeMs, round.GetCloseTimeMs())
		}
	}
	return closeTimeMs
}
