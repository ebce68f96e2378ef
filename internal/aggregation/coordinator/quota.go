package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// ErrNotCoordinating is the error of a quota request for a round that this
// aggregator, as far as its view shows, does not coordinate.
var ErrNotCoordinating = errors.New("this aggregator does not coordinate the round")

var errUsageUnknown = errors.New("no aggregator has reported the round's earlier quota yet")

// inheritTimeout is how long a new coordinator keeps asking for a round's earlier quota before it gives up the cohort.
const inheritTimeout = 10 * time.Second

// maxRepeatedRecountCount bounds the recounts of a round that wait for quota in transit, which may never be used.
const maxRepeatedRecountCount = 8

// quota divides one round's cohort among aggregator processes. A process that cannot be asked
// counts as having used its whole limit, so a failure makes a cohort too small rather than too large.
type quota struct {
	epoch, round uint64
	cohortSize   uint32
	// inherited is set until the usage under earlier coordinators has been counted.
	inherited   bool
	inheritedAt time.Time
	// isCounted is set by a recount, until the next block.
	isCounted            bool
	repeatedRecountCount int
	// duplicateCount is the part of the usage that selected a mandate again at another process.
	duplicateCount uint32
	shares         map[uint64]share
}

// lostProcess holds the quota that unknown processes may have used.
const lostProcess = 0

// share is the quota of one aggregator process.
type share struct {
	limit uint32
	// unconfirmed is the part of limit that the process may never use.
	unconfirmed uint32
	// returnCount is the number of the process's returns that limit accounts for. It orders grants and returns, whose calls overlap.
	returnCount uint32
}

// addQuotaMargin adds 0.5% for devices that miss their reply, and use quota without training.
func addQuotaMargin(cohortSize uint32) uint32 {
	return cohortSize + cohortSize/200
}

func (c *Coordinator) newQuotaLocked(study *fedfencev1.Study, round uint64, inherited bool) *quota {
	cohortSize := c.getCohortLimitLocked(study).getCohortSize(getSizingConfig(study))
	return &quota{epoch: study.GetEpoch(), round: round, cohortSize: addQuotaMargin(cohortSize), inherited: inherited, shares: make(map[uint64]share)}
}

// matchesRound reports whether q, which may be nil, is the quota of round in the study's epoch.
func (q *quota) matchesRound(study *fedfencev1.Study, round uint64) bool {
	return q != nil && q.epoch == study.GetEpoch() && q.round == round
}

// startQuota records that this coordinator is about to open the round. No one has quota for it,
// unless an earlier proposal with an unknown outcome has opened it.
func (c *Coordinator) startQuota(study *fedfencev1.Study, round uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeExpiredCohortLimitLocked(study)
	q := c.newQuotaLocked(study, round, false)
	if earlier := c.quotas[study.GetId()]; earlier.matchesRound(study, round) {
		q.shares = earlier.shares
	}
	c.quotas[study.GetId()] = q
}

// findQuotaLocked returns nil unless round is the study's last one, or the next one and proposed by this coordinator.
// The caller's view shows that round as open, so a view that lags here must not keep devices from being selected.
func (c *Coordinator) findQuotaLocked(study *fedfencev1.Study, round uint64) *quota {
	lastRound, q := study.GetLastRound().GetNumber(), c.quotas[study.GetId()]
	switch {
	case round == lastRound:
		return c.getOpenQuotaLocked(study)
	case round == lastRound+1 && q.matchesRound(study, round):
		return q
	}
	return nil
}

// getOpenQuotaLocked returns the quota of the study's last round, which is inherited unless this coordinator opened the round.
func (c *Coordinator) getOpenQuotaLocked(study *fedfencev1.Study) *quota {
	round := study.GetLastRound()
	q := c.quotas[study.GetId()]
	if !q.matchesRound(study, round.GetNumber()) {
		q = c.newQuotaLocked(study, round.GetNumber(), true)
		q.inheritedAt, c.quotas[study.GetId()] = c.config.Environment.ReadClock(), q
	}
	if round.GetQuery() != nil {
		// Cohort limits apply only to training, and startQuota runs before the ledger decides the kind of the round.
		q.cohortSize = addQuotaMargin(study.GetConfig().GetCohortSize())
	}
	return q
}

