package schedule

import "math"

const (
	// overbookingFactor times the cohort size is the expected number of devices that come, those on standby
	// included. The excess covers chance, and revocations that begin after the last booking.
	overbookingFactor = 1.18
	// rebookingFactor times the cohort size may have their turn in the next round if the excess has waited.
	// An error in the forecast of such devices then delays none of them.
	rebookingFactor = 1.05
	// lateTopUpFraction of the devices that a round will still select are counted on to top up the next.
	// Top-ups then happen late in the window, when the forecast is most accurate.
	lateTopUpFraction = 0.3
	// shortRoundFactor times the cohort size is the forecast below which a round admits late and new devices.
	shortRoundFactor = 1.02
	// headFraction is the part of a window for devices that waited. A cohort fills after it.
	headFraction = 0.7

	// initialAttendance is assumed before a study's first round.
	initialAttendance = 1
	// initialWeight is the number of appointments as which initialAttendance counts.
	initialWeight = 10
	minAttendance = 0.05
	// replicationDelayMs is the mean age of an aggregator's knowledge of all check-ins.
	replicationDelayMs = 100
	// lateForecastFraction discounts the forecast of late devices, because too high a forecast leaves a round short.
	lateForecastFraction = 0.8
)

// history is what a Schedule has measured in earlier rounds.
type history struct {
	// attendance counts as weight appointments in the estimate for the latest round.
	attendance, weight float64
	// latencyMs is the smoothed time from an appointment to its check-in at this aggregator.
	latencyMs float64
	// missedCount is the number of missed appointments when the latest round opened.
	missedCount int
	// lateForecasts has the number of late devices expected in each half of the latest round.
	lateForecasts [2]float64
}

func (h *history) recordLatency(latencyMs int64) {
	const gain = 1.0 / 64
	h.latencyMs += gain * (float64(latencyMs) - h.latencyMs)
}

// recordRound takes the counts of a round that has ended, and the number of missed appointments after it.
func (h *history) recordRound(ended *counts, missedCount int) {
	if sampleCount := ended.attended + ended.booked.getCount(0); sampleCount > 0 {
		h.attendance = h.estimateAttendance(float64(ended.attended), float64(ended.booked.getCount(0)))
		h.weight = max(float64(ended.attended)/2, initialWeight)
	}
	for half, lateCount := range ended.late {
		h.lateForecasts[half] = lateForecastFraction * float64(lateCount) * min(float64(missedCount)/float64(max(h.missedCount, 1)), 1)
	}
	h.missedCount = missedCount
}

func (h *history) estimateAttendance(attendedCount, absentCount float64) float64 {
	return max((attendedCount+h.attendance*h.weight)/(attendedCount+absentCount+h.weight), minAttendance)
}

// forecastArrivals returns the attendance, and the number of devices that will still keep an appointment in the latest round.
func (s *Schedule) forecastArrivals(nowMs int64) (attendance, remainingCount float64) {
	absentCount := s.counts.countAbsent(nowMs)
	// By Little's law, this many of the devices that seem absent are still connecting, or have checked in at another aggregator.
	connectingCount := 0.0
	if elapsedMs := nowMs - s.counts.OpenMs - s.counts.scaleDuration(windowStart); elapsedMs > 0 && elapsedMs < s.counts.scaleDuration(s.counts.getWindowLength()) {
		connectingCount = min((s.history.latencyMs+replicationDelayMs)*float64(s.counts.attended)/float64(elapsedMs), absentCount)
	}
	attendance = s.history.estimateAttendance(float64(s.counts.attended)+connectingCount, absentCount-connectingCount)
	return attendance, connectingCount + attendance*(float64(s.counts.booked.getCount(0))-absentCount)
}

func (s *Schedule) forecastRemaining(nowMs int64) float64 {
	_, remainingCount := s.forecastArrivals(nowMs)
	return remainingCount
}

// getTurnCount returns the number of patients that a round can select.
func (s *Schedule) getTurnCount() int { return max(min(s.plan.CohortSize, s.plan.Capacity), 1) }

