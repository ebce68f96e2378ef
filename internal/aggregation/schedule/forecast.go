package schedule

import "math"

const (
	// rebookingFactor times the cohort size may have their turn in the next round if the excess has waited.
	// An error in the forecast of such devices then delays none of them.
	rebookingFactor = 1.05
	// lateTopUpFraction of the devices that a round will still select are counted on to top up the next.
	// Top-ups then happen late in the window, when the forecast is most accurate.
	lateTopUpFraction = 0.3
	// A forecast's lower bound is deviationCount standard deviations, and then stormAllowance of it, below its mean.
	deviationCount, stormAllowance = 3, 0.02
	// minAbsence keeps a variance in the forecast when every device has attended so far.
	minAbsence = 0.05
	// headFraction is the part of a window for devices that waited. A cohort fills after it.
	headFraction = 0.7

	// initialAttendance is assumed before a study's first round.
	initialAttendance = 1
	// initialWeight is the number of appointments as which initialAttendance counts.
	initialWeight = 2
	minAttendance = 0.05
	// replicationDelayMs is the mean age of an aggregator's knowledge of all check-ins.
	replicationDelayMs = 100
	// returnPriorCount devices that never return are added to the measured ones.
	returnPriorCount = 10
	// lateForecastFraction discounts the forecast of late devices, because too high a forecast leaves a round short.
	lateForecastFraction = 0.9
)

// history is what a Schedule has measured in earlier rounds.
type history struct {
	// attendance counts as weight appointments in the estimate for the latest round.
	attendance, weight float64
	// latencyMs is the smoothed time from an appointment to its check-in at this aggregator.
	latencyMs float64
	// missedCount is the number of missed appointments when the latest round opened.
	missedCount int
	// returnFractions has the part of those devices that is expected in each half of a round.
	returnFractions [2]float64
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
		h.returnFractions[half] = lateForecastFraction * min(float64(lateCount)/float64(h.missedCount+returnPriorCount), 1)
	}
	h.missedCount = missedCount
}

func (h *history) estimateAttendance(attendedCount, absentCount float64) float64 {
	return max((attendedCount+h.attendance*h.weight)/(attendedCount+absentCount+h.weight), minAttendance)
}

// forecast describes the devices that have their turn in the latest round.
type forecast struct {
	// attendance is estimated from sampleCount devices that came.
	attendance, sampleCount float64
	// remainingCount of them are still expected, and lateCount that missed an earlier round.
	remainingCount, lateCount float64
}

// getLowerBound returns the number of devices that come almost certainly if meanCount are expected.
func (f forecast) getLowerBound(meanCount float64) float64 {
	variance := (1 - f.attendance + minAbsence + 1/f.sampleCount) * meanCount * (1 + meanCount/f.sampleCount)
	return max((1-stormAllowance)*meanCount-deviationCount*math.Sqrt(max(variance, 0)), 0)
}

func (s *Schedule) forecastArrivals(nowMs int64) forecast {
	c := &s.counts
	absentCount, attendedCount := c.countDue(&c.bins, nowMs), float64(c.attended)
	// By Little's law, this many of the devices that seem absent are still connecting, or have checked in at another aggregator.
	connectingCount := 0.0
	elapsedMs := nowMs - c.OpenMs - c.scaleDuration(windowStart)
	turnsMs := c.scaleDuration(c.getWindowLength() * s.plan.getTurnFraction())
	if elapsedMs > 0 && elapsedMs < turnsMs {
		rate := attendedCount / float64(elapsedMs)
		unreplicatedCount := min(replicationDelayMs*rate, float64(s.plan.CohortSize)/SyncCohortDivisor)
		connectingCount = min(s.history.latencyMs*rate+unreplicatedCount, absentCount)
	}
	attendance := s.history.estimateAttendance(attendedCount+connectingCount, absentCount-connectingCount)
	return forecast{
		attendance: attendance, sampleCount: attendedCount + s.history.weight,
		remainingCount: connectingCount + attendance*(float64(c.booked.getCount(0))-absentCount),
		lateCount:      s.forecastLate(0, c.OpenMs, c.OpenMs+c.scaleDuration(windowStart)+turnsMs, nowMs),
	}
}

