package checker

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// Result is the verdict on a history.
type Result struct {
	ViolationCount int
	// Violations describes at most MaxViolationCount violations, ordered by invariant.
	Violations []Violation
	// UnfencedRevocationCount is the number of acknowledged revocations that
	// precede, in the ledger, a version that includes a mandate which they ended.
	UnfencedRevocationCount int
	Run                     *history.Run
	// Rounds holds the rounds of each declared study. Round n has index n-1.
	Rounds map[uint32][]Round
}

// Round is what the history shows about one round.
type Round struct {
	Open, Close history.Time
	// Published is the ledger time of the publication, or 0 if there was none.
	Published history.Time
	// Readable is when a client first received the version and its manifest, or history.Never.
	Readable history.Time
	// WasReachable is set if devices checked in or there was no supply, and every check-in got a final answer.
	WasReachable bool
	// AttainableCount is the smaller of the cohort size and the supply, or 0 if the round has no minimum selection.
	AttainableCount                       int
	SelectedCount, FirstHalfSelectedCount int
	// ParameterCount is 0 unless the round was published.
	ParameterCount   int
	ContributorCount int
	// EligibleCount is the number of well-formed updates that were scheduled at
	// least 100 ms before Close, and whose mandate covered the round until it ended.
	EligibleCount         int
	IncludedEligibleCount int
	// ExcludedCount is the number of accepted updates that the version omits
	// and whose mandate did not cover the round at the pinned position.
	ExcludedCount int
}

// CountPublishedVersions returns the number of versions of the declared studies, without initial models.
func (r *Result) CountPublishedVersions() int {
	return r.sumOverRounds(func(round Round) int {
		if round.Published == 0 {
			return 0
		}
		return 1
	})
}

// CountExcludedUpdates returns the number of updates that were accepted, then removed for consent.
func (r *Result) CountExcludedUpdates() int {
	return r.sumOverRounds(func(round Round) int { return round.ExcludedCount })
}

func (r *Result) sumOverRounds(getCount func(Round) int) int {
	total := 0
	for _, rounds := range r.Rounds {
		for _, round := range rounds {
			total += getCount(round)
		}
	}
	return total
}

func (c *checker) buildResult(studies []*study, unfencedCount int) *Result {
	result := &Result{
		ViolationCount: c.violationCount, Violations: c.listViolations(), UnfencedRevocationCount: unfencedCount,
		Run: c.run, Rounds: make(map[uint32][]Round),
	}
	for _, s := range studies {
		for _, r := range s.rounds {
			result.Rounds[s.id] = append(result.Rounds[s.id], summarizeRound(r))
		}
	}
	return result
}

func summarizeRound(r *round) Round {
	summary := Round{
		Open: history.ConvertLedgerTime(r.openTimeMs), Close: r.getCloseTime(), Readable: history.Never,
		WasReachable:  (r.checkInCount > 0 || (r.isSupplyKnown && r.attainableCount == 0)) && r.unansweredCheckInCount == 0,
		EligibleCount: int(r.eligible.GetCardinality()), AttainableCount: int(r.attainableCount),
		SelectedCount: int(r.selected.GetCardinality()), FirstHalfSelectedCount: int(r.selectedInFirstHalf.GetCardinality()),
	}
	if v := r.version; v != nil {
		summary.Published, summary.Readable = history.ConvertLedgerTime(r.endTimeMs), v.firstRead
		summary.ContributorCount = int(v.manifest.GetCardinality())
		summary.ParameterCount = r.study.parameterCount
		summary.IncludedEligibleCount = int(v.manifest.AndCardinality(&r.eligible))
		summary.ExcludedCount = int(roaring.AndNot(&r.acceptedUncovered, v.manifest).GetCardinality())
	}
	return summary
}