func (s *Schedule) fitsAllPatients() bool { return s.counts.covered <= s.getTurnCount() }

// getLateAdmissionFraction returns the part of late and new devices that the latest round needs.
// Admitting the first to come instead would favor those that poll.
func (s *Schedule) getLateAdmissionFraction(nowMs int64) float64 {
	c := &s.counts
	shortage := shortRoundFactor*float64(s.plan.CohortSize) - float64(c.selected) - s.forecastRemaining(nowMs)
	return shortage / max(s.forecastLate(0, c.OpenMs, c.OpenMs+c.scaleDuration(windowStart+c.getWindowLength()), nowMs), 1)
}

// forecastLate returns the number of late devices still to come in one half of the latest round, between startMs and endMs.
func (s *Schedule) forecastLate(half int, startMs, endMs, nowMs int64) float64 {
	total, remainingFraction := s.history.lateForecasts[half], float64(endMs-nowMs)/float64(max(endMs-startMs, 1))
	return max(min(total-float64(s.counts.late[half]), total*remainingFraction), 0)
}

// chooseTime sets the times of a new booking. hasWaited is set for a device that was due and not selected.
func (s *Schedule) chooseTime(b *Booking, hasWaited bool, draw Draw, nowMs int64) {
	c := &s.counts
	if s.fitsAllPatients() {
		b.TimeMs = s.plan.getUncontendedTime(c.covered, draw.Time)
		return
	}
	if s.plan.Capacity < s.plan.CohortSize {
		// Absence may now be the aggregators' own shedding, which overbooking would increase.
		// Late devices replace the absent, because a reduced round admits them at once.
		reservedCount := c.missed
		if hasWaited {
			reservedCount = 0
		}
		b.TimeMs = s.plan.getWindowTime(s.findVacancy(s.getTurnCount(), reservedCount), draw.Time)
		return
	}
	attendance, remainingCount := s.forecastArrivals(nowMs)
	nextLimit := float64(s.plan.CohortSize) / attendance
	var slot int
	if hasWaited {
		slot = s.findVacancy(int(math.Ceil(rebookingFactor*nextLimit)), 0)
	} else {
		slot = s.findVacancy(int(math.Round(nextLimit)), s.forecastReserve(remainingCount, nowMs))
	}
	if b.TimeMs = s.plan.getWindowTime(slot, draw.Time); hasWaited && slot == 1 {
		b.TimeMs = s.plan.getWindowTime(slot, draw.Time*headFraction)
	}
	s.addStandby(b, slot, attendance, draw)
}

// forecastReserve returns the number of vacancies to leave for the devices that will still come during the latest round.
func (s *Schedule) forecastReserve(remainingCount float64, nowMs int64) int {
	c := &s.counts
	middleMs, vacantCount := c.OpenMs+c.scaleDuration(attendanceEnd), float64(max(s.plan.CohortSize-c.selected, 0))
	lateCount := s.forecastLate(0, c.OpenMs, middleMs, nowMs) + s.forecastLate(1, middleMs, c.NextOpenMs, nowMs)
	return int(max(remainingCount+lateCount-vacantCount, 0) + lateTopUpFraction*min(vacantCount, remainingCount))
}

// findVacancy returns the slot of the vacancy that follows the first reservedCount vacancies. Slots after
// the next hold one appointment per turn: a patient who is absent comes later, and still takes a turn.
func (s *Schedule) findVacancy(nextLimit, reservedCount int) int {
	if reservedCount -= max(nextLimit-s.counts.booked.getCount(1), 0); reservedCount < 0 {
		return 1
	}
	limit := s.getTurnCount()
	s.fullThroughSlot = max(s.fullThroughSlot, 1)
	for s.counts.booked.getCount(s.fullThroughSlot+1) >= limit {
		s.fullThroughSlot++
	}
	slot := s.fullThroughSlot + 1
	for ; slot < len(s.counts.booked); slot++ {
		if reservedCount -= max(limit-s.counts.booked[slot], 0); reservedCount < 0 {
			return slot
		}
	}
	return slot + reservedCount/limit
}
