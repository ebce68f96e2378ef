package schedule

import (
	"cmp"
	"math"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A device is rarely awake if its execution window has fewer than shortWindowRoundCount rounds.
	shortWindowRoundCount = 2
	// maxOverbooking times a cohort may be booked for patients who cannot wait longer.
	maxOverbooking = 1.25
	// Up to lowAttendance, the always-on devices may be too few to fill a round without the rarely awake ones.
	lowAttendance = 0.75
)

// Visit is the check-in of a device that a mandate names.
type Visit struct {
	Patient uint32
	// Round is the study's latest round at the start of the check-in. The Schedule may have a later one by its end.
	Round uint32
	Draw  Draw
	// StayMs is that of the protocol.SessionCheckIn.
	StayMs uint32
	// CoverageEndMs is the time at which the mandate stops covering rounds.
	CoverageEndMs int64
	// ContributionLimit is the number of contributions that the study's privacy budget allows, or 0 for any number.
	ContributionLimit int
}

// Verdict is the result of CheckVisit.
type Verdict int

const (
	// NotDue means that the latest round is for other patients.
	NotDue Verdict = iota
	// AlreadySelected means that the patient is in the latest round's cohort.
	AlreadySelected
	// Admit means that the patient may join the latest round.
	Admit
)

// CheckVisit judges a check-in. presented is the booking of the device's verified proof, or zero. It replaces an older entry.
func (s *Schedule) CheckVisit(visit Visit, presented Booking, nowMs int64) Verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mergeBooking(visit.Patient, presented, true)
	s.refreshStaleLevel(2)
	if e := &s.entries[visit.Patient]; e.isAssumed() && visit.StayMs != protocol.AlwaysOn {
		s.replaceBooking(e, Booking{TurnCount: e.TurnCount}) // Only always-on devices have FirstAppointments.
	}
	b, c := s.entries[visit.Patient].Booking, &s.counts
	isDue := b.TimeMs <= nowMs || c.findSlot(b.TimeMs) == 0
	if b.TimeMs == 0 {
		isDue = s.isRarelyAwake(visit, b, nowMs) || s.getLevel().getLead(b.TurnCount) < -1
	}
	switch {
	case visit.Round != c.Round:
		return NotDue
	case b.isSelectedIn(c.Round):
		return AlreadySelected
	case s.counts.covered <= s.plan.getTurnCount() || s.admitsDevice(visit, b, isDue, nowMs):
		return Admit
	}
	return NotDue
}

// admitsDevice refuses a patient beyond maxLead, unless those who are behind had their chance and cannot fill the round.
// During an outage they had none, and afterwards they need a round to return.
func (s *Schedule) admitsDevice(visit Visit, b Booking, isDue bool, nowMs int64) bool {
	l, f := s.getLevel(), s.forecastArrivals(nowMs)
	// Where most devices are always on, a claim of short windows may be false, and must not harm them.
	isMostlyWindowed := s.counts.isMostlyWindowed()
	switch lead := l.getLead(b.TurnCount); {
	case lead > maxLead && b.Flags&flagRarelyAwake != 0 && !isMostlyWindowed && s.history.attendance > lowAttendance:
		return false
	case lead > 1 && b.TurnCount > s.census.sufficientTurnCount:
		return false // Late or absent devices make a round seem short, but the patients with fewer turns suffice.
	case s.fitsAllPatients():
		return true
	case float64(b.TurnCount+1) > l.turnCount+maxLead+maxLag && s.history.attendance > highAttendance && s.awaitsReturns(lead):
		return false // The patients who are behind are about to return.
	case lead > maxLead && !isDue && f.attendance > fullAttendance && s.fillsWithoutLead(lead):
		return false // A polling device is the first to see each vacancy, which standby can fill.
	case lead > maxLead && s.needsLead(lead):
		return isDue || f.isShort()
	case lead > maxLead:
		return isDue && f.isShort() && s.plan.OutageEndMs <= s.counts.OpenMs-s.counts.PeriodMs
	case (!isDue || b.Flags&flagRarelyAwake != 0) && !isMostlyWindowed && s.awaitsDisplacedDevice(b, l, nowMs):
		return false
	case !isDue:
		// The device is new, on standby, connected for another study, or polling.
		return f.isShort()
	case lead+l.rate < maxLead-1:
		return true
	case s.isRarelyAwake(visit, b, nowMs):
		// A turn in advance displaces no punctual device.
		return lead < maxLead-1 || isMostlyWindowed || f.vacantCount > f.punctualCount
	default:
		return f.vacantCount > f.unscheduledCount-deviationCount*math.Sqrt(f.unscheduledCount)
	}
}

