package schedule

import "math"

// A round's overbooking consists of standby devices, whose own turn is in a later round. One that is
// not needed therefore needs no new appointment, and can be declined without a TLS handshake.
const (
	// stormFraction of a round's patients may lose their coverage after the last booking.
	// That keeps a round within 1.25 cohorts, with what aggregators add by booking concurrently.
	stormFraction = 0.155
	// minSpareCount devices, or a second cohort if that is less, cover the variance of a small cohort's arrivals.
	minSpareCount = 90
	// absenceStandbyCount times the fraction of absent devices is added to that, for cohorts of a few devices.
	absenceStandbyCount = 16

	// Attendance is unknown before a study's first round, so it invites usualFirstFactor cohorts. It invites
	// enough for minFirstAttendance if all studies' connections then stay below idleLoad of assumedConnectionRate.
	usualFirstFactor, minFirstAttendance, idleLoad = 2.15, 0.1, 0.5
	// A round below shortRoundMs has no time to absorb a burst, so its idleLoad is proportionally lower.
	shortRoundMs = 5000

	// Standby appointments lie in this part of a window. In a small cohort, patients whose turn is not in
	// the next round come after distantStandbyStart, which keeps the order of the queue.
	firstStandbyStart, standbyStart, distantStandbyStart, standbyEnd = 0.1, 0.5, 0.75, 1.075
	// laterStandbyWeight discounts the standby devices that are still to come.
	laterStandbyWeight = 0.5
	leadUnitCount      = 1024
)

// getStandbyTime returns b.TimeMs if b has no standby appointment.
func (t Timing) getStandbyTime(b Booking) int64 {
	return b.TimeMs - int64(b.StandbyLead)*t.DurationMs/leadUnitCount
}

// setStandbyTime reports false if slot is too long before b.TimeMs.
func (p Plan) setStandbyTime(b *Booking, slot int, draw Draw) bool {
	start := standbyStart
	switch isSmallCohort := p.getTurnFraction() < 1; {
	case p.Round == 0 && slot == 1:
		start = firstStandbyStart
	case isSmallCohort && p.findSlot(b.TimeMs) > slot+1:
		start = distantStandbyStart
	}
	leadMs := b.TimeMs - p.getWindowTime(slot, start+draw.Time*(standbyEnd-start))
	lead := leadMs*leadUnitCount/p.DurationMs + 1
	if leadMs <= 0 || lead > math.MaxUint16 || leadMs > maxDelayMs {
		return false
	}
	b.StandbyLead = uint16(lead)
	return true
}

// getSpareCount returns the number of devices beyond the cohort that are expected to be online at their appointments.
func (p Plan) getSpareCount() float64 {
	cohortSize := float64(p.CohortSize)
	return max(cohortSize*stormFraction/(1-stormFraction), min(minSpareCount, cohortSize))
}

// getTurnFraction returns the part of a window that holds the turns. It is smaller in
// a small cohort, whose many standby devices would otherwise displace the last turns.
func (p Plan) getTurnFraction() float64 {
	return max(min(float64(p.CohortSize)*stormFraction/(1-stormFraction)/p.getSpareCount(), 1), standbyStart)
}

// getTurnTime returns the time at fraction of the turns of a positive slot.
func (p Plan) getTurnTime(slot int, fraction float64) int64 {
	return p.getWindowTime(slot, fraction*p.getTurnFraction())
}

func (p Plan) getStandbyLimit(slot int, attendance float64) int {
	cohortSize := float64(p.CohortSize)
	limit := (p.getSpareCount() + absenceStandbyCount*(1-attendance)) / attendance
	if p.Round == 0 && slot == 1 {
		// With half of the devices online, a small cohort needs two standard deviations more.
		usualFactor := max(usualFirstFactor, 2+4/math.Sqrt(cohortSize))
		// Standby devices get only the connections that the cohorts leave unused.
		usualFactor = min(usualFactor, 1/p.AssumedLoad)
		idleFactor := min((1+limit/cohortSize)/minFirstAttendance, idleLoad*min(float64(p.DurationMs)/shortRoundMs, 1)/p.AssumedLoad)
		limit = max(limit, (max(usualFactor, idleFactor)-1)*cohortSize)
	}
	return int(math.Round(limit))
}

func (s *Schedule) lacksStandby(slot int, attendance float64) bool {
	limit := s.plan.getStandbyLimit(slot, attendance)
	return s.plan.Capacity >= s.plan.CohortSize && s.counts.standby.getCount(slot) < limit
}

// addStandby puts a patient whose turn is in slot on standby, for the next round or for the one before that turn.
func (s *Schedule) addStandby(b *Booking, slot int, attendance float64, draw Draw) {
	for _, earlier := range [...]int{1, slot - 1} {
		if slot > 1 && s.lacksStandby(earlier, attendance) && s.plan.setStandbyTime(b, earlier, draw) {
			return
		}
	}
}

// addRecoveryStandby is addStandby during a shortage. Only a device that checks in can be invited
// earlier, so enough must come in each round to fill a cohort within recoveryRoundCount rounds.
func (s *Schedule) addRecoveryStandby(b *Booking, slot int, draw Draw) {
	const recoveryRoundCount = 3
	earlier := max(slot-recoveryRoundCount-1, 1)
	if slot > 1 && s.getTurnCount()+s.counts.missed+s.counts.standby.getCount(earlier) < s.plan.CohortSize/recoveryRoundCount {
		s.plan.setStandbyTime(b, earlier, draw)
	}
}

// NeedsStandby reports whether the check-in of a standby device is of use: the latest round
// would admit it, or the next round would invite it. isFull is set if the latest round selects no more.
func (s *Schedule) NeedsStandby(token Token, isFull bool, nowMs int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isEarly := nowMs >= s.counts.OpenMs+s.counts.scaleDuration(selectionEnd)
	return isEarly || !isFull && s.admitsStandby(nowMs) || token.HasDistantTurn && s.lacksStandby(1, s.forecastArrivals(nowMs).attendance)
}

// admitsStandby is true as late as is safe, so that a standby device rarely displaces one at its turn.
func (s *Schedule) admitsStandby(nowMs int64) bool {
	c, f := &s.counts, s.forecastArrivals(nowMs)
	standbyCount := float64(c.standby.getCount(0))
	// The appointments in a bin may all lie at its start.
	laterFraction := 1 - c.countDue(&c.standbyBins, nowMs+c.DurationMs/binCount)/max(standbyCount, 1)
	// The first round's further standby is not counted on: see FirstAppointments.AssumedLoad.
	laterCount := laterFraction * min(f.attendance*standbyCount, s.plan.getSpareCount())
	return float64(c.selected)+f.getLowerBound(f.remainingCount+laterStandbyWeight*laterCount) < float64(s.getTurnCount())
}
