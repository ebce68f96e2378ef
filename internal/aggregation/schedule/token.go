package schedule

import (
	"crypto/aes"
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Token is the content of the value with which an appointment's handshake can be declined.
type Token struct {
	StudyID   uint32
	IsStandby bool
	// HasDistantTurn is set for a standby device whose turn is after the next round.
	HasDistantTurn bool
	// timeMs is the appointment's time modulo 2^32, with a nonce in the bits of tokenNonceMask.
	timeMs uint32
}

const tokenNonceMask = 1<<8 - 1

// Kinds of appointments in an encrypted Token.
const (
	turnKind uint32 = iota
	standbyKind
	distantStandbyKind
)

// standbyValidityMs is the same in every study, because an observer who has a standby token can measure it.
const standbyValidityMs = 7500

// GetExpiry returns the last time at which the token is valid, and whether nowMs is near enough to its appointment.
// An observer who could replay a token later would learn the times of the study's rounds from the replies.
func (t Token) GetExpiry(nowMs int64, durationMs uint32) (expiryMs int64, isCurrent bool) {
	ageMs, validityMs := int64(int32(uint32(nowMs)-t.timeMs)), int64(durationMs/4)+tokenNonceMask
	if t.IsStandby {
		validityMs = standbyValidityMs + tokenNonceMask
	}
	return nowMs - ageMs + validityMs, max(ageMs, -ageMs) <= validityMs
}

// AddTokens encrypts a Token for each standby appointment, or else for the turn, in a reply at nowMs.
// The patient is a further nonce, and 30 zero bits are a check.
func (k Key) AddTokens(appointment *protocol.Appointment, studyID, patient uint32, standby Standby, nowMs int64) {
	if standby.NeedsReply {
		return
	}
	standbyCount := min(standby.Count, int(appointment.FallbackMs))
	appointment.StandbyToken = make([]byte, max(standbyCount, 1)*aes.BlockSize)
	for i := range max(standbyCount, 1) {
		timeMs := (uint32(nowMs)+appointment.DelayMs+uint32(i)*appointment.FallbackMs)&^tokenNonceMask | appointment.DelayMs&tokenNonceMask
		kind := turnKind
		if leadMs := int64(standbyCount-i) * int64(appointment.FallbackMs); 2*leadMs > 3*int64(appointment.RoundMs) {
			kind = distantStandbyKind
		} else if leadMs > 0 {
			kind = standbyKind
		}
		token := appointment.StandbyToken[i*aes.BlockSize:]
		for j, number := range [...]uint32{studyID, patient, timeMs, kind} {
			binary.BigEndian.PutUint32(token[4*j:], number)
		}
		k.block.Encrypt(token, token)
	}
}

// ParseToken is the inverse of AddTokens.
func (k Key) ParseToken(encrypted []byte) (Token, bool) {
	if len(encrypted) != aes.BlockSize {
		return Token{}, false
	}
	var plain [aes.BlockSize]byte
	k.block.Decrypt(plain[:], encrypted)
	kind := binary.BigEndian.Uint32(plain[12:])
	return Token{
		StudyID: binary.BigEndian.Uint32(plain[:]), IsStandby: kind != turnKind, HasDistantTurn: kind == distantStandbyKind,
		timeMs: binary.BigEndian.Uint32(plain[8:]),
	}, kind <= distantStandbyKind
}
