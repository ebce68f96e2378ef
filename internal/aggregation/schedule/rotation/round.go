package rotation

// Round is a study's open round, or the prediction of its next one. Times are ledger times.
type Round struct {
	Plan
	// The round opens at OpenMs, which is not before DueMs, and closes DurationMs later. DurationMs is positive.
	DueMs, OpenMs, DurationMs int64
	// IsOverdue is set in the prediction of a round that should have opened.
	IsOverdue bool
}

// GetPeriodMs returns the interval between the rounds' due times. It includes an allowance for publication,
// so that appointments stay accurate for many rounds, and later rounds make up for a late one.
func (r Round) GetPeriodMs() int64 {
	return r.DurationMs + min(r.DurationMs/allowanceDivisor, r.getAllowanceMs())
}

// GetWindowMs returns the time from OpenMs to the round's last appointment. It is positive.
func (r Round) GetWindowMs() int64 {
	const longWindowPercent, busyDelayMs, slowLinkDelayMs = 85, 500, 2000
	if r.HasLongWindow {
		return max(r.DurationMs*longWindowPercent/100, 1)
	}
	// The margin lets a delayed device arrive in the round's first half.
	marginMs := max(min(r.DurationMs/4, busyDelayMs), min(r.DurationMs/20, slowLinkDelayMs), r.DurationMs/100)
	// Only a large cohort needs more than a quarter of the round to spread its load.
	return max(min(r.DurationMs/2-marginMs, selectionIntervalMs*int64(r.CohortSize)), r.DurationMs/4, 1)
}

// selectionIntervalMs between two appointments causes no burst.
const selectionIntervalMs = 5

// GetEndMs returns the time from which a device comes for the next round. After a late opening, that is before the close.
func (r Round) GetEndMs() int64 { return min(r.OpenMs+r.DurationMs, r.DueMs+r.GetPeriodMs()) }

// GetNextDueMs returns the due time of the round after r, which lasts for durationMs and cannot open before earliestMs.
// The due times start anew after a change of the duration, a pause or an outage. The zero Round precedes a study's first.
func (r Round) GetNextDueMs(earliestMs, durationMs int64) int64 {
	const maxDelayDivisor = 3
	if dueMs := r.DueMs + r.GetPeriodMs(); durationMs == r.DurationMs && earliestMs <= dueMs+r.GetPeriodMs()/maxDelayDivisor {
		return dueMs
	}
	return earliestMs
}

// PredictNextRound returns the round after r as of nowMs, with the parameters of GetNextDueMs.
func (r Round) PredictNextRound(earliestMs, durationMs, nowMs int64) Round {
	const retryDivisor, maxRetryDelayMs = 20, 250
	next := Round{Plan: r.Plan, DurationMs: durationMs, OpenMs: earliestMs, IsOverdue: nowMs >= r.GetNextDueMs(earliestMs, durationMs)}
	if next.IsOverdue {
		next.OpenMs = max(earliestMs, nowMs+min(durationMs/retryDivisor+1, maxRetryDelayMs))
	}
	next.DueMs = r.GetNextDueMs(next.OpenMs, durationMs)
	if next.OpenMs = max(next.OpenMs, next.DueMs); r.DurationMs > 0 {
		if next.Level += r.Rate; r.IsFirst {
			next.InvitationRate /= 2
		}
	}
	return next
}
