package round

import (
	"cmp"
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// selectMandate counts the mandate against the cohort, once, and requests quota when it has none.
func (a *Aggregator) selectMandate(ctx context.Context, r *round, mandate uint32, timeMs int64) *protocol.Refusal {
	for {
		usage, refusal := r.trySelectMandate(mandate, timeMs)
		if usage == nil {
			return refusal
		}
		usage.ProcessId = a.config.ProcessID
		response, err := a.config.Environment.RequestQuota(ctx, &fedfencev1.RequestQuotaRequest{
			StudyId: r.info.GetStudyId(), Round: r.info.GetNumber(), Usage: usage,
		})
		if err != nil {
			return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot reach the study's coordinator")
		}
		a.SetKnownQuota(r.info.GetStudyId(), &fedfencev1.SavedQuota{Round: r.info.GetNumber(), Limits: response.GetLimits()})
		r.addQuota(response)
	}
}

// getQuotaStatus returns the number of selections here, and whether the cohort is full and does not include the mandate.
func (r *round) getQuotaStatus(mandate uint32) (selectedCount uint32, isFull bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.selectedCount, r.cohortFull && r.selectedCount >= r.selectedLimit && !r.selected.Contains(mandate)
}

// trySelectMandate returns the usage only if the round needs more quota.
func (r *round) trySelectMandate(mandate uint32, timeMs int64) (usage *fedfencev1.QuotaUsage, refusal *protocol.Refusal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.closed:
		refusal = r.refuseRoundClosed(timeMs)
	case r.selected.Contains(mandate):
	case r.selectedCount < r.selectedLimit:
		r.selected.Add(mandate)
		r.selectedCount++
	case r.cohortFull:
		refusal = r.refuseCohortFull(timeMs)
	default:
		usage = &fedfencev1.QuotaUsage{SelectedCount: r.selectedCount, ReturnCount: r.returnCount}
	}
	return usage, refusal
}

func (r *round) addQuota(response *fedfencev1.RequestQuotaResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if response.ReturnCount != nil && response.GetReturnCount() < r.returnCount {
		return // The coordinator may have given this block to another aggregator.
	}
	r.selectedLimit = max(r.selectedLimit, response.GetSelectedLimit())
	r.cohortFull = r.cohortFull || response.GetCohortFull()
}

// SetKnownQuota records a study's limits, which ReturnQuota passes to a coordinator that takes over their round.
func (a *Aggregator) SetKnownQuota(studyID uint32, known *fedfencev1.SavedQuota) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.knownQuotas[studyID] = known
}

// addKnownQuota is SetKnownQuota for limits that may be older than those known of the same round. known may be nil.
func (a *Aggregator) addKnownQuota(studyID uint32, known *fedfencev1.SavedQuota) {
	if known == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if isNewerQuota(known, a.knownQuotas[studyID]) {
		a.knownQuotas[studyID] = known
	}
}

// isNewerQuota orders the limits of one round by their sum, so that a successor rather overestimates what was granted.
func isNewerQuota(quota, other *fedfencev1.SavedQuota) bool {
	sumLimits := func(saved *fedfencev1.SavedQuota) (sum uint64) {
		for _, limit := range saved.GetLimits() {
			sum += uint64(limit.GetSelectedLimit())
		}
		return sum
	}
	return cmp.Or(cmp.Compare(quota.GetRound(), other.GetRound()), cmp.Compare(sumLimits(quota), sumLimits(other))) > 0
}

// ReturnQuota gives up the unused quota of a round and reports the used quota.
func (a *Aggregator) ReturnQuota(request *fedfencev1.ReturnQuotaRequest) *fedfencev1.ReturnQuotaResponse {
	usage := &fedfencev1.QuotaUsage{ProcessId: a.config.ProcessID}
	a.mu.RLock()
	known, startPosition := a.knownQuotas[request.GetStudyId()], a.startPosition
	a.mu.RUnlock()
	if known.GetRound() == request.GetRound() {
		usage.KnownLimits = known.GetLimits()
	}
	round := a.config.View.GetStudy(request.GetStudyId()).GetLastRound()
	// startPosition is 0 until the first view is complete.
	mayPrecedeStart := startPosition == 0 || round.GetNumber() == request.GetRound() && round.GetOpenPosition() <= startPosition
	usage.HasLostState = !a.config.HasSavedState && mayPrecedeStart
	if r := a.getRound(request.GetStudyId()); r != nil && r.info.GetNumber() == request.GetRound() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.returnCount++
		r.selectedLimit, usage.SelectedCount, usage.ReturnCount = r.selectedCount, r.selectedCount, r.returnCount
		usage.Selected = consent.MarshalBitmap(r.selected)
	}
	return &fedfencev1.ReturnQuotaResponse{Usage: usage}
}
