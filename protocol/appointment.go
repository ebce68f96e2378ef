package protocol

import (
	"bytes"

	"golang.org/x/crypto/cryptobyte"
)

// Appointment tells a device when and where to check in next for a study.
type Appointment struct {
	// DelayMs is the time from the reply to the check-in. It needs no jitter.
	DelayMs uint32 `json:"delay_ms"`
	// WindowMs is how much later the check-in may be. After that, the appointment is missed.
	WindowMs uint32 `json:"window_ms"`
	// RoundMs is the study's round duration. It bounds the random wait after a missed appointment.
	RoundMs uint32 `json:"round_ms"`
	// Aggregator is the name of the server to try first. If it is empty or unknown, any will do.
	Aggregator string `json:"aggregator,omitempty"`
	// Proof is opaque. The device sends it back in the check-in.
	Proof []byte `json:"proof,omitempty"`
}

// Append appends the binary encoding.
func (a *Appointment) Append(out []byte) []byte {
	out = bigEndian.AppendUint32(out, a.DelayMs)
	out = bigEndian.AppendUint32(out, a.WindowMs)
	out = bigEndian.AppendUint32(out, a.RoundMs)
	return appendPrefixed(appendPrefixed(out, a.Aggregator), a.Proof)
}

// readAppointment copies Proof, so that a kept appointment does not retain the input.
func readAppointment(in *cryptobyte.String, a *Appointment) bool {
	ok := in.ReadUint32(&a.DelayMs) && in.ReadUint32(&a.WindowMs) && in.ReadUint32(&a.RoundMs) &&
		readString(in, &a.Aggregator) && readPrefixed(in, &a.Proof)
	a.Proof = bytes.Clone(a.Proof)
	return ok
}
