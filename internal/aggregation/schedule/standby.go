package schedule

import (
	"math"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// A round's overbooking consists of standby devices, whose own turn is in a later round. One that is
// not needed therefore needs no new appointment, and can be declined without a TLS handshake.
const (
	// spareFraction of a cohort replaces the 15% of its patients that a storm may take after the last booking.
	spareFraction = 0.185
	// minSpareCount devices, or four cohorts if that is less, cover the variance of a small cohort's arrivals.
	minSpareCount = 90
	// Attendance is unknown before a study's first round, so it invites from minFirstFactor to maxFirstFactor cohorts.
	minFirstFactor, maxFirstFactor = 2.3, 15
	// In a rotation of more than longRoundCount rounds, few devices are within reach if most go offline.
	// Each then gets up to maxExtraVisitCount standby appointments.
	longRoundCount, maxExtraVisitCount = 10, 3
)

// Standby describes the standby appointments before a turn. They are evenly spaced, and the zero Standby has none.
type Standby struct {
	// TimeMs is that of the first.
	TimeMs int64
	Count  int
	// NeedsReply is set if the device must not be declined, because its next standby appointment is at another offset.
	NeedsReply bool
}

// getIdleFactor returns how many cohorts may connect in each round while the aggregators stay half idle.
func (p Plan) getIdleFactor() float64 {
	// A shorter round has no time to absorb a burst.
	const shortRoundMs = 5000
	return min(float64(p.DurationMs)/shortRoundMs, 1) / (2 * p.AssumedLoad)
}

// getSpareCount returns the number of devices beyond the cohort that should come to a round.
func (p Plan) getSpareCount() float64 {
	return max(spareFraction*float64(p.CohortSize), min(minSpareCount, 4*float64(p.CohortSize)))
}

// getStandbyRate returns the mean number of standby appointments before a turn that is not in the next round.
func (p Plan) getStandbyRate(l level, onlineCount float64) float64 {
	extraCount := min(2*(1/l.rate/longRoundCount-1), maxExtraVisitCount, p.getIdleFactor()-1)
	return max(p.getSpareCount()/(onlineCount*min(l.rate, 1-l.rate)), extraCount)
}

// planStandby gives standby to the first turns of a round, which are nearest to the previous one.
// mayNeedAll is set until the measured attendance shows that the next round can do without some online patients.
func (p Plan) planStandby(turnMs int64, rate float64, draw Draw, mayNeedAll bool) Standby {
	slot := p.findSlot(turnMs)
	if slot < 2 {
		return Standby{}
	}
	fraction := float64(turnMs-p.getTurnTime(slot, 0)) / float64(p.getTurnTime(slot, 1)-p.getTurnTime(slot, 0)+1)
	count := int(max(min(math.Ceil(rate-fraction), float64(slot-1), maxFirstFactor), 0))
	spacing := max(slot/(max(count, maxExtraVisitCount)+1), 1)
	usual := Standby{TimeMs: p.getWindowTime(slot-count*spacing, 1-draw.Time/2), Count: count}
	firstFactor := min(max(min(minFirstFactor, 1/p.AssumedLoad), p.getIdleFactor()), maxFirstFactor)
	isIdle, isNeededLater := firstFactor > minFirstFactor, fraction < spareFraction && slot-count*spacing > 1
	switch timeMs := p.getWindowTime(1, 1-turnFraction*draw.Time); {
	case p.Round > 1 || p.Round == 1 && !isIdle || float64(slot-1)+fraction >= firstFactor:
	case !isNeededLater:
		return Standby{TimeMs: timeMs, Count: max(min(count, 1)*(slot-1), 1)}
	case isIdle && mayNeedAll:
		return Standby{timeMs, 1, true}
	}
	return usual
}

// PlanStandby returns the standby appointments before the turn of b. Only an always-on device has any.
func (s *Schedule) PlanStandby(visit Visit, b Booking, nowMs int64) Standby {
	if visit.StayMs != protocol.AlwaysOn {
		return Standby{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.forecastArrivals(nowMs)
	attendance, mayNeedAll := f.attendance, s.plan.Round == 0 || (1-f.absence)*float64(s.counts.covered) < float64(s.plan.CohortSize)+s.plan.getSpareCount()
	attendance /= 1 + deviationCount*math.Sqrt((1-attendance)/(float64(s.counts.attended)+s.history.weight))
	rate := s.plan.getStandbyRate(s.getLevel(), attendance*float64(s.counts.covered-max(s.counts.windowed, s.counts.overdue[0])))
	if s.plan.Capacity < s.plan.CohortSize {
		// Only a device that connects can be invited earlier, so enough must come to fill a cohort soon after the shortage.
		const recoveryFraction = 0.4
		rate = (recoveryFraction*float64(s.plan.CohortSize)-float64(s.counts.overdue[0]))/float64(s.plan.getTurnCount()) - 1
	}
	return s.plan.planStandby(b.TimeMs, rate, visit.Draw, mayNeedAll)
}

// NeedsStandby reports whether the check-in of a standby device is of use: the latest round
// would admit it, or the next round would invite it. isFull is set if the latest round selects no more.
func (s *Schedule) NeedsStandby(token Token, isFull bool, nowMs int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.forecastArrivals(nowMs)
	s.history.latestStandbyCount++
	isEarly := nowMs >= s.counts.GetSelectionEndMs(0, true) // Rounds have opened later than predicted.
	return isEarly || !isFull && f.isShort() || token.HasDistantTurn && s.needsTopUp(f, math.Inf(1))
}
