// Package schedule decides when and where each device checks in.
//
// A study's Schedule holds one Booking per patient: a count of turns and the next
// appointment. The count bounds the rounds in which that appointment may be (level.go).
// Among them, all of a device's studies prefer the same times (alignment.go). Forecasts
// top up the next round (forecast.go), and standby fills the open one (standby.go).
// More devices, check-ins or regrants do not give a patient a second Booking.
//
// A Meter measures one aggregator's capacity, and AllocateCapacity divides the
// capacity of all aggregators among studies.
//
// Schedules are accounting, not safety: a lost or stale one costs connections.
// The package starts no goroutines, performs no I/O and reads no clock.
package schedule

import (
	"iter"
	"math"
	"sync"
)

// Plan holds what a Schedule needs to know of its study.
type Plan struct {
	Timing
	CohortSize int
	// Capacity is the number of devices per round that the aggregators can serve, or Unlimited.
	Capacity int
	// AssumedLoad is that of the Allocation.
	AssumedLoad float64
	// OutageEndMs is the time since which this aggregator has been able to select without interruption.
	OutageEndMs int64
	// PublicCount is 0 unless the number of covered patients is secret, because it shows how many have spent their
	// budgets. It is then an upper bound, which replaces that number wherever an appointment would reveal it.
	PublicCount int
	// HasUncountedTurns is set while an aggregator of an earlier release selects devices, because it shares no bookings.
	HasUncountedTurns bool
}

// getTurnCount returns the number of patients that a round can select.
func (p Plan) getTurnCount() int { return max(min(p.CohortSize, p.Capacity), 1) }

// Unlimited is the capacity of aggregators that have not been saturated.
const Unlimited = math.MaxInt32

// Coverage yields the index of each patient whose mandate covers the study's
// next round, and the ledger time at which the mandate stops covering rounds.
type Coverage = iter.Seq2[uint32, int64]

// entry is a booking with what this aggregator's view says of its mandate.
type entry struct {
	Booking
	isCovered bool
	// hasNewMandate is set if the grant followed the latest round's open, so that it covers only later rounds.
	hasNewMandate bool
}

// Schedule holds the appointments of one study. A patient's index is that of
// the patient's first mandate in the study. It is safe for concurrent use.
type Schedule struct {
	coverage Coverage

	mu      sync.Mutex
	plan    Plan
	entries []entry
	counts  counts
	// isCounted is false until SetPlan has read the coverage.
	isCounted bool
	// isClosed is set once the study selects no more.
	isClosed bool
	history  history
	// ignoresOutages is set once other devices have come for so long that outages do not explain the absent ones, until the outages end.
	ignoresOutages bool
	// shortageRound is the latest round during which standby could not have filled the next one.
	shortageRound uint32
	census        census
	changes       []uint32
	changeCount   uint64
}

// New returns an empty schedule. It iterates over coverage about once per round, with its lock held.
func New(coverage Coverage) *Schedule {
	return &Schedule{coverage: coverage, history: history{attendance: 1, weight: priorCount}}
}

// SetPlan must be called before the first check-in, and after each change of the plan.
func (s *Schedule) SetPlan(plan Plan, nowMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if plan.Round < s.plan.Round {
		return // A concurrent caller has read a newer view.
	}
	s.ignoresOutages = s.history.refusingRoundCount >= maxReturnRoundCount || s.ignoresOutages && plan.OutageEndMs > plan.OpenMs-2*plan.PeriodMs
	if s.plan = plan; s.ignoresOutages {
		s.plan.OutageEndMs = 0
	}
	if plan.Round > 1 && (s.history.attendance > highAttendance || s.counts.isMostlyWindowed()) {
		s.plan.DriftMs = 0 // Only always-on devices that are offline need the margin.
	}
	// A recount reads every entry, so it ignores a round that opens slightly late.
	const maxShift = 0.08
	shiftMs := plan.NextOpenMs - s.counts.NextOpenMs
	isNewRound := plan.Round != s.counts.Round
	if !s.isCounted || isNewRound || plan.DurationMs != s.counts.DurationMs || max(shiftMs, -shiftMs) > plan.scaleDuration(maxShift) {
		s.recountEntries(nowMs)
	}
	s.updateLevel(isNewRound)
}