// fillsWithoutLead reports whether the always-on devices with a lower lead suffice for the latest round. lead must exceed maxLead.
// A refused standby device does not return in that round, so this requires fullAttendance and a spare device for the first absence.
func (s *Schedule) fillsWithoutLead(lead float64) bool {
	c, aheadCount := &s.counts, s.census.aheadCount
	if lead > 1 {
		aheadCount = s.census.farAheadCount
	}
	return s.history.attendance > fullAttendance && c.covered-c.newMandateCount-max(c.overdue[0], c.windowed)-aheadCount > s.plan.CohortSize
}

// awaitsReturns reports whether a patient with lead must wait for the devices that an outage has kept away.
// It is false if the latest round can be full only with that patient.
func (s *Schedule) awaitsReturns(lead float64) bool {
	c := &s.counts
	isShortWithoutThem := c.covered-c.overdue[0] < s.plan.CohortSize || s.plan.OutageEndMs > c.OpenMs
	return s.isOutageRecent() && (isShortWithoutThem || !s.needsLead(lead))
}

// awaitsDisplacedDevice reports whether an optional turn must wait for a punctual device that is about to fall two turns behind.
func (s *Schedule) awaitsDisplacedDevice(b Booking, l level, nowMs int64) bool {
	elapsedFraction := float64(nowMs-s.counts.OpenMs) / float64(s.plan.getLastArrivalMs())
	// Polling devices at several aggregators can fill a small cohort at once.
	isAtRisk := s.plan.CohortSize <= minSpareCount && l.getLead(s.census.turnLimit) <= maxLead+l.rate
	return isAtRisk && elapsedFraction < 0.6 || b.TurnCount >= s.census.turnLimit && elapsedFraction < turnFraction
}

// isRarelyAwake reads the length of the window from a late check-in, which is at the window's start.
func (s *Schedule) isRarelyAwake(visit Visit, b Booking, nowMs int64) bool {
	isShort := visit.StayMs != protocol.AlwaysOn && int64(visit.StayMs) < shortWindowRoundCount*s.plan.DurationMs
	return isShort && (b.Flags&flagRarelyAwake != 0 || nowMs > b.TimeMs+s.plan.getAppointmentWindowMs())
}

// BookNext records the result of a check-in, and returns the patient's next appointment.
func (s *Schedule) BookNext(visit Visit, isSelected bool, nowMs int64) Booking {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, c := s.getEntry(visit.Patient), &s.counts
	previous := e.Booking
	isNewSelection := isSelected && visit.Round == c.Round && !previous.isSelectedIn(c.Round)
	if previous.TimeMs > nowMs && !isNewSelection && c.findSlot(previous.TimeMs) > 0 {
		// A polling device sees every vacancy, so an early check-in advances an appointment only within maxLead.
		l := s.getLevel()
		if lead := l.getLead(previous.TurnCount); c.findSlot(previous.TimeMs) == 1 || lead-l.rate > maxLead || !s.needsTopUp(s.forecastArrivals(nowMs), lead) {
			return previous
		}
	}
	next := s.recordVisit(visit, *e, isNewSelection, nowMs)
	// The forecast must see this check-in, and not the appointment that it ends.
	s.replaceBooking(e, next)
	if next.TimeMs = s.chooseTime(next, previous, isNewSelection, visit.Draw, nowMs); visit.CoverageEndMs <= next.TimeMs {
		next.Flags |= flagExpiresFirst
	}
	s.mergeBooking(visit.Patient, next, true)
	return next
}

// recordVisit returns the booking that replaces that of e, without its time.
func (s *Schedule) recordVisit(visit Visit, e entry, isNewSelection bool, nowMs int64) Booking {
	next := Booking{Round: s.counts.Round, TurnCount: s.getLevel().limitDebt(e.TurnCount), SelectionCount: e.SelectionCount}
	next.AbsencePercent = uint8(math.Round(100 * (1 - s.history.attendance)))
	if e.Round == next.Round {
		next.Revision, next.Flags = e.Revision+1, e.Flags&^(flagExpiresFirst|flagRarelyAwake|flagHasWindows)
	}
	if visit.StayMs != protocol.AlwaysOn {
		next.Flags |= flagHasWindows
	}
	if s.isRarelyAwake(visit, e.Booking, nowMs) {
		next.Flags |= flagRarelyAwake
	}
	switch slot := s.counts.findSlot(e.TimeMs); {
	case slot > 0 || e.hasNewMandate || nowMs > s.counts.GetSelectionEndMs(0, false):
	case slot == 0 && e.Flags&flagRarelyAwake == 0:
		next.Flags |= flagAttended
	case e.TimeMs == 0 && next.Flags&flagRarelyAwake == 0:
	case visit.StayMs != protocol.AlwaysOn:
		if isNewSelection || s.countsRefusalAsSupply(e.TurnCount) {
			next.Flags |= flagUnscheduled
		}
	case nowMs < s.counts.OpenMs+s.counts.DurationMs/2:
		next.Flags |= flagLate
	}
	if isNewSelection {
		next.Flags |= flagSelected
		next.TurnCount++
		next.SelectionCount = min(next.SelectionCount, math.MaxUint16-1) + 1
		if visit.ContributionLimit > 0 && int(next.SelectionCount) >= visit.ContributionLimit {
			next.Flags |= flagMayExhaustBudget
		}
	}
	return next
}