// GrantQuota answers an aggregator that has used all of its quota.
func (c *Coordinator) GrantQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	study := c.config.View.GetStudy(request.GetStudyId())
	if study.GetCoordinator() != c.config.Name {
		return nil, ErrNotCoordinating
	}
	presence := c.config.View.GetPresence().RestrictToCoordinator(c.config.Name)
	ready := presence.ListReady()
	c.mu.Lock()
	q := c.findQuotaLocked(study, request.GetRound())
	if _, isListed := presence.FindAggregator(c.config.Name); q == nil || q.inherited && !isListed {
		// The view can precede the first heartbeat's reply. A recount would then ask no aggregator, and find the whole cohort unused.
		c.mu.Unlock()
		return nil, ErrNotCoordinating
	}
	usage := request.GetUsage()
	if s := q.shares[usage.GetProcessId()]; usage.GetSelectedCount() < s.limit && usage.GetReturnCount() <= s.returnCount {
		// The request repeats one that was answered.
		defer c.mu.Unlock()
		return q.newResponse(usage.GetProcessId(), false), nil
	}
	q.recordUsage(usage)
	if q.round != study.GetLastRound().GetNumber() && q.countRemaining() == 0 {
		// A recount needs the round's coverage, and cohort_full its kind, which the view does not have yet.
		c.mu.Unlock()
		return nil, ErrNotCoordinating
	}
	if q.needsRecount() {
		peers := ready
		if q.inherited {
			// The earlier coordinator may only have missed its heartbeats.
			peers = presence.Aggregators
		}
		c.mu.Unlock()
		usages := c.config.Environment.ReturnQuota(ctx, peers, &fedfencev1.ReturnQuotaRequest{StudyId: study.GetId(), Round: q.round, Epoch: q.epoch})
		isComplete := len(usages) == len(presence.Aggregators) && !slices.ContainsFunc(usages, (*fedfencev1.QuotaUsage).GetHasLostState)
		isOversubscribed := c.isOversubscribed(study)
		c.mu.Lock()
		if q.inherited {
			hasLimits := slices.ContainsFunc(usages, func(usage *fedfencev1.QuotaUsage) bool { return len(usage.GetKnownLimits()) > 0 })
			// Two aggregators know of each block that is in use, so a round without known limits has none.
			isComplete = isComplete || isMajorityIntact(usages, len(presence.Aggregators))
			if !isComplete && isOversubscribed && !hasLimits && len(usages) < len(peers) && c.config.Environment.ReadClock().Sub(q.inheritedAt) < inheritTimeout {
				c.mu.Unlock()
				return nil, errUsageUnknown
			}
			q.inheritLimits(usages, isComplete)
		}
		q.reclaimUnusedQuota(usages, isOversubscribed)
		// Quota in transit may select a duplicate. A silent peer would delay each repetition by its timeout.
		if len(usages) == len(peers) && q.repeatedRecountCount < maxRepeatedRecountCount &&
			q.countRemaining() == 0 && slices.ContainsFunc(usages, q.hasQuotaInTransit) {
			q.isCounted = false
			q.repeatedRecountCount++
		}
	}
	defer c.mu.Unlock()
	return q.grantBlock(usage.GetProcessId(), len(ready), request.GetWaitingCount()), nil
}

// isMajorityIntact reports whether most of aggregatorCount aggregators have answered, and remember the whole round.
func isMajorityIntact(usages []*fedfencev1.QuotaUsage, aggregatorCount int) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(usages), (*fedfencev1.QuotaUsage).GetHasLostState)) > aggregatorCount
}

// GetGrantedQuota returns the limits of a round that this aggregator coordinates or did, and nil for any other.
// The list is never empty, so a successor can tell that no limit is missing.
func (c *Coordinator) GetGrantedQuota(studyID uint32, round uint64) *fedfencev1.SavedQuota {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.quotas[studyID]
	if q == nil || q.round != round || q.inherited {
		return nil
	}
	limits := append(q.newResponse(lostProcess, false).GetLimits(), &fedfencev1.QuotaLimit{ProcessId: lostProcess})
	return &fedfencev1.SavedQuota{StudyId: studyID, Round: round, Epoch: q.epoch, Limits: limits}
}

// recordUsage notes that a process has used up, or given back, its quota.
func (q *quota) recordUsage(usage *fedfencev1.QuotaUsage) {
	process := usage.GetProcessId()
	q.shares[process] = share{limit: usage.GetSelectedCount(), returnCount: max(usage.GetReturnCount(), q.shares[process].returnCount)}
}

func (q *quota) countRemaining() (remaining uint32) {
	remaining = q.cohortSize + q.duplicateCount
	for _, s := range q.shares {
		remaining -= min(remaining, s.limit)
	}
	return remaining
}

