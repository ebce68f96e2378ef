// Package schedule connects the decisions of package rotation to devices and to the aggregators' capacity.
//
// Aggregators share no schedule: an appointment follows from the ledger, a Key and the device's check-in.
// A Meter measures one aggregator's capacity, and AllocateCapacity divides the capacity of all among studies.
//
// The package starts no goroutines, performs no I/O and reads no clock.
package schedule

import (
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// EncodeAppointment returns the appointment of a reply at nowMs, without an aggregator, a proof or tokens.
func EncodeAppointment(round rotation.Round, times rotation.Appointment, nowMs int64) protocol.Appointment {
	return protocol.Appointment{
		DelayMs: uint32(min(max(times.TimeMs-nowMs, 1), rotation.MaxDelayMs)), FallbackMs: uint32(times.IntervalMs),
		WindowMs: uint32(max(round.DurationMs/4, 1)), RoundMs: uint32(min(round.GetPeriodMs(), rotation.MaxDelayMs)),
	}
}

// DeviceState is what a device keeps for the aggregators, as the Proof of its appointment in one study.
// It needs no authentication, because a false value changes only the device's own appointments.
type DeviceState struct {
	// SelectedRound is the latest round whose assignment the device has received, or 0.
	SelectedRound uint32
	// WindowMs estimates the length of its execution windows, because a check-in states only the rest of one.
	WindowMs uint32
}

const deviceStateSize = 8

// ParseDeviceState returns false if proof is neither empty nor a result of Encode.
func ParseDeviceState(proof []byte) (DeviceState, bool) {
	if len(proof) != deviceStateSize {
		return DeviceState{}, len(proof) == 0
	}
	return DeviceState{binary.BigEndian.Uint32(proof), binary.BigEndian.Uint32(proof[4:])}, true
}

// Encode returns the Proof of an appointment.
func (s DeviceState) Encode() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 0, deviceStateSize), s.SelectedRound), s.WindowMs)
}

// RecordStay takes the StayMs of a check-in, and reports whether the device's execution windows are shorter than two rounds.
func (s *DeviceState) RecordStay(stayMs uint32, durationMs int64) (isRarelyAwake bool) {
	const decayDivisor = 8
	if stayMs == protocol.AlwaysOn {
		s.WindowMs = 0
		return false
	}
	s.WindowMs = max(stayMs, s.WindowMs-s.WindowMs/decayDivisor)
	return int64(s.WindowMs) < 2*durationMs
}
