package protocol

import (
	"bytes"
	"encoding/hex"

	"golang.org/x/crypto/cryptobyte"
)

// Appointment tells a device when and where to check in next for a study.
type Appointment struct {
	// DelayMs is the time from the reply to the check-in. It needs no jitter.
	DelayMs uint32 `json:"delay_ms"`
	// WindowMs is how much later the check-in may be. After that, the appointment is missed.
	WindowMs uint32 `json:"window_ms"`
	// RoundMs is the interval at which to repeat a missed appointment. It is about the study's round duration.
	RoundMs uint32 `json:"round_ms"`
	// Aggregator is the name of the server to try first. If it is empty or unknown, any will do.
	Aggregator string `json:"aggregator,omitempty"`
	// Proof is opaque. The device sends it back in the check-in.
	Proof []byte `json:"proof,omitempty"`
	// FallbackMs is positive in a standby appointment, which selects the device only if
	// its round is short. A device that is not selected has its next appointment this much later.
	FallbackMs uint32 `json:"fallback_ms,omitempty"`
	// StandbyToken is encrypted, because a handshake carries it in the clear. It applies only near the appointment.
	// In a SessionReply it may be several tokens, one for each of as many standby appointments: see GetFallback.
	StandbyToken []byte `json:"standby_token,omitempty"`
}

// StandbyTokenSize is the size of each token in Appointment.StandbyToken.
const StandbyTokenSize = 16

// GetStandbyToken returns the token to offer at the appointment. It may be empty.
func (a *Appointment) GetStandbyToken() []byte {
	return a.StandbyToken[:min(len(a.StandbyToken), StandbyTokenSize)]
}

// GetFallback returns the appointment that follows a standby appointment without a reply.
// Its delay counts from the time of a. It is on standby too while tokens remain.
func (a *Appointment) GetFallback() Appointment {
	next := *a
	if next.DelayMs, next.StandbyToken = a.FallbackMs, a.StandbyToken[len(a.GetStandbyToken()):]; len(next.StandbyToken) == 0 {
		next.FallbackMs, next.StandbyToken = 0, nil
	}
	return next
}

// IdleHeader is an optional header of a device's request: the expected milliseconds until its next
// request on the connection. An aggregator that is short of descriptors keeps the connections with the lowest values.
const IdleHeader = "Fedfence-Idle"

// standbyPrefix begins the ALPN name of a standby token.
const standbyPrefix = "standby/"

// FormatStandbyProtocol returns the ALPN name that a device may offer last at the appointment, once. An aggregator
// that does not need the device, or whose link has no capacity for it, then ends the connection before the key exchange.
func FormatStandbyProtocol(token []byte) string { return standbyPrefix + hex.EncodeToString(token) }

// FindStandbyToken returns the token of the first standby ALPN name in the bytes of a ClientHello, or nil.
// It need not parse the message, because the aggregator authenticates the token.
func FindStandbyToken(clientHello []byte) []byte {
	start := bytes.Index(clientHello, []byte(standbyPrefix))
	if start < 1 {
		return nil
	}
	var name []byte
	if in := cryptobyte.String(clientHello[start-1:]); !readPrefixed(&in, &name) || len(name) < len(standbyPrefix) {
		return nil
	}
	token, err := hex.AppendDecode(nil, name[len(standbyPrefix):])
	if err != nil {
		return nil
	}
	return token
}

// Append appends the binary encoding.
func (a *Appointment) Append(out []byte) []byte {
	out = bigEndian.AppendUint32(out, a.DelayMs)
	out = bigEndian.AppendUint32(out, a.WindowMs)
	out = bigEndian.AppendUint32(out, a.RoundMs)
	out = appendPrefixed(appendPrefixed(out, a.Aggregator), a.Proof)
	return appendPrefixed(bigEndian.AppendUint32(out, a.FallbackMs), a.StandbyToken)
}

// readAppointment copies its bytes, so that a kept appointment does not retain the input.
func readAppointment(in *cryptobyte.String, a *Appointment) bool {
	ok := in.ReadUint32(&a.DelayMs) && in.ReadUint32(&a.WindowMs) && in.ReadUint32(&a.RoundMs) &&
		readString(in, &a.Aggregator) && readPrefixed(in, &a.Proof) && in.ReadUint32(&a.FallbackMs) && readPrefixed(in, &a.StandbyToken)
	a.Proof, a.StandbyToken = bytes.Clone(a.Proof), append([]byte(nil), a.StandbyToken...)
	return ok
}
