package schedule

import (
	"cmp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A round's window of appointments begins after windowStart of its duration, which allows for a round that opens late.
	windowStart = 0.02
	// turnFraction of the window holds the turns. In the rest, standby replaces the last absent devices.
	turnFraction = 0.85
	// At most maxDriftFraction of the window is left free for rounds that open later than predicted.
	maxDriftFraction = 0.5
)

// Timing holds a study's latest round and the prediction of the next ones, in ledger time.
//
// Appointments are times, not round numbers. A slot is the range of times that
// belong to one round: slot 0 to the latest, and slot 1 to the next. After an
// outage or a pause, appointments therefore apply to whichever round is then open.
type Timing struct {
	// Round is 0 before the first round, and OpenMs is then 0 too.
	Round      uint32
	OpenMs     int64
	NextOpenMs int64
	DurationMs int64
	// PeriodMs is DurationMs plus the shortest recent time from a close to the next open.
	PeriodMs int64
	// UsualPeriodMs is the same with the median time, or 0 before the first measurement.
	UsualPeriodMs int64
	// DriftMs is the time by which each round may open later than PeriodMs predicts.
	DriftMs int64
}

func (t Timing) scaleDuration(fraction float64) int64 { return int64(fraction * float64(t.DurationMs)) }

// getLastArrivalMs returns the time from a round's open to its last appointment. The margin before the middle
// absorbs delays that do not depend on the round's duration: a busy device or server, a retry, and a slow link.
func (t Timing) getLastArrivalMs() int64 {
	const busyDelayMs, slowLinkDelayMs = 500, 2000
	marginMs := max(min(t.DurationMs/4, busyDelayMs), min(t.DurationMs/20, slowLinkDelayMs), t.DurationMs/100)
	return t.DurationMs/2 - marginMs
}

func (t Timing) getWindowMs() int64 { return t.getLastArrivalMs() - t.scaleDuration(windowStart) }

// GetSelectionEndMs returns the time until which the latest round selects a device whose last turn took workMs, or 0 if that is unknown.
func (t Timing) GetSelectionEndMs(workMs uint32, isAlwaysOn bool) int64 {
	marginMs := t.DurationMs / 10
	if isAlwaysOn {
		marginMs = t.DurationMs / 4 // The device loses nothing by waiting for the next round.
	}
	return t.OpenMs + t.DurationMs - min(max(marginMs, 3*int64(workMs)/2), t.DurationMs/2)
}

// getAppointmentWindowMs returns how late a check-in may be.
func (t Timing) getAppointmentWindowMs() int64 { return max(t.DurationMs/4, 1) }

// missedSlot holds the times before the latest round.
const missedSlot = -1

// findSlot assigns a time after a round's last appointment to the next round.
func (t Timing) findSlot(timeMs int64) int {
	sinceStartMs := timeMs - (t.NextOpenMs - t.PeriodMs + t.getLastArrivalMs() + 1)
	switch {
	case sinceStartMs >= 0:
		return 1 + int(sinceStartMs/t.PeriodMs)
	case t.Round > 0 && timeMs >= t.OpenMs:
		return 0
	default:
		return missedSlot
	}
}

// getWindowTime returns the time at fraction of the check-in window of a positive slot.
func (t Timing) getWindowTime(slot int, fraction float64) int64 {
	return t.NextOpenMs + int64(slot-1)*t.PeriodMs + t.scaleDuration(windowStart) + int64(fraction*float64(t.getWindowMs()))
}

// getDriftMarginMs returns the part of a slot's window that may precede its round's open. An online device that
// comes early is told to wait, but an offline one repeats the appointment a period later, and so skips the round.
func (t Timing) getDriftMarginMs(slot int) int64 {
	return min(int64(slot)*t.DriftMs, int64(maxDriftFraction*float64(t.getWindowMs())))
}

// getTurnTime returns the time at fraction of the turns of a slot.
func (t Timing) getTurnTime(slot int, fraction float64) int64 {
	return t.getWindowTime(slot, fraction*turnFraction) + int64((1-fraction)*float64(t.getDriftMarginMs(slot)))
}

// getUncontendedTime is getWindowTime in slot 1 for a study that selects all its patientCount
// patients. Their order decides nothing, so a small study needs no more than a moment.
func (t Timing) getUncontendedTime(patientCount int, fraction float64) int64 {
	const minStartMs, gapMs = 100, 5
	windowMs := t.getWindowMs()
	lengthMs := min(int64(patientCount)*gapMs, windowMs-t.getDriftMarginMs(1))
	// The time to publish a large model varies by more than minStartMs, and an early device must connect again.
	varianceMs := max(min(2*max(t.UsualPeriodMs-t.DurationMs, 0), (windowMs-lengthMs)/2), t.getDriftMarginMs(1))
	return t.NextOpenMs + min(t.scaleDuration(windowStart), minStartMs+lengthMs/20) + varianceMs + int64(fraction*float64(lengthMs))
}

// maxDelayMs keeps a delay within its 32 bits. A device that comes early only gets its appointment again.
const maxDelayMs = 7 * 24 * 60 * 60 * 1000

// NewAppointment returns the first appointment for a turn in a reply at nowMs, without an aggregator, a proof or tokens.
func (t Timing) NewAppointment(turnMs int64, standby Standby, nowMs int64) protocol.Appointment {
	timeMs := standby.TimeMs
	if standby.Count == 0 || turnMs-nowMs >= maxDelayMs {
		timeMs = turnMs
	}
	fallbackMs, roundMs := (turnMs-timeMs)/int64(max(standby.Count, 1)), t.getRepeatIntervalMs(turnMs)
	if fallbackMs > 2*t.PeriodMs {
		roundMs = (roundMs + t.getRepeatIntervalMs(timeMs)) / 2 // The standby appointment may repeat too.
	}
	return protocol.Appointment{
		DelayMs: uint32(min(max(timeMs-nowMs, 0)+1, maxDelayMs)), WindowMs: uint32(t.getAppointmentWindowMs()), RoundMs: uint32(roundMs), FallbackMs: uint32(fallbackMs),
	}
}

// getRepeatIntervalMs returns the interval at which a device repeats a missed appointment at timeMs. Errors in the
// period add up with each repetition, so the interval moves the appointment toward the middle of the round's first half.
func (t Timing) getRepeatIntervalMs(timeMs int64) int64 {
	const assumedOpenDelayMs, repetitionCount = 30, 10
	periodMs := cmp.Or(t.UsualPeriodMs, t.DurationMs+min(assumedOpenDelayMs, t.DurationMs/20))
	offsetMs := min(max(timeMs-t.NextOpenMs, 0)%t.PeriodMs, t.DurationMs/2)
	return periodMs + (t.DurationMs/4-offsetMs)/repetitionCount
}
