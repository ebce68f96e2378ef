package schedule

import "math"

const (
	minAttendance = 0.05
	// After a round with highAttendance, a device counts as absent only after minAbsenceMs, however short the round.
	highAttendance, minAbsenceMs = 0.95, 250
	// The estimate exceeds fullAttendance only if no device has missed an appointment for about five rounds.
	fullAttendance = 1 - 1e-6
	// priorCount is the least number of devices as which an earlier estimate counts.
	priorCount = 2
	// returnDiscount lowers the forecast of overdue devices, because too high a forecast leaves a round short.
	returnDiscount = 0.9
	// deviationCount standard deviations are allowed for chance.
	deviationCount = 2
	// concurrentFraction of a cohort is what other aggregators book before this one knows of it.
	concurrentFraction = 0.02
)

// history is what a Schedule has measured in the previous round.
type history struct {
	// attendance counts as weight appointments in the estimate for the latest round.
	attendance, weight float64
	// attendanceRound is the round at whose opening this aggregator or another measured attendance.
	attendanceRound uint32
	// standbyCount devices came to this aggregator on standby, and latestStandbyCount in the latest round.
	standbyCount, latestStandbyCount int
	// refusingRoundCount consecutive rounds stayed below half of their cohort, although they refused most punctual devices.
	refusingRoundCount int
	// wasFull is set if the previous round left no vacancy.
	wasFull bool
	// levelRate is the smoothed increase of the level per round.
	levelRate float64
	// overdueCount patients were overdue when the latest round opened. returnFractions has the part that is expected, by kind.
	overdueCount    float64
	returnFractions [len(returnFlags)]float64
}

// recordRound takes the counts of a round that has ended, and the number of overdue patients after it.
// An outage must not lower the attendance, because a low attendance admits patients beyond maxLead.
func (h *history) recordRound(ended *counts, turnCount, overdueCount int, hadOutage bool) {
	if h.refusingRoundCount++; 2*ended.selected >= min(turnCount, ended.attended) {
		h.refusingRoundCount = 0
	}
	h.wasFull = ended.selected >= turnCount
	if ended.selected > 0 && !hadOutage {
		h.attendance = h.estimateAttendance(float64(ended.attended), float64(ended.countBooked(0)))
		h.weight, h.attendanceRound = max(float64(ended.attended)/8, priorCount), ended.Round+1
	}
	for kind, count := range ended.returned {
		h.returnFractions[kind] = h.getReturnFraction(count)
	}
	h.overdueCount, h.standbyCount, h.latestStandbyCount = float64(overdueCount), h.latestStandbyCount, 0
}

func (h *history) getReturnFraction(returnedCount int) float64 {
	return returnDiscount * min(float64(returnedCount)/(h.overdueCount+priorCount), 1)
}

func (h *history) estimateAttendance(attendedCount, absentCount float64) float64 {
	return max((attendedCount+h.attendance*h.weight)/(attendedCount+absentCount+h.weight), minAttendance)
}

// forecast describes the latest round and the next.
type forecast struct {
	// absence is 1 - attendance, or more while that is uncertain.
	attendance, absence float64
	// remainingCount devices are still expected in the latest round, which has vacantCount turns left.
	remainingCount, vacantCount float64
	// punctualCount of the remaining devices have their turn in it, and unscheduledCount come when they wake.
	punctualCount, unscheduledCount float64
	// nextNeededCount is the number of appointments that fills the next round.
	nextNeededCount float64
}

// isShort reports whether the devices still to come may not fill the latest round.
func (f forecast) isShort() bool {
	// With absence, the forecast also errs in proportion to its size.
	const relativeError = 0.2
	return f.vacantCount > max((1-relativeError*f.absence)*f.remainingCount-deviationCount*math.Sqrt(f.absence*f.remainingCount), 0)
}