func (s *Schedule) recountEntries(nowMs int64) {
	previous := s.counts
	s.counts, s.isCounted = counts{Timing: s.plan.Timing}, true
	for i := range s.entries {
		e := &s.entries[i]
		e.isCovered, e.hasNewMandate = false, e.hasNewMandate && previous.Round == s.counts.Round
		if e.isAssumed() && previous.windowed > previous.attended {
			e.TimeMs = 0 // Most devices did not get their FirstAppointments.
		}
	}
	for patient, endMs := range s.coverage {
		s.getEntry(patient).setCoverage(endMs, nowMs)
	}
	for _, e := range s.entries {
		s.counts.addEntry(e, 1)
	}
	if previous.Round != s.counts.Round {
		s.history.recordRound(&previous, s.plan.getTurnCount(), s.counts.overdue[0], s.plan.OutageEndMs > previous.OpenMs)
	}
}

func (e *entry) setCoverage(endMs, nowMs int64) {
	if e.isCovered, e.Flags = endMs > nowMs, e.Flags&^flagExpiresFirst; endMs <= e.TimeMs {
		e.Flags |= flagExpiresFirst
	}
}

func (s *Schedule) getEntry(patient uint32) *entry {
	if missing := int(patient) + 1 - len(s.entries); missing > 0 {
		s.entries = append(s.entries, make([]entry, missing)...)
	}
	return &s.entries[patient]
}

// replaceEntry keeps the counts equal to the sum over the entries.
func (s *Schedule) replaceEntry(e *entry, next entry) {
	if s.isCounted {
		s.counts.addEntry(*e, -1)
		s.counts.addEntry(next, 1)
	}
	*e = next
}

func (s *Schedule) replaceBooking(e *entry, b Booking) {
	s.replaceEntry(e, entry{b, e.isCovered, e.hasNewMandate})
}

// fitsAllPatients reports whether a round may need every patient who is online.
func (s *Schedule) fitsAllPatients() bool {
	onlineCount := s.history.attendance * float64(s.counts.covered)
	// The attendance is itself a sample of one round, and a patient who is booked for a later round cannot be recalled.
	onlineCount -= 2 * deviationCount * math.Sqrt((1-s.history.attendance)*onlineCount)
	return s.counts.covered <= s.plan.getTurnCount() || s.plan.Capacity == Unlimited && onlineCount <= float64(s.plan.CohortSize)
}

// SetCoverage records a grant that covers rounds until endMs. With endMs 0 it records the end of a mandate,
// which vacates the patient's appointment. The appointment applies again after a regrant.
func (s *Schedule) SetCoverage(patient uint32, endMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return
	}
	e := s.getEntry(patient)
	next := *e
	next.setCoverage(endMs, 0)
	next.hasNewMandate = next.isCovered
	s.startAtLevel(&next)
	s.replaceEntry(e, next)
}

// ReloadCoverage reads the coverage again, after changes that SetCoverage did not report.
func (s *Schedule) ReloadCoverage(nowMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isCounted && !s.isClosed {
		s.recountEntries(nowMs)
	}
}

// Close frees the bookings of a study that has ended for good. Its Status keeps the last CoveredCount.
func (s *Schedule) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isClosed, s.entries, s.changes = true, nil, nil
}

// Status describes a Schedule.
type Status struct {
	// CoveredCount is the number of patients who could be selected, and SelectedCount that in the latest round.
	CoveredCount, SelectedCount int
	// ChangeCount is the number of bookings that were made or merged.
	ChangeCount uint64
}

// GetStatus returns the current status.
func (s *Schedule) GetStatus() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Status{s.counts.covered, s.counts.selected, s.changeCount}
}