// countsRefusalAsSupply reports whether the next round reserves a vacancy for a refused device with execution windows and turnCount turns.
// Unless the round is full, refusals reserve at most half of a cohort, because the reservation itself causes refusals.
func (s *Schedule) countsRefusalAsSupply(turnCount uint32) bool {
	c, selectionLimit := &s.counts, s.plan.getTurnCount()
	return c.selected >= selectionLimit || s.getLevel().getLead(turnCount) <= maxLead && 2*c.returned[1] < selectionLimit
}

// chooseTime returns the time of the booking b, which replaces previous.
func (s *Schedule) chooseTime(b, previous Booking, isSelected bool, draw Draw, nowMs int64) int64 {
	if s.fitsAllPatients() && b.Flags&flagRarelyAwake == 0 {
		return s.plan.getUncontendedTime(cmp.Or(s.plan.PublicCount, s.counts.covered), draw.Time)
	}
	l, f := s.getLevel(), s.forecastArrivals(nowMs)
	earliest, latest := l.getSlotRange(b.TurnCount)
	// A device that came just before its round opened keeps that round.
	isNeeded := s.needsTopUp(f, l.getLead(b.TurnCount)) || !isSelected && s.counts.findSlot(previous.TimeMs) > 0
	isNeeded = isNeeded || !isSelected && latest == 1 && s.isPunctual(b, l)
	if isNeeded && earliest > 1 {
		s.shortageRound = s.counts.Round
	}
	if isNeeded || s.fitsAllPatients() {
		earliest = 1
	}
	if b.Flags&flagRarelyAwake != 0 {
		// The device may be awake only as the round opens.
		return s.plan.getTurnTime(earliest, (1-turnFraction)*draw.Time)
	}
	slot, fraction := earliest, draw.Time
	if !isNeeded {
		if isSelected || previous.TimeMs == 0 || earliest > 1 {
			slot, fraction = l.findPreferredTurn(s.plan.Timing, b.TurnCount, previous.TimeMs, draw)
		}
		slot = s.findVacancy(slot, earliest, latest)
	}
	// A full round displaces its last turns, so those who can wait least come first.
	if l.getLead(b.TurnCount)-float64(slot)*l.rate <= -maxLag {
		fraction /= 4
	} else if slot >= latest {
		fraction /= 2
	}
	return s.plan.getTurnTime(slot, fraction)
}

// findVacancy returns a slot from earliest to latest with less than a cohort, or else one that can be overbooked.
// It tries those before preferred first, because no other patient will prefer them.
func (s *Schedule) findVacancy(preferred, earliest, latest int) int {
	for i := range latest - earliest + 1 {
		slot := preferred - i
		if slot < earliest {
			slot = earliest + i
		}
		if s.counts.countBooked(slot) < s.plan.getTurnCount() {
			return slot
		}
	}
	for float64(s.counts.countBooked(preferred)) >= maxOverbooking*float64(s.plan.getTurnCount()) {
		preferred++
	}
	return preferred
}

// GetUnbookedTime returns when a device without coverage should return: no more often than
// others, so that a storm of revocations adds no load, and together with its other studies.
func (s *Schedule) GetUnbookedTime(draw Draw, nowMs int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	patientCount, fitsAll, rate := s.counts.covered, s.fitsAllPatients(), s.getLevel().rate
	if count := s.plan.PublicCount; count > 0 {
		patientCount, fitsAll, rate = count, count <= s.plan.CohortSize, float64(s.plan.CohortSize)/float64(count)
	}
	if fitsAll {
		return s.plan.getUncontendedTime(patientCount, draw.Time)
	}
	return s.plan.getTurnTime(level{rate: rate}.findPreferredTurn(s.plan.Timing, 0, nowMs, draw))
}
