package schedule

// quota is one aggregator's part of the latest round's cohort.
type quota struct {
	selectedCount, selectedLimit int
	// isCohortFull is set once the coordinator has refused a request.
	isCohortFull bool
}

// isFull reports whether the aggregator knows that the latest round selects no more.
func (e *exchange) isFull(aggregator int) bool {
	if e.hasQuotaBlocks {
		return e.quotas[aggregator].isCohortFull
	}
	return e.rounds[e.roundNumber].selectedCount >= e.cohortSize
}

// takeQuota counts one selection at the aggregator, unless the cohort is full.
func (e *exchange) takeQuota(aggregator int) bool {
	q := &e.quotas[aggregator]
	if e.hasQuotaBlocks && q.selectedCount == q.selectedLimit {
		blockSize := e.grantBlock()
		q.selectedLimit, q.isCohortFull = q.selectedLimit+blockSize, blockSize == 0
	}
	if e.isFull(aggregator) {
		return false
	}
	q.selectedCount++
	return true
}

// grantBlock models the coordinator, without network delay. It reclaims unused quota once all is granted.
func (e *exchange) grantBlock() int {
	freeCount := e.cohortSize
	for _, q := range e.quotas {
		freeCount -= q.selectedLimit
	}
	if freeCount == 0 {
		for i := range e.quotas {
			q := &e.quotas[i]
			freeCount, q.selectedLimit = freeCount+q.selectedLimit-q.selectedCount, q.selectedCount
		}
	}
	const maxBlockDivisor = 8
	return min(freeCount, max(1, min(freeCount/(2*aggregatorCount-1), e.cohortSize/(maxBlockDivisor*aggregatorCount))))
}

// estimateSelectedCount returns the aggregator's estimate of the latest round's selections. It extrapolates its own.
func (e *exchange) estimateSelectedCount(aggregator int) int {
	if e.isFull(aggregator) {
		return e.cohortSize
	}
	return min(aggregatorCount*e.quotas[aggregator].selectedCount, e.cohortSize-1)
}
