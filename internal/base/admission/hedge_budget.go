package admission

import "sync/atomic"

const (
	// requestsPerHedge is the ratio of ordinary requests to hedges, and maxHedgeBurstCount the hedges that a budget can save.
	requestsPerHedge   = 10
	maxHedgeBurstCount = 100
)

// HedgeBudget keeps second copies of slow requests from adding more than a tenth to the load.
// The zero value is empty. It is safe for concurrent use.
type HedgeBudget struct{ creditCount atomic.Int64 }

// RecordRequest earns a part of a hedge.
func (b *HedgeBudget) RecordRequest() {
	if b.creditCount.Load() < requestsPerHedge*maxHedgeBurstCount {
		b.creditCount.Add(1)
	}
}

// TryAcquireHedge spends one hedge, if the budget has it.
func (b *HedgeBudget) TryAcquireHedge() bool {
	for count := b.creditCount.Load(); count >= requestsPerHedge; count = b.creditCount.Load() {
		if b.creditCount.CompareAndSwap(count, count-requestsPerHedge) {
			return true
		}
	}
	return false
}
