// Package schedule decides when and where each device checks in.
//
// A study's Schedule is a queue of patients, stored as one appointment each. A
// selected patient goes to the end of the queue, and one who came but was not
// selected to its head. A patient has one entry, whatever the number of devices,
// check-ins and regrants, so none of these raises the patient's share.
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
}

// Unlimited is the capacity of aggregators that have not been saturated.
const Unlimited = math.MaxInt32

// Coverage yields the index of each patient whose mandate covers the study's
// next round, and the ledger time at which the mandate stops covering rounds.
type Coverage = iter.Seq2[uint32, int64]

// entry is a booking with what this aggregator's view says of its mandate.
type entry struct {
	Booking
	isCovered, expiresFirst bool
	// hasNewMandate is set if the grant followed the latest round's open, so that it covers only later rounds.
	hasNewMandate bool
}

func (e *entry) replaceBooking(b Booking) entry {
	return entry{Booking: b, isCovered: e.isCovered, hasNewMandate: e.hasNewMandate}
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
	// fullThroughSlot caches that the slots from 2 to it have no vacancy.
	fullThroughSlot int
	changes         changeLog
	changeCount     uint64
}

// New returns an empty schedule. It iterates over coverage about once per round, with its lock held.
func New(coverage Coverage) *Schedule {
	return &Schedule{coverage: coverage, history: history{attendance: initialAttendance, weight: initialWeight}, changes: changeLog{start: 1}}
}

// SetPlan must be called before the first check-in, and after each change of the plan.
func (s *Schedule) SetPlan(plan Plan, nowMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if plan.Round < s.plan.Round {
		return // A concurrent caller has read a newer view.
	}
	if plan.CohortSize != s.plan.CohortSize || plan.Capacity != s.plan.Capacity {
		s.fullThroughSlot = 0
	}
	s.plan = plan
	// A recount reads every entry, so it ignores a round that opens slightly late.
	const maxShift = 0.08
	shiftMs := plan.NextOpenMs - s.counts.NextOpenMs
	if !s.isCounted || plan.Round != s.counts.Round || plan.DurationMs != s.counts.DurationMs || max(shiftMs, -shiftMs) > plan.scaleDuration(maxShift) {
		s.recountEntries(nowMs)
	}
}

func (s *Schedule) recountEntries(nowMs int64) {
	previous := s.counts
	s.counts, s.isCounted, s.fullThroughSlot = counts{Timing: s.plan.Timing}, true, 0
	for i := range s.entries {
		e := &s.entries[i]
		e.isCovered, e.hasNewMandate = false, e.hasNewMandate && previous.Round == s.counts.Round
	}
	for patient, endMs := range s.coverage {
		s.getEntry(patient).setCoverage(endMs, nowMs)
	}
	for _, e := range s.entries {
		s.counts.addEntry(e, 1)
	}
	if previous.Round != s.counts.Round {
		s.history.recordRound(&previous, s.counts.missed)
	}
}

func (e *entry) setCoverage(endMs, nowMs int64) {
	e.isCovered, e.expiresFirst = endMs > nowMs, endMs <= e.TimeMs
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
		if slot := s.counts.findSlot(e.TimeMs); slot > 1 {
			s.fullThroughSlot = min(s.fullThroughSlot, slot-1)
		}
	}
	*e = next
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
	s.isClosed, s.entries, s.changes = true, nil, changeLog{start: s.changes.getEnd()}
}

// Status describes a Schedule.
type Status struct {
	// CoveredCount is the number of patients who could be selected.
	CoveredCount int
	// ChangeCount is the number of bookings that were made or merged.
	ChangeCount uint64
}

// GetStatus returns the current status.
func (s *Schedule) GetStatus() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Status{s.counts.covered, s.changeCount}
}

// Verdict is the result of CheckAppointment.
type Verdict int

const (
	// NotDue means that the patient's appointment is later, and stands.
	NotDue Verdict = iota
	// AlreadySelected means that the patient is in the latest round's cohort, and has the next appointment.
	AlreadySelected
	// Admit means that the patient may join the open round. The caller then calls BookNext.
	Admit
	// Rebook means that the caller calls BookNext without a selection.
	Rebook
)

