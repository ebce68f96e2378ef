package round

import (
	"runtime"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// yieldIntervalBytes of payloads are subtracted between two yields, which takes about a millisecond. On a saturated core
// each yield waits for a batch of device requests, and a collection subtracts every duplicate.
const yieldIntervalBytes = 2 << 20

// exclusionQueue holds the ended mandates that a round has not processed. The consent
// stream takes only its lock, because the round's lock is held during a subtraction.
type exclusionQueue struct {
	mu          sync.Mutex
	mandates    []uint32
	hasConsumer bool
}

// pushMandate reports whether the caller must start a consumer.
func (q *exclusionQueue) pushMandate(mandate uint32) (needsConsumer bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	needsConsumer, q.hasConsumer, q.mandates = !q.hasConsumer, true, append(q.mandates, mandate)
	return needsConsumer
}

// popMandate returns false if the queue is empty. The consumer must then end.
func (q *exclusionQueue) popMandate() (mandate uint32, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.hasConsumer = len(q.mandates) > 0; q.hasConsumer {
		mandate, q.mandates = q.mandates[0], q.mandates[1:]
	}
	return mandate, q.hasConsumer
}

// excludeUpdate removes a mandate's update from the round for good, if it has one. It may
// return before that, because a collection checks every contributor against the view again.
func (a *Aggregator) excludeUpdate(r *round, mandate uint32) {
	switch {
	case !r.exclusions.pushMandate(mandate):
	case a.config.RunInBackground != nil:
		a.config.RunInBackground(r.processExclusions)
	default:
		r.processExclusions()
	}
}

func (r *round) processExclusions() {
	for mandate, ok := r.exclusions.popMandate(); ok; mandate, ok = r.exclusions.popMandate() {
		r.subtractionMutex.Lock()
		r.mu.Lock()
		// After the close, a retry usually needs only a difference, and not the sum.
		if r.excludeUpdateLocked(mandate); !r.closed {
			r.subtractExcludedUpdates()
		}
		r.mu.Unlock()
		r.subtractionMutex.Unlock()
	}
}

func (r *round) excludeUpdateLocked(mandate uint32) {
	if r.contributors.CheckedRemove(mandate) {
		r.excluded.Add(mandate)
		r.tally.AddMandate(roundcount.Accepted, mandate)
		r.tally.AddMandate(roundcount.Excluded, mandate)
		r.unsubtracted = append(r.unsubtracted, mandate)
		r.totalWeight -= uint64(r.updates[mandate].weight)
	}
}

func (r *round) subtractExcludedUpdates() {
	for _, mandate := range r.unsubtracted {
		r.subtractUpdate(r.sum, mandate, r.updates[mandate].weight)
	}
	r.unsubtracted = nil
}

// subtractUpdate subtracts weight times a retained update from sum. If the update cannot be read, the round fails.
// The caller holds subtractionMutex and mu. It releases mu for a moment, so that no other call waits for a series of subtractions.
func (r *round) subtractUpdate(sum tensor.Sum, mandate, weight uint32) {
	if r.failure != nil {
		return
	}
	retained := r.updates[mandate]
	var parts [][]byte
	if parts, r.failure = r.log.ReadEntry(retained.entry); r.failure == nil {
		r.format.AddParts(sum, parts, retained.scaleExponent, -int64(weight))
	}
	r.subtractionCount++
	mustYield := r.subtractionCount%uint64(max(yieldIntervalBytes/r.format.GetPayloadSize(), 1)) == 0
	r.mu.Unlock()
	if mustYield {
		runtime.Gosched()
	}
	r.mu.Lock()
}