// getTurnCount returns the number of patients that a round can select.
func (s *Schedule) getTurnCount() int { return max(min(s.plan.CohortSize, s.plan.Capacity), 1) }

func (s *Schedule) fitsAllPatients() bool { return s.counts.covered <= s.getTurnCount() }

// getLateAdmissionFraction returns the part of late and new devices that the latest round needs.
// Admitting the first to come instead would favor those that poll.
func (s *Schedule) getLateAdmissionFraction(nowMs int64) float64 {
	c, f := &s.counts, s.forecastArrivals(nowMs)
	shortage := float64(s.plan.CohortSize-c.selected) - f.getLowerBound(f.remainingCount)
	return shortage / max(f.getLowerBound(f.lateCount), 1)
}

// forecastLate returns the number of late devices still to come in one half of the latest round, between startMs and endMs.
func (s *Schedule) forecastLate(half int, startMs, endMs, nowMs int64) float64 {
	total, remainingFraction := s.history.returnFractions[half]*float64(s.history.missedCount), float64(endMs-nowMs)/float64(max(endMs-startMs, 1))
	return max(min(total-float64(s.counts.late[half]), total*remainingFraction), 0)
}

// chooseTime sets the times of the booking that replaces previous.
func (s *Schedule) chooseTime(b *Booking, previous Booking, visit Visit, nowMs int64) {
	c, draw, hasWaited := &s.counts, visit.Draw, !visit.IsSelected && previous.TimeMs != 0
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
		slot := s.findVacancy(s.getTurnCount(), reservedCount)
		b.TimeMs = s.plan.getWindowTime(slot, draw.Time)
		s.addRecoveryStandby(b, slot, draw)
		return
	}
	f := s.forecastArrivals(nowMs)
	// The devices that miss this round are part of the next one.
	nextLateCount := s.history.returnFractions[0] * (float64(c.missed+c.booked.getCount(0)) - f.lateCount - f.remainingCount)
	nextLimit := max((float64(s.plan.CohortSize)-max(nextLateCount, 0))/f.attendance, float64(s.plan.CohortSize))
	var slot int
	if hasWaited {
		slot = s.findVacancy(int(math.Ceil(rebookingFactor*nextLimit)), 0)
	} else {
		slot = s.findVacancy(int(math.Round(nextLimit)), s.forecastReserve(f.remainingCount, nowMs)+s.getDelayReserve(previous, nowMs))
	}
	fraction := draw.Time
	if hasWaited && slot == 1 {
		fraction *= headFraction
	}
	b.TimeMs = s.plan.getTurnTime(slot, fraction)
	s.addStandby(b, slot, f.attendance, draw)
}

// forecastReserve returns the number of vacancies to leave for the devices that will still come during the latest round.
func (s *Schedule) forecastReserve(remainingCount float64, nowMs int64) int {
	c := &s.counts
	middleMs, vacantCount := c.OpenMs+c.scaleDuration(attendanceEnd), float64(max(s.plan.CohortSize-c.selected, 0))
	lateCount := s.forecastLate(0, c.OpenMs, middleMs, nowMs) + s.forecastLate(1, middleMs, c.NextOpenMs, nowMs)
	return int(max(remainingCount+lateCount-vacantCount, 0) + lateTopUpFraction*min(vacantCount, remainingCount))
}

// getDelayReserve returns the part of the reserve that has elapsed since a turn. A device that delays its check-in thus gains no top-up.
func (s *Schedule) getDelayReserve(turn Booking, nowMs int64) int {
	c := &s.counts
	if c.findSlot(turn.TimeMs) != 0 {
		return 0
	}
	delayFraction := float64(max(nowMs-turn.TimeMs, 0)) / float64(c.DurationMs) / (c.getWindowLength() * s.plan.getTurnFraction())
	return int(lateTopUpFraction * min(delayFraction, 1) * float64(s.plan.CohortSize))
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