func (s *Schedule) forecastArrivals(nowMs int64) (f forecast) {
	c, h, turnCount := &s.counts, &s.history, float64(s.plan.getTurnCount())
	// A device that seems absent may be connecting, or have checked in at another aggregator.
	startMs, windowMs := c.OpenMs+c.scaleDuration(windowStart), float64(c.getWindowMs())
	delayMs := int64((1 - turnFraction) / 3 * windowMs)
	absenceMs := delayMs
	if c.Round > 1 && h.attendance > highAttendance {
		absenceMs = max(delayMs, minAbsenceMs)
	}
	f.attendance = h.estimateAttendance(float64(c.attended), c.countAbsent(nowMs-absenceMs))
	if f.absence = 1 - f.attendance; c.Round == 1 {
		f.absence = max(f.absence, min(minSpareCount/float64(c.attended+1)/4, 1))
	} else if sampleCount := float64(c.Round-1) * turnCount; c.Round > 1 && sampleCount < minSpareCount {
		f.absence = max(f.absence, 1/(sampleCount+priorCount)) // So few appointments cannot show that no device is ever absent.
	}
	f.punctualCount = f.attendance * (float64(c.countBooked(0)) - c.countAbsent(nowMs-delayMs))
	f.vacantCount = turnCount - float64(c.selected)
	// An always-on device repeats the offset of its missed turn. The others come throughout the round.
	forecastReturns := func(kind int, endMs int64) float64 {
		return h.returnFractions[kind] * h.overdueCount * min(max(float64(endMs-nowMs)/float64(max(endMs-startMs, 1)), 0), 1)
	}
	endMs := c.GetSelectionEndMs(0, false)
	if f.unscheduledCount = forecastReturns(1, endMs); h.returnFractions[1] == 0 {
		f.unscheduledCount = min(float64(int64(c.returned[1])*max(endMs-nowMs, 0))/float64(max(nowMs-c.OpenMs, 1)), turnCount/3)
	}
	f.remainingCount = f.punctualCount + f.unscheduledCount + forecastReturns(0, startMs+int64(turnFraction*windowMs))
	if s.plan.Capacity < s.plan.CohortSize {
		// Absence may now be the aggregators' own shedding, which overbooking would increase.
		f.nextNeededCount = turnCount - float64(c.overdue[0])
		return f
	}
	nextOverdueCount := max(float64(c.overdue[0]+c.overdue[1]+c.countBooked(0))-f.remainingCount, 0)
	returnFraction := max(h.returnFractions[0]+h.returnFractions[1], h.getReturnFraction(c.returned[1]))
	spareCount := 2 * deviationCount * math.Sqrt((1-f.attendance)*turnCount)
	f.nextNeededCount = (turnCount + spareCount - returnFraction*nextOverdueCount) / f.attendance
	return f
}

// needsTopUp reports whether the next round needs a patient with the given lead, whose turn would be later. Vacancies
// are left to the devices still to come, the more the greater the lead, so the patients with the fewest turns fill them.
func (s *Schedule) needsTopUp(f forecast, lead float64) bool {
	surplusCount := max(f.remainingCount-max(f.vacantCount, 0), 0)
	reservedCount := surplusCount + min(max((lead+maxLead)/(maxLead+maxLag), 0), 1)*max(f.punctualCount-surplusCount, 0)
	if s.counts.Round != s.shortageRound {
		reservedCount += concurrentFraction * float64(s.plan.getTurnCount())
		if lead -= s.getLevel().rate; lead > maxLead && !s.needsLead(lead) {
			// Standby makes up for chance, as far as it comes.
			reservedCount += min(deviationCount*math.Sqrt(float64(min(s.plan.CohortSize, minSpareCount))), float64(s.history.standbyCount))
		}
	}
	return f.nextNeededCount-float64(s.counts.countBooked(1)) > reservedCount
}

// needsLead reports whether the online patients with a lower lead may be too few for a cohort.
// Even without absence, a few of them are booked for a later round.
func (s *Schedule) needsLead(lead float64) bool {
	attendance, patientCount := s.history.attendance, s.counts.covered-priorCount
	if lead <= maxLead+1 {
		patientCount -= s.census.aheadCount
	}
	cohortSize := float64(s.plan.CohortSize)
	return attendance*float64(patientCount) < cohortSize+max((1-attendance)*s.plan.getSpareCount(), math.Sqrt(cohortSize))
}
