package schedule

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Times within a round, as fractions of its duration.
const (
	// windowStart allows for a round that opens later than predicted.
	windowStart = 0.02
	// attendanceEnd ends the part of a round in which a device counts as present.
	attendanceEnd = 0.5
	// selectionEnd leaves a selected device time to train.
	selectionEnd = 0.75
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
}

func (t Timing) scaleDuration(fraction float64) int64 { return int64(fraction * float64(t.DurationMs)) }

// getLastArrivalMs returns the time from a round's open to its last appointment. The margin before attendanceEnd
// absorbs delays that do not depend on the round's duration: a busy device or server, a retry, and a slow link.
func (t Timing) getLastArrivalMs() int64 {
	const busyDelayMs, slowLinkDelayMs = 500, 2000
	marginMs := max(min(t.DurationMs/4, busyDelayMs), min(t.DurationMs/20, slowLinkDelayMs), t.DurationMs/100)
	return t.scaleDuration(attendanceEnd) - marginMs
}

func (t Timing) getWindowLength() float64 {
	return (float64(t.getLastArrivalMs())/float64(t.DurationMs) - windowStart) / standbyEnd
}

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
	return t.NextOpenMs + int64(slot-1)*t.PeriodMs + t.scaleDuration(windowStart+t.getWindowLength()*fraction)
}

// getUncontendedTime is getWindowTime in slot 1 for a study that selects all its patientCount
// patients. Their order decides nothing, so a small study needs no more than a moment.
func (t Timing) getUncontendedTime(patientCount int, fraction float64) int64 {
	const minStartMs, gapMs = 100, 5
	windowMs := t.scaleDuration(t.getWindowLength())
	lengthMs := min(int64(patientCount)*gapMs, windowMs)
	// The time to publish a large model varies by more than minStartMs, and an early device must connect again.
	varianceMs := min(2*max(t.UsualPeriodMs-t.DurationMs, 0), (windowMs-lengthMs)/2)
	return t.NextOpenMs + min(t.scaleDuration(windowStart), minStartMs+lengthMs/20) + varianceMs + int64(fraction*float64(lengthMs))
}

// maxDelayMs keeps a delay within its 32 bits. A device that comes early only gets its appointment again.
const maxDelayMs = 7 * 24 * 60 * 60 * 1000

// NewAppointment returns the next appointment of b for a reply at nowMs, without a proof or a token.
func (t Timing) NewAppointment(b Booking, nowMs int64, aggregator string) protocol.Appointment {
	timeMs := t.getStandbyTime(b)
	if timeMs <= nowMs || timeMs-nowMs >= maxDelayMs {
		timeMs = b.TimeMs
	}
	return protocol.Appointment{
		DelayMs: uint32(min(max(timeMs-nowMs, 0)+1, maxDelayMs)), WindowMs: uint32(max(t.scaleDuration(selectionEnd-attendanceEnd), 1)),
		RoundMs:    uint32((t.getRepeatIntervalMs(timeMs) + t.getRepeatIntervalMs(b.TimeMs)) / 2),
		Aggregator: aggregator, FallbackMs: uint32(b.TimeMs - timeMs),
	}
}

// getRepeatIntervalMs returns the interval at which a device repeats a missed appointment at timeMs. Errors in the
// period add up with each repetition, so the interval moves the appointment toward the middle of the round's first half.
func (t Timing) getRepeatIntervalMs(timeMs int64) int64 {
	const assumedOpenDelayMs, repetitionCount = 30, 10
	periodMs := cmp.Or(t.UsualPeriodMs, t.DurationMs+min(assumedOpenDelayMs, t.DurationMs/20))
	offsetMs := min(max(timeMs-t.NextOpenMs, 0)%t.PeriodMs, t.scaleDuration(attendanceEnd))
	return periodMs + (t.scaleDuration(attendanceEnd/2)-offsetMs)/repetitionCount
}

// Key is a pseudorandom function that orders the devices of a round. It is safe for concurrent use.
type Key struct{ block cipher.Block }

// NewKey returns the function with the given secret.
func NewKey(secret [32]byte) Key {
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		panic(fmt.Sprintf("AES with a key of 32 bytes: %v", err))
	}
	return Key{block}
}

// Draw holds independent numbers that are uniform in [0, 1).
type Draw struct {
	// Time selects the time within a window, and Server the aggregator.
	Time, Server float64
	// Admission selects the late devices that a short round takes.
	Admission float64
}

// ComputeDraw returns the draw of a device during a round. Repeating a check-in repeats the draw.
func (k Key) ComputeDraw(device protocol.ID, round uint32) Draw {
	var numbers [3]float64
	binary.BigEndian.PutUint32(device[:], binary.BigEndian.Uint32(device[:])^round)
	k.block.Encrypt(device[:], device[:])
	for i := range numbers {
		numbers[i] = float64(binary.BigEndian.Uint32(device[4*i:])) / (1 << 32)
	}
	return Draw{numbers[0], numbers[1], numbers[2]}
}
