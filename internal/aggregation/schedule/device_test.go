package schedule

import (
	"cmp"
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// wakePattern is that of a workload, with times in rounds. A pattern without sleep is that of an always-on device that lies about its window.
type wakePattern struct{ fraction, awakeRounds, meanSleepRounds float64 }

// device follows the rules of docs/reference/device-protocol.md for one study.
type device struct {
	appointment protocol.Appointment
	// checkInRound is the round of the last check-in.
	checkInRound int
	// checkInMs is the time of the next check-in, which is after appointmentMs once that is missed.
	appointmentMs, checkInMs int64
	// pattern is nil for an always-on device. Any other is awake until sleepMs.
	pattern           *wakePattern
	sleepMs           int64
	grantRound        int
	hasEnded          bool
	selectedRound     int
	selectedCount     int
	vacancyTurnCount  int
	contributionCount int
	selectionTimesMs  []int64
	checkInTimesMs    []int64
	// opportunityRound is the latest of opportunityCount rounds in whose first three quarters the device was awake.
	opportunityRound, opportunityCount int
}

func getDeviceID(patient uint32) (id protocol.ID) {
	binary.BigEndian.PutUint32(id[8:], patient)
	return id
}

func (e *exchange) isOnline(patient uint32) bool {
	round := uint32(e.roundNumber)
	if e.nowMs >= e.getCloseMs() {
		round++
	}
	return e.isOnlineInRound(patient, round)
}

func (e *exchange) isOnlineInRound(patient, round uint32) bool {
	id := getDeviceID(patient)
	binary.BigEndian.PutUint32(id[:], round)
	return int(patient) >= e.offlineCount && (!e.hasOnlyPollers || int(patient) < e.pollerCount) && e.key.ComputeDraw(id).Server < e.availability
}

func (e *exchange) countOnlineDevices() (onlineCount int) {
	for patient := range uint32(e.patientCount) {
		if e.isOnlineInRound(patient, uint32(e.roundNumber)) {
			onlineCount++
		}
	}
	return onlineCount
}

// startDevice gives an always-on device its first appointment, and any other a random point of its cycle.
func (e *exchange) startDevice(patient uint32) {
	d, position := &e.devices[patient], 1-(float64(patient)+0.5)/float64(e.patientCount)
	for i := range e.wakePatterns {
		if position -= e.wakePatterns[i].fraction; position < 0 && d.pattern == nil {
			d.pattern = &e.wakePatterns[i]
		}
	}
	if d.pattern == nil {
		if d.sleepMs = neverMs; e.hasFirstAppointments {
			e.chooseAppointment(patient, 0)
		} else if e.isColdStart {
			e.addEvent(testStartMs+e.roundDurationMs/4+e.random.Int64N(e.roundDurationMs), func() { e.keepAppointment(patient) })
		} else {
			e.sendCheckIn(patient, 0)
		}
	} else if rest := d.pattern.awakeRounds - e.random.Float64()*(d.pattern.awakeRounds+d.pattern.meanSleepRounds); rest > 0 {
		e.addEvent(testStartMs+e.random.Int64N(100), func() { e.runWindow(patient, rest) })
	} else {
		e.sleepDevice(patient)
	}
}

func (e *exchange) sleepDevice(patient uint32) {
	pattern := e.devices[patient].pattern
	e.addEvent(e.nowMs+e.scaleDuration(e.random.ExpFloat64()*pattern.meanSleepRounds), func() { e.runWindow(patient, pattern.awakeRounds) })
}

func (e *exchange) runWindow(patient uint32, roundCount float64) {
	d := &e.devices[patient]
	d.sleepMs = e.nowMs + e.scaleDuration(roundCount)
	e.addEvent(d.sleepMs, func() { e.sleepDevice(patient) })
	if e.countOpportunity(d); d.checkInMs <= e.nowMs {
		e.keepAppointment(patient)
	}
}

func (e *exchange) countOpportunity(d *device) {
	if round := e.roundNumber; e.nowMs < min(d.sleepMs, e.round.OpenMs+3*e.roundDurationMs/4) && d.opportunityRound < round && round <= e.roundCount {
		d.opportunityRound = round
		d.opportunityCount++
	}
}

// drawLatencyMs returns by how much the device's next connection is late.
func (e *exchange) drawLatencyMs(patient uint32) int64 {
	latencyMs := e.random.Int64N(e.maxLagMs + 1)
	if e.durationMs == 0 && e.devices[patient].pattern == nil {
		if latencyMs = 240; patient%10 == 9 {
			latencyMs *= 10
		}
	}
	return latencyMs
}

func (e *exchange) setAppointment(patient uint32, appointment protocol.Appointment, replyMs int64) {
	d := &e.devices[patient]
	d.appointment, d.appointmentMs = appointment, replyMs+int64(appointment.DelayMs)
	e.planCheckIn(patient)
}

// planCheckIn repeats a missed appointment in each round, and a standby appointment until the round of its fallback.
func (e *exchange) planCheckIn(patient uint32) {
	d := &e.devices[patient]
	timeMs, roundMs := d.appointmentMs, cmp.Or(int64(d.appointment.RoundMs), e.roundDurationMs)
	if timeMs == 0 {
		timeMs = e.nowMs
	}
	for timeMs <= e.nowMs {
		timeMs += roundMs
	}
	if timeMs > d.appointmentMs && d.appointment.FallbackMs > 0 && timeMs+roundMs/2 >= d.appointmentMs+int64(d.appointment.FallbackMs) {
		e.setAppointment(patient, d.appointment.GetFallback(), d.appointmentMs)
	} else {
		e.setCheckInTime(patient, timeMs, e.drawLatencyMs(patient))
	}
}

// setCheckInTime replaces the device's next connection.
func (e *exchange) setCheckInTime(patient uint32, timeMs, latencyMs int64) {
	if d := &e.devices[patient]; d.checkInMs != timeMs {
		d.checkInMs = timeMs
		e.addEvent(timeMs+latencyMs, func() {
			if d.checkInMs == timeMs {
				e.keepAppointment(patient)
			}
		})
	}
}

func (e *exchange) keepAppointment(patient uint32) {
	d, aggregator := &e.devices[patient], e.random.IntN(aggregatorCount)
	switch endMs := e.round.OpenMs + e.getLastArrivalMs()*5/6; {
	case e.nowMs+e.roundDurationMs/12 >= d.sleepMs: // Too little time remains for a turn.
	case int(patient) < e.delayingCount && d.appointment.FallbackMs == 0 && e.nowMs < endMs:
		e.addEvent(endMs, func() { e.keepAppointment(patient) })
	case e.isDown || !e.isOnline(patient) || d.hasEnded && e.regrants:
		e.planCheckIn(patient)
	case d.hasEnded:
	case e.declinesHandshake(patient, aggregator):
		e.rounds[e.roundNumber].declinedCount++
		e.setAppointment(patient, d.appointment.GetFallback(), d.appointmentMs)
	default:
		e.sendCheckIn(patient, aggregator)
	}
}

func (e *exchange) sendCheckIn(patient uint32, aggregator int) {
	if d := &e.devices[patient]; e.roundNumber > 0 && int(patient) >= e.pollerCount {
		d.checkInTimesMs = append(d.checkInTimesMs, e.nowMs)
	}
	e.rounds[e.roundNumber].checkInCount++
	e.answerCheckIn(patient, aggregator)
}

// selectPatient adds an admitted patient to the latest round's cohort, once. It returns false if the aggregator gets no quota.
func (e *exchange) selectPatient(patient uint32, aggregator int) bool {
	d, round := &e.devices[patient], e.roundNumber
	result := &e.rounds[round]
	if d.selectedRound == round {
		return !e.isFull(aggregator)
	}
	if !e.takeQuota(aggregator) {
		return false
	}
	d.selectedRound, d.selectionTimesMs = round, append(d.selectionTimesMs, e.nowMs)
	d.selectedCount++
	if result.selectedCount++; e.nowMs < e.round.OpenMs+e.round.DurationMs/2 {
		result.firstHalfCount++
	}
	if round >= e.stormRound && e.random.Float64() < e.selectedStormFraction {
		e.addEvent(e.nowMs+e.random.Int64N(e.roundDurationMs/2), func() { e.revokeMandate(patient) })
	}
	return true
}