// CheckAppointment judges a check-in, and returns the patient's booking. presented is
// the booking of the device's verified proof, or zero. It replaces an older entry.
func (s *Schedule) CheckAppointment(patient uint32, presented Booking, draw Draw, nowMs int64) (Verdict, Booking) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mergeBooking(patient, presented) {
		s.changes.addPatient(patient)
	}
	b, c := s.entries[patient].Booking, &s.counts
	switch {
	case b.Round == c.Round && b.Flags&flagSelected != 0:
		return AlreadySelected, b
	case s.fitsAllPatients():
		// Nobody competes, so an early device takes nothing from another.
		return Admit, b
	case c.getStandbyTime(b) > nowMs:
		return NotDue, b
	case nowMs < c.OpenMs+c.scaleDuration(selectionEnd) && s.admitsDevice(b, draw, nowMs):
		return Admit, b
	default:
		return Rebook, b
	}
}

// admitsDevice judges a device whose turn or standby appointment is due.
func (s *Schedule) admitsDevice(b Booking, draw Draw, nowMs int64) bool {
	if b.TimeMs > nowMs {
		return s.admitsStandby(nowMs)
	}
	return s.counts.findSlot(b.TimeMs) == 0 || draw.Admission < s.getLateAdmissionFraction(nowMs)
}

// Visit is a check-in that needs a new appointment.
type Visit struct {
	Patient    uint32
	IsSelected bool
	// CoverageEndMs is the time at which the mandate stops covering rounds.
	CoverageEndMs int64
	// ContributionLimit is the number of contributions that the study's privacy budget allows, or 0 for any number.
	ContributionLimit int
	Draw              Draw
}

// BookNext returns the patient's next appointment.
func (s *Schedule) BookNext(visit Visit, nowMs int64) Booking {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, c := s.getEntry(visit.Patient), &s.counts
	previous := e.Booking
	next := Booking{Round: c.Round, SelectionCount: previous.SelectionCount}
	if previous.Round == c.Round {
		next.Revision, next.Flags = previous.Revision+1, previous.Flags&^flagExpiresFirst
	}
	isNewSelection := visit.IsSelected && next.Flags&flagSelected == 0
	if c.getStandbyTime(previous) > nowMs && !isNewSelection {
		return previous
	}
	if !e.hasNewMandate {
		next.Flags |= s.recordArrival(previous, nowMs)
	}
	if isNewSelection {
		next.Flags |= flagSelected
		next.SelectionCount = min(next.SelectionCount, math.MaxUint16-1) + 1
		if visit.ContributionLimit > 0 && int(next.SelectionCount) >= visit.ContributionLimit {
			next.Flags |= flagMayExhaustBudget
		}
	}
	// The forecast must see this check-in, and not the appointment that it ends.
	s.replaceEntry(e, e.replaceBooking(next))
	if previous.TimeMs <= nowMs || isNewSelection || s.fitsAllPatients() {
		s.chooseTime(&next, previous, visit, nowMs)
	} else if next.TimeMs = previous.TimeMs; c.findSlot(next.TimeMs) > 1 && s.lacksStandby(1, s.forecastArrivals(nowMs).attendance) {
		// A standby device that was not selected keeps its turn.
		s.plan.setStandbyTime(&next, 1, visit.Draw)
	}
	if visit.CoverageEndMs <= next.TimeMs {
		next.Flags |= flagExpiresFirst
	}
	s.replaceEntry(e, e.replaceBooking(next))
	s.changes.addPatient(visit.Patient)
	s.changeCount++
	return next
}

// recordArrival returns the flag that tells whether a check-in at nowMs kept the turn of b.
func (s *Schedule) recordArrival(b Booking, nowMs int64) Flags {
	c := &s.counts
	switch slot := c.findSlot(b.TimeMs); {
	case slot > 0 || b.TimeMs == 0:
		return 0
	case nowMs > c.OpenMs+c.scaleDuration(attendanceEnd):
		return flagLateInSecondHalf
	case slot == missedSlot:
		return flagLateInFirstHalf
	}
	s.history.recordLatency(max(nowMs-b.TimeMs, 0))
	return flagAttended
}
