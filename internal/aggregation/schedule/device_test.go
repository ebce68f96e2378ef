package schedule

import (
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// wakePattern is that of a workload, with times in rounds. A pattern without sleep is that of an always-on device that lies about its window.
type wakePattern struct{ fraction, awakeRounds, meanSleepRounds float64 }

// device follows the rules of docs/device-protocol.md for one study.
type device struct {
	appointment protocol.Appointment
	proof       Booking
	// checkInMs is the time of the next check-in, which is after appointmentMs once that is missed.
	appointmentMs, checkInMs int64
	// pattern is nil for an always-on device. Any other is awake until sleepMs.
	pattern           *wakePattern
	sleepMs           int64
	grantRound        int
	hasEnded          bool
	selectedRound     int
	selectedCount     int
	contributionCount int
	selectionTimesMs  []int64
	// opportunityRound is the latest of opportunityCount rounds in whose first three quarters the device was awake.
	opportunityRound, opportunityCount int
}

func getDeviceID(patient uint32) (id protocol.ID) {
	binary.BigEndian.PutUint32(id[8:], patient)
	return id
}

func (e *exchange) isOnline(patient uint32) bool {
	id, round := getDeviceID(patient), e.round.Number
	if e.nowMs >= e.round.CloseMs {
		round++
	}
	binary.BigEndian.PutUint32(id[:], round)
	return int(patient) >= e.offlineCount && e.key.ComputeDraw(id, 0).Server < e.availability
}

// startDevice gives an always-on device its first appointment, and any other a random point of its cycle.
func (e *exchange) startDevice(patient uint32, first *FirstAppointments) {
	d, position := &e.devices[patient], 1-(float64(patient)+0.5)/float64(e.patientCount)
	for i := range e.wakePatterns {
		if position -= e.wakePatterns[i].fraction; position < 0 && d.pattern == nil {
			d.pattern = &e.wakePatterns[i]
		}
	}
	if d.pattern == nil {
		if d.sleepMs = neverMs; e.hasFirstAppointments {
			e.setAppointment(patient, first.Get(patient, getDeviceID(patient)), testStartMs)
		} else if e.isColdStart {
			e.addEvent(testStartMs+e.plan.DurationMs/4+e.random.Int64N(e.plan.DurationMs), func() { e.keepAppointment(patient) })
		} else {
			e.sendCheckIn(patient, e.schedules[0])
		}
	} else if rest := d.pattern.awakeRounds - e.random.Float64()*(d.pattern.awakeRounds+d.pattern.meanSleepRounds); rest > 0 {
		e.addEvent(testStartMs+e.random.Int64N(100), func() { e.runWindow(patient, rest) })
	} else {
		e.sleepDevice(patient)
	}
}

func (e *exchange) sleepDevice(patient uint32) {
	pattern := e.devices[patient].pattern
	e.addEvent(e.nowMs+e.plan.scaleDuration(e.random.ExpFloat64()*pattern.meanSleepRounds), func() { e.runWindow(patient, pattern.awakeRounds) })
}

func (e *exchange) runWindow(patient uint32, roundCount float64) {
	d := &e.devices[patient]
	d.sleepMs = e.nowMs + e.plan.scaleDuration(roundCount)
	e.addEvent(d.sleepMs, func() { e.sleepDevice(patient) })
	if e.countOpportunity(d); d.checkInMs <= e.nowMs {
		e.keepAppointment(patient)
	}
}

func (e *exchange) countOpportunity(d *device) {
	if round := int(e.round.Number); e.nowMs < min(d.sleepMs, e.round.OpenMs+3*e.plan.DurationMs/4) && d.opportunityRound < round && round <= e.roundCount {
		d.opportunityRound = round
		d.opportunityCount++
	}
}

func (e *exchange) setAppointment(patient uint32, appointment protocol.Appointment, replyMs int64) {
	d := &e.devices[patient]
	d.appointment, d.appointmentMs = appointment, replyMs+int64(appointment.DelayMs)
	e.planCheckIn(patient)
}

// planCheckIn repeats a missed appointment in each round, and a standby appointment until the round of its fallback.
func (e *exchange) planCheckIn(patient uint32) {
	d, latencyMs := &e.devices[patient], e.random.Int64N(e.maxLagMs+1)
	if e.durationMs == 0 && d.pattern == nil {
		if latencyMs = 240; patient%10 == 9 {
			latencyMs *= 10
		}
	}
	timeMs, roundMs := d.appointmentMs, int64(d.appointment.RoundMs)
	for timeMs <= e.nowMs {
		timeMs += roundMs
	}
	if timeMs > d.appointmentMs && d.appointment.FallbackMs > 0 && timeMs+roundMs/2 >= d.appointmentMs+int64(d.appointment.FallbackMs) {
		e.setAppointment(patient, d.appointment.GetFallback(), d.appointmentMs)
	} else if d.checkInMs != timeMs {
		d.checkInMs = timeMs
		e.addEvent(timeMs+latencyMs, func() {
			if d.checkInMs == timeMs {
				e.keepAppointment(patient)
			}
		})
	}
}

func (e *exchange) keepAppointment(patient uint32) {
	d, s := &e.devices[patient], e.schedules[e.random.IntN(len(e.schedules))]
	token, _ := e.key.ParseToken(d.appointment.GetStandbyToken())
	switch endMs := e.plan.OpenMs + e.plan.getLastArrivalMs()*5/6; {
	case e.nowMs+e.plan.DurationMs/12 >= d.sleepMs: // Too little time remains for a turn.
	case int(patient) < e.delayingCount && !token.IsStandby && e.nowMs < endMs:
		e.addEvent(endMs, func() { e.keepAppointment(patient) })
	case e.isDown || !e.isOnline(patient) || d.hasEnded && e.regrants:
		e.planCheckIn(patient)
	case d.hasEnded:
	case token.IsStandby && !s.NeedsStandby(token, e.rounds[e.plan.Round].selectedCount >= e.cohortSize, e.nowMs):
		e.rounds[e.plan.Round].declinedCount++
		e.setAppointment(patient, d.appointment.GetFallback(), d.appointmentMs)
	default:
		e.sendCheckIn(patient, s)
	}
}

func (e *exchange) sendCheckIn(patient uint32, s *Schedule) {
	d, round := &e.devices[patient], int(e.plan.Round)
	result := &e.rounds[round]
	result.checkInCount++
	visit := Visit{patient, e.plan.Round, e.key.ComputeDraw(getDeviceID(patient), e.plan.Round), protocol.AlwaysOn, neverMs, e.contributionLimit}
	if d.pattern != nil {
		visit.StayMs = uint32(d.sleepMs - e.nowMs)
	}
	isSelected := s.CheckVisit(visit, d.proof, e.nowMs) == Admit && e.coversRound(patient) &&
		e.nowMs < e.plan.GetSelectionEndMs(0, d.pattern == nil) && result.selectedCount < e.cohortSize
	if isSelected && d.selectedRound != round {
		d.selectedRound, d.selectionTimesMs = round, append(d.selectionTimesMs, e.nowMs)
		d.selectedCount++
		if result.selectedCount++; e.nowMs < e.plan.OpenMs+e.plan.DurationMs/2 {
			result.firstHalfCount++
		}
		if round >= e.stormRound && e.random.Float64() < e.selectedStormFraction {
			e.addEvent(e.nowMs+e.random.Int64N(e.plan.DurationMs/2), func() { e.revokeMandate(patient) })
		}
	}
	booking := s.BookNext(visit, isSelected, e.nowMs)
	// Every other polling device hides its proof, to use any aggregator's stale entry.
	if !e.omitsProofs && (int(patient) >= e.pollerCount || patient%2 == 1) {
		d.proof = booking
	}
	standby := s.PlanStandby(visit, booking, e.nowMs)
	appointment := e.plan.NewAppointment(booking.TimeMs, standby, e.nowMs)
	e.key.AddTokens(&appointment, 1, patient, standby, e.nowMs)
	e.setAppointment(patient, appointment, e.nowMs)
}
