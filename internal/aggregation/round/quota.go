package round

import (
	"context"
	"maps"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxQuotaWait is how long a check-in that already has a selection waits for the quota of its other studies.
// A device gives up after a second or more, and the selections in a reply that it never gets are lost to their cohorts.
const maxQuotaWait = 500 * time.Millisecond

// codeAwaitsQuota is the outcome of a study that its session visits again. No reply has it.
const codeAwaitsQuota protocol.RefusalCode = "awaits_quota"

// quotaCall is a round's one call to its coordinator, which outlives the check-in that has started it.
type quotaCall struct {
	// done is closed after the round has the response, or after hasFailed is set.
	done      chan struct{}
	hasFailed bool
}

// quotaWait is a study of a session that counts in the waitingCount of its round.
type quotaWait struct {
	request *protocol.StudyCheckIn
	round   *round
	call    *quotaCall
}

// selectMandate counts the mandate against the cohort, once. Without quota it adds a wait to the session.
func (a *Aggregator) selectMandate(v *visit) protocol.RefusalCode {
	r := v.round
	r.mu.Lock()
	code, isNewCall := r.trySelectMandateLocked(v.request.Mandate), r.quotaCall == nil
	if code == codeAwaitsQuota && v.mayWait {
		if r.waitingCount++; isNewCall {
			r.quotaCall = &quotaCall{done: make(chan struct{})}
		}
		v.waits = append(v.waits, quotaWait{v.request, r, r.quotaCall})
	}
	r.mu.Unlock()
	switch {
	case code == codeAwaitsQuota && !v.mayWait:
		return protocol.CodeUnavailable
	case code == codeAwaitsQuota && isNewCall:
		a.config.Environment.StartTask(func(ctx context.Context) { a.requestQuota(ctx, r) })
	case code == "" && r.unmirroredQuota.Load() != nil:
		v.unmirroredRounds = append(v.unmirroredRounds, r)
	}
	return code
}

func (r *round) trySelectMandateLocked(mandate uint32) protocol.RefusalCode {
	switch {
	case r.closed:
		return protocol.CodeRoundClosed
	case r.selected.Contains(mandate):
	case r.selectedCount < r.selectedLimit:
		r.selected.Add(mandate)
		r.tally.AddMandate(roundcount.Selected, mandate)
		r.selectedCount++
	case r.cohortFull:
		return protocol.CodeCohortFull
	default:
		return codeAwaitsQuota
	}
	return ""
}

// requestQuota makes the round's quotaCall.
func (a *Aggregator) requestQuota(ctx context.Context, r *round) {
	studyID := r.info.GetStudyId()
	r.mu.Lock()
	call, request := r.quotaCall, &fedfencev1.RequestQuotaRequest{
		StudyId: studyID, Round: r.info.GetNumber(), WaitingCount: r.waitingCount,
		Usage: &fedfencev1.QuotaUsage{ProcessId: a.config.ProcessID, SelectedCount: r.selectedCount, ReturnCount: r.returnCount},
	}
	r.mu.Unlock()
	isCoordinator := a.config.View.GetStudy(studyID).GetCoordinator() == a.config.Name
	response, err := a.config.Environment.RequestQuota(ctx, request)
	quota := &fedfencev1.SavedQuota{StudyId: studyID, Round: r.info.GetNumber(), Epoch: response.GetEpoch(), Limits: response.GetLimits()}
	if call.hasFailed = err != nil || !a.RecordQuota(quota); !isCoordinator {
		quota = nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !call.hasFailed {
		r.addQuotaLocked(response, quota)
	}
	r.quotaCall = nil
	close(call.done)
}

// finishWait waits for the call until deadline, and reports whether another wait is of use.
func (a *Aggregator) finishWait(wait quotaWait, deadline time.Time) (mayWait bool) {
	timeout := deadline.Sub(a.config.Environment.ReadClock())
	mayWait = a.config.Environment.WaitForSignal(wait.call.done, timeout) && !wait.call.hasFailed && timeout > 0
	wait.round.mu.Lock()
	defer wait.round.mu.Unlock()
	wait.round.waitingCount--
	return mayWait
}

// mirrorOwnQuota must succeed before a ticket of rounds is sent. Two processes then know of each block that is in use, so no
// successor grants it again. It follows the selection, because each recount would void a block that waited for the mirror.
func (a *Aggregator) mirrorOwnQuota(rounds []*round) *protocol.Refusal {
	quotas := make([]*fedfencev1.SavedQuota, len(rounds))
	for i, r := range rounds {
		quotas[i] = r.unmirroredQuota.Load()
	}
	unmirrored := slices.DeleteFunc(slices.Clone(quotas), func(quota *fedfencev1.SavedQuota) bool { return quota == nil })
	if len(unmirrored) > 0 && !a.replicator.MirrorQuota(unmirrored...) {
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot reach another one to mirror its quota")
	}
	for i, r := range rounds {
		r.unmirroredQuota.CompareAndSwap(quotas[i], nil)
	}
	return nil
}

// getQuotaStatus returns the number of selections here, and whether the cohort is full and does not include the mandate.
func (r *round) getQuotaStatus(mandate uint32) (selectedCount uint32, isFull bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.selectedCount, r.cohortFull && r.selectedCount >= r.selectedLimit && !r.selected.Contains(mandate)
}

// addQuotaLocked takes a response, and its limits as ownQuota if this process has granted it. Otherwise ownQuota is nil.
func (r *round) addQuotaLocked(response *fedfencev1.RequestQuotaResponse, ownQuota *fedfencev1.SavedQuota) {
	limit, isFull := response.GetSelectedLimit(), response.GetCohortFull()
	if response.GetEpoch() >= r.quotaEpoch {
		r.quotaEpoch, r.confirmedLimit = response.GetEpoch(), response.GetConfirmedLimit()
	}
	if response.ReturnCount != nil && response.GetReturnCount() < r.returnCount {
		limit, isFull = r.confirmedLimit, false // The coordinator may have given the rest to another aggregator.
	}
	if limit > r.selectedLimit {
		r.selectedLimit = limit
		r.unmirroredQuota.Store(ownQuota)
	}
	r.cohortFull = r.cohortFull || isFull
}

// knownQuota is what ReturnQuota passes to a coordinator that takes over a study's round.
type knownQuota struct {
	round uint64
	// limits has the highest limit of each process, so that a successor rather overestimates what was granted.
	limits map[uint64]uint32
	// countedEpoch is the latest epoch whose coordinator has asked for the limits.
	countedEpoch uint64
}

// RecordQuota implements mirror.Share. It accepts epoch 0, which is that of a file or of a release without epochs in quota.
func (a *Aggregator) RecordQuota(quota *fedfencev1.SavedQuota) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.knownQuotas[quota.GetStudyId()]
	if quota.GetRound() < known.round || quota.GetEpoch() != 0 && quota.GetEpoch() < known.countedEpoch {
		return false
	}
	if quota.GetRound() > known.round || known.limits == nil {
		known.round, known.limits = quota.GetRound(), make(map[uint64]uint32)
	}
	for _, limit := range quota.GetLimits() {
		known.limits[limit.GetProcessId()] = max(known.limits[limit.GetProcessId()], limit.GetSelectedLimit())
	}
	a.knownQuotas[quota.GetStudyId()] = known
	return true
}

// GetGrantedQuota implements mirror.Share.
func (a *Aggregator) GetGrantedQuota(key mirror.RoundKey) *fedfencev1.SavedQuota {
	if a.config.GetGrantedQuota == nil {
		return nil
	}
	return a.config.GetGrantedQuota(key.StudyID, key.Number)
}

// ReturnQuota gives up the unused quota of a round, and reports the used quota and all known limits.
func (a *Aggregator) ReturnQuota(request *fedfencev1.ReturnQuotaRequest) *fedfencev1.ReturnQuotaResponse {
	usage := &fedfencev1.QuotaUsage{ProcessId: a.config.ProcessID}
	a.mu.Lock()
	known, startPosition := a.knownQuotas[request.GetStudyId()], a.startPosition
	known.countedEpoch = max(known.countedEpoch, request.GetEpoch())
	if a.knownQuotas[request.GetStudyId()] = known; known.round == request.GetRound() {
		for _, processID := range slices.Sorted(maps.Keys(known.limits)) {
			usage.KnownLimits = append(usage.KnownLimits, &fedfencev1.QuotaLimit{ProcessId: processID, SelectedLimit: known.limits[processID]})
		}
	}
	a.mu.Unlock()
	usage.KnownLimits = append(usage.KnownLimits, a.GetGrantedQuota(mirror.GetRoundKey(request)).GetLimits()...)
	round := a.config.View.GetStudy(request.GetStudyId()).GetLastRound()
	// startPosition is 0 until the first view is complete.
	mayPrecedeStart := startPosition == 0 || round.GetNumber() == request.GetRound() && round.GetOpenPosition() <= startPosition
	usage.HasLostState = !a.config.HasSavedState && mayPrecedeStart
	if r := a.getRound(request.GetStudyId()); r != nil && r.info.GetNumber() == request.GetRound() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.returnCount++; request.GetEpoch() != r.quotaEpoch {
			r.quotaEpoch, r.confirmedLimit = max(r.quotaEpoch, request.GetEpoch()), 0 // Another coordinator knows of no confirmation.
		}
		r.selectedLimit, usage.SelectedCount, usage.ReturnCount = max(r.selectedCount, r.confirmedLimit), r.selectedCount, r.returnCount
		usage.Selected = consent.MarshalBitmap(r.selected)
	}
	return &fedfencev1.ReturnQuotaResponse{Usage: usage}
}
