package coordinator

import (
	"context"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ErrNotCoordinating is the error of a quota request for a round that this
// aggregator, as far as its view shows, does not coordinate.
var ErrNotCoordinating = errors.New("this aggregator does not coordinate the round")

// quota divides one round's cohort among aggregator processes. It is accounting,
// not safety: a failure may make a cohort slightly too large or too small.
type quota struct {
	epoch, round uint64
	cohortSize   uint32
	// inherited is set until the usage under earlier coordinators has been counted.
	inherited bool
	shares    map[uint64]share
}

// share is the quota of one aggregator process.
type share struct {
	limit uint32
	// unconfirmed is the part of limit that the process may never use.
	unconfirmed uint32
}

func newQuota(study *fedfencev1.Study, round uint64, inherited bool) *quota {
	cohortSize := study.GetConfig().GetCohortSize()
	// A device that misses its reply uses quota twice, or without training. Another 0.5% makes up for those.
	return &quota{study.GetEpoch(), round, cohortSize + cohortSize/200, inherited, make(map[uint64]share)}
}

// startQuota records that this coordinator is about to open the round, so no one has quota for it.
func (c *Coordinator) startQuota(study *fedfencev1.Study, round uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quotas[study.GetId()] = newQuota(study, round, false)
}

// GrantQuota answers an aggregator that has used all of its quota.
func (c *Coordinator) GrantQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	study := c.config.View.GetStudy(request.GetStudyId())
	if study.GetCoordinator() != c.config.Name || study.GetLastRound().GetNumber() != request.GetRound() {
		return nil, ErrNotCoordinating
	}
	ready := c.config.View.GetPresence().ListReady()
	c.mu.Lock()
	q := c.quotas[study.GetId()]
	if q == nil || q.epoch != study.GetEpoch() || q.round != request.GetRound() {
		q = newQuota(study, request.GetRound(), true)
		c.quotas[study.GetId()] = q
	}
	usage := request.GetUsage()
	if limit := q.shares[usage.GetProcessId()].limit; usage.GetSelectedCount() < limit {
		// The request repeats one that was answered.
		c.mu.Unlock()
		return &fedfencev1.RequestQuotaResponse{SelectedLimit: limit}, nil
	}
	q.recordUsage(usage)
	if q.needsRecount() {
		c.mu.Unlock()
		usages := c.config.Environment.ReturnQuota(ctx, ready, &fedfencev1.ReturnQuotaRequest{StudyId: study.GetId(), Round: q.round})
		c.mu.Lock()
		q.reclaimUnusedQuota(usages)
	}
	defer c.mu.Unlock()
	return q.grantBlock(usage.GetProcessId(), len(ready)), nil
}

// recordUsage notes that a process has used up, or given back, its quota.
func (q *quota) recordUsage(usage *fedfencev1.QuotaUsage) {
	q.shares[usage.GetProcessId()] = share{limit: usage.GetSelectedCount()}
}

func (q *quota) countRemaining() (remaining, unconfirmed uint32) {
	remaining = q.cohortSize
	for _, s := range q.shares {
		remaining -= min(remaining, s.limit)
		unconfirmed += s.unconfirmed
	}
	return remaining, unconfirmed
}

// needsRecount reports whether usage is unknown, or the cohort seems full while
// more than 0.2% of it may lie unused at aggregators that get no more check-ins.
func (q *quota) needsRecount() bool {
	remaining, unconfirmed := q.countRemaining()
	return q.inherited || (remaining == 0 && unconfirmed > q.cohortSize/500)
}

// reclaimUnusedQuota takes back unused quota. A process that did not answer keeps only
// what it is known to have used.
func (q *quota) reclaimUnusedQuota(usages []*fedfencev1.QuotaUsage) {
	q.inherited = false
	for process, s := range q.shares {
		q.shares[process] = share{limit: s.limit - s.unconfirmed}
	}
	for _, usage := range usages {
		q.recordUsage(usage)
	}
}

// grantBlock hands out a block that shrinks, down to one, as the quota runs out.
func (q *quota) grantBlock(process uint64, aggregatorCount int) *fedfencev1.RequestQuotaResponse {
	s := q.shares[process]
	remaining, _ := q.countRemaining()
	if remaining == 0 {
		return &fedfencev1.RequestQuotaResponse{SelectedLimit: s.limit, CohortFull: true}
	}
	block := max(1, remaining/uint32(max(1, 2*aggregatorCount-1)))
	// The device that caused the request uses the first unit of the block.
	q.shares[process] = share{limit: s.limit + block, unconfirmed: block - 1}
	return &fedfencev1.RequestQuotaResponse{SelectedLimit: s.limit + block}
}