// needsRecount reports whether usage is unknown, or the cohort seems full while a
// part of it may lie unused at other aggregators, or have been used twice.
func (q *quota) needsRecount() bool {
	return q.inherited || (q.countRemaining() == 0 && !q.isCounted && len(q.shares) > 1)
}

// isOversubscribed reports whether more mandates cover the study's open round than fit in its cohort.
func (c *Coordinator) isOversubscribed(study *fedfencev1.Study) bool {
	round := study.GetLastRound()
	return c.config.View.CoversMoreThan(study.GetId(), consent.ConvertRoundFromProto(round), round.GetOpenTimeMs(), study.GetConfig().GetCohortSize())
}

// inheritLimits adopts the limits that earlier coordinators granted. Tickets outlive processes, so if nobody
// remembers the limits and some aggregator cannot vouch for its past, the whole cohort may have been selected.
func (q *quota) inheritLimits(usages []*fedfencev1.QuotaUsage, isComplete bool) {
	q.inherited = false
	for _, usage := range usages {
		for _, known := range usage.GetKnownLimits() {
			isComplete = true
			if s := q.shares[known.GetProcessId()]; known.GetSelectedLimit() > s.limit {
				s.limit, s.unconfirmed = known.GetSelectedLimit(), s.unconfirmed+known.GetSelectedLimit()-s.limit
				q.shares[known.GetProcessId()] = s
			}
		}
	}
	if !isComplete {
		q.shares[lostProcess] = share{limit: q.cohortSize, unconfirmed: q.cohortSize}
	}
}

// reclaimUnusedQuota takes back the unused quota of the processes that answered. If the round
// is not oversubscribed, no selection can exceed the cohort, and the others lose their quota too.
func (q *quota) reclaimUnusedQuota(usages []*fedfencev1.QuotaUsage, isOversubscribed bool) {
	previous := q.shares
	if !isOversubscribed {
		q.shares = make(map[uint64]share)
	}
	selected, selectedCount := roaring.New(), uint64(0)
	for _, usage := range usages {
		s := previous[usage.GetProcessId()]
		// An aggregator of the first release does not count its returns.
		if usage.GetReturnCount() > s.returnCount || usage.GetReturnCount() == 0 {
			// A block that was granted during the call is not in usage, but devices wait for its first units.
			s = share{limit: max(usage.GetSelectedCount(), s.limit-s.unconfirmed), returnCount: usage.GetReturnCount()}
		}
		q.shares[usage.GetProcessId()] = s
		if mandates, err := consent.ParseBitmap(usage.GetSelected()); err == nil {
			selectedCount += mandates.GetCardinality()
			selected.Or(mandates)
		}
	}
	q.isCounted, q.duplicateCount = true, uint32(selectedCount-selected.GetCardinality())
}

// hasQuotaInTransit reports whether a recount left a process more quota than it had used.
func (q *quota) hasQuotaInTransit(usage *fedfencev1.QuotaUsage) bool {
	return q.shares[usage.GetProcessId()].limit > usage.GetSelectedCount()
}

// grantBlock hands out a block that shrinks, down to waitingCount, as the quota runs out. While a
// recount is needed, the response has neither a block nor cohort_full, so the process asks again.
func (q *quota) grantBlock(process uint64, aggregatorCount int, waitingCount uint32) *fedfencev1.RequestQuotaResponse {
	// maxBlockDivisor bounds the part of a cohort that is lost if all processes crash with their blocks unused.
	const maxBlockDivisor = 8
	remaining, count := q.countRemaining(), uint32(max(1, aggregatorCount))
	if remaining > 0 {
		block := max(1, min(waitingCount, remaining), min(remaining/(2*count-1), q.cohortSize/(maxBlockDivisor*count)))
		// The waiting devices use the first units of the block.
		s := q.shares[process]
		q.shares[process], q.isCounted = share{limit: s.limit + block, unconfirmed: block - min(block, max(waitingCount, 1)), returnCount: s.returnCount}, false
	}
	return q.newResponse(process, remaining == 0 && !q.needsRecount())
}

func (q *quota) newResponse(process uint64, isFull bool) *fedfencev1.RequestQuotaResponse {
	s := q.shares[process]
	response := &fedfencev1.RequestQuotaResponse{SelectedLimit: s.limit, ConfirmedLimit: s.limit - s.unconfirmed, CohortFull: isFull, ReturnCount: &s.returnCount, Epoch: q.epoch}
	for _, process := range slices.Sorted(maps.Keys(q.shares)) {
		response.Limits = append(response.Limits, &fedfencev1.QuotaLimit{ProcessId: process, SelectedLimit: q.shares[process].limit})
	}
	return response
}
