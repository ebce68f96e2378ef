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
	// Shares has an element for each wake pattern, and a last one for the devices that are always awake.
	Shares []ClassShare
}

// Round is what the history shows about one round.
type Round struct {
	Open, Close history.Time
	// Published is the time of the publication, or 0 if there was none.
	Published history.Time
	// Readable is when a client first received the version and its manifest, or history.Never.
	Readable history.Time
	// WasReachable is set if devices checked in or there was no supply, and every check-in got a final answer.
	WasReachable bool
	// AttainableCount is the smaller of the cohort size and the supply, or 0 if the round has no minimum selection.
	AttainableCount float64
	// TimelySelectedCount is the part of SelectedCount that counts toward the minimum selection.
	SelectedCount, TimelySelectedCount int
	// ParameterCount is 0 unless the round was published.
	ParameterCount   int
	ContributorCount int
	// EligibleCount is the number of well-formed updates that were scheduled at
	// least the eligibility margin before Close, and whose mandate covered the round until it ended.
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
		Run: c.run, Rounds: make(map[uint32][]Round), Shares: make([]ClassShare, len(c.run.WakePatterns)+1),
	}
	for _, s := range studies {
		c.addFairShares(s, result.Shares)
		for _, r := range s.rounds {
			result.Rounds[s.id] = append(result.Rounds[s.id], c.summarizeRound(r))
		}
	}
	return result
}

func (c *checker) summarizeRound(r *round) Round {
	summary := Round{
		Open: c.boundTimeAt(r, 0).Start, Close: c.boundTimeAt(r, 1).End, Readable: history.Never,
		WasReachable:  (r.checkInCount > 0 || (r.isSupplyKnown && r.attainableCount == 0)) && r.unansweredCheckInCount == 0,
		EligibleCount: int(r.eligible.GetCardinality()), AttainableCount: r.attainableCount,
		SelectedCount: int(r.selected.GetCardinality()), TimelySelectedCount: int(c.countTimelySelections(r)),
	}
	if v := r.version; v != nil {
		summary.Published, summary.Readable = c.boundLedgerTime(r.endTimeMs).End, v.firstRead
		summary.ContributorCount = int(v.manifest.GetCardinality())
		summary.ParameterCount = r.study.parameterCount
		summary.IncludedEligibleCount = int(v.manifest.AndCardinality(&r.eligible))
		summary.ExcludedCount = int(roaring.AndNot(&r.acceptedUncovered, v.manifest).GetCardinality())
	}
	return summary
}
