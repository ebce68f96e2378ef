package schedule

import "math"

const (
	// overbookingFactor times the cohort size is the expected number of devices that keep their
	// appointment. The excess covers chance, and revocations that begin after the last booking.
	overbookingFactor = 1.25
	// topUpFraction of the next round's appointments are filled with whoever checks in. The rest are
	// left for devices that waited, so that an error in the forecast of their number delays none.
	topUpFraction = 0.95
	// shortRoundFactor times the cohort size is the forecast below which a round admits late and new devices.
	shortRoundFactor = 1.1
	// headFraction is the part of a window for devices that waited. A cohort fills after it.
	headFraction = 0.7

	// initialAttendance is assumed before a study's first round. That round fills if half of the devices are online.
	initialAttendance = 0.55
	// initialWeight is the number of appointments as which initialAttendance counts.
	initialWeight = 10
	minAttendance = 0.05
	// lateForecastFraction discounts the forecast of late devices, because too high a forecast leaves a round short.
	lateForecastFraction = 0.8
)

// history is what a Schedule has measured in earlier rounds.
type history struct {
	// attendance counts as weight appointments in the estimate for the latest round.
	attendance, weight float64
	// missedCount is the number of missed appointments when the latest round opened.
	missedCount int
	// lateForecast is the number of late devices expected during the latest round.
	lateForecast float64
}

// recordRound takes the counts of a round that has ended, and the number of missed appointments after it.
func (h *history) recordRound(ended *counts, missedCount int) {
	if sampleCount := ended.attended + ended.countBooked(0); sampleCount > 0 {
		h.attendance = h.estimateAttendance(ended.attended, float64(ended.countBooked(0)))
		h.weight = max(float64(ended.attended)/4, initialWeight)
	}
	h.lateForecast = lateForecastFraction * float64(ended.late) * min(float64(missedCount)/float64(max(h.missedCount, 1)), 1)
	h.missedCount = missedCount
}

func (h *history) estimateAttendance(attendedCount int, absentCount float64) float64 {
	attended := float64(attendedCount)
	return max((attended+h.attendance*h.weight)/(attended+absentCount+h.weight), minAttendance)
}

// forecastArrivals returns the attendance, and the number of devices that will still keep an appointment in the latest round.
func (s *Schedule) forecastArrivals(nowMs int64) (attendance, remainingCount float64) {
	absentCount := s.counts.countAbsent(nowMs)
	attendance = s.history.estimateAttendance(s.counts.attended, absentCount)
	return attendance, attendance * (float64(s.counts.countBooked(0)) - absentCount)
}

// getTurnCount returns the number of patients that a round can select.
func (s *Schedule) getTurnCount() int { return max(min(s.plan.CohortSize, s.plan.Capacity), 1) }

func (s *Schedule) fitsAllPatients() bool { return s.counts.covered <= s.getTurnCount() }

func (s *Schedule) isRoundShort(nowMs int64) bool {
	_, remainingCount := s.forecastArrivals(nowMs)
	return float64(s.counts.selected)+remainingCount < shortRoundFactor*float64(s.plan.CohortSize)
}

func getBookingLimit(arrivalCount, attendance float64) int {
	return int(math.Ceil(arrivalCount / attendance))
}

// chooseTime returns the time of a new appointment. hasWaited is set for a device that was due and not selected.
func (s *Schedule) chooseTime(hasWaited bool, draw Draw, nowMs int64) int64 {
	if s.fitsAllPatients() {
		return s.plan.getUncontendedTime(s.counts.covered, draw.Time)
	}
	nextLimit, reservedCount := s.forecastDemand(nowMs)
	switch {
	case hasWaited && s.plan.Capacity >= s.plan.CohortSize:
		return s.plan.getWindowTime(s.findVacancy(nextLimit, 0), draw.Time*headFraction)
	case hasWaited || s.counts.covered <= nextLimit || s.counts.Round == 0:
		return s.plan.getWindowTime(s.findVacancy(nextLimit, 0), draw.Time)
	default:
		return s.plan.getWindowTime(s.findVacancy(max(int(topUpFraction*float64(nextLimit)), s.getTurnCount()), reservedCount), draw.Time)
	}
}

// forecastDemand returns the number of appointments that the next round should have, and the number
// of devices that will still come during the latest round, be due and not be selected.
func (s *Schedule) forecastDemand(nowMs int64) (nextLimit, reservedCount int) {
	c := &s.counts
	if s.plan.Capacity < s.plan.CohortSize {
		// Absence may now be the aggregators' own shedding, which overbooking would increase.
		// Late devices replace the absent, because a reduced round admits them at once.
		return s.getTurnCount(), c.missed
	}
	attendance, remainingCount := s.forecastArrivals(nowMs)
	surplusCount := max(remainingCount-float64(max(s.plan.CohortSize-c.selected, 0)), 0)
	remainingFraction := float64(c.NextOpenMs-nowMs) / float64(c.PeriodMs)
	lateCount := max(min(s.history.lateForecast-float64(c.late), s.history.lateForecast*remainingFraction), 0)
	arrivalCount := min(overbookingFactor*float64(s.plan.CohortSize), float64(s.plan.Capacity))
	return getBookingLimit(arrivalCount, attendance), int(surplusCount + lateCount)
}

// findVacancy returns the slot of the vacancy that follows the first reservedCount vacancies. Slots after
// the next hold one appointment per turn: a patient who is absent comes later, and still takes a turn.
func (s *Schedule) findVacancy(nextLimit, reservedCount int) int {
	if reservedCount -= max(nextLimit-s.counts.countBooked(1), 0); reservedCount < 0 {
		return 1
	}
	limit := s.getTurnCount()
	s.fullThroughSlot = max(s.fullThroughSlot, 1)
	for s.counts.countBooked(s.fullThroughSlot+1) >= limit {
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
