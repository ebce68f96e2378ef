package schedule

import (
	"crypto/aes"
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Token is the content of the value with which an appointment's handshake can be declined.
type Token struct {
	StudyID, MandateIndex uint32
	IsStandby             bool
	// periodHash derives from the appointment's RoundMs.
	periodHash uint8
	// timeMs is the appointment's time modulo 2^32, with a nonce in the bits of tokenNonceMask.
	timeMs uint32
}

const tokenNonceMask = 1<<8 - 1

// standbyFlag precedes periodHash in the last word of an encrypted Token. The other 23 bits are zeros, as a check.
const standbyFlag = 1 << 8

// A token's validity is the same in every study, because an observer who has the token can measure it.
// That of a turn outlasts four retransmissions of a SYN on a congested link.
const standbyValidityMs, turnValidityMs = 7500, 20_000

// GetExpiry returns the last time at which the token is valid, and whether nowMs is near enough to its appointment.
// An observer who could replay a token later would learn the times of the study's rounds from the replies.
func (t Token) GetExpiry(nowMs int64) (expiryMs int64, isCurrent bool) {
	ageMs, validityMs := int64(int32(uint32(nowMs)-t.timeMs)), int64(turnValidityMs+tokenNonceMask)
	if t.IsStandby {
		validityMs = standbyValidityMs + tokenNonceMask
	}
	return nowMs - ageMs + validityMs, max(ageMs, -ageMs) <= validityMs
}

// MatchesPeriod reports whether the appointment was computed for rounds of periodMs. Any other has a wrong fallback.
func (t Token) MatchesPeriod(periodMs int64) bool { return t.periodHash == hashPeriod(periodMs) }

func hashPeriod(periodMs int64) uint8 {
	const prime = 251
	return uint8(periodMs % prime)
}

// AddTokens encrypts a Token for each of standbyCount appointments, or else for the turn, in a reply at nowMs.
func (k Key) AddTokens(appointment *protocol.Appointment, studyID, mandateIndex uint32, standbyCount, nowMs int64) {
	flags := uint32(hashPeriod(int64(appointment.RoundMs))) | uint32(min(standbyCount, 1))*standbyFlag
	appointment.StandbyToken = make([]byte, max(standbyCount, 1)*aes.BlockSize)
	for i := range uint32(max(standbyCount, 1)) {
		timeMs := (uint32(nowMs)+appointment.DelayMs+i*appointment.FallbackMs)&^tokenNonceMask | (appointment.DelayMs+i)&tokenNonceMask
		token := appointment.StandbyToken[i*aes.BlockSize:]
		for j, number := range [...]uint32{studyID, mandateIndex, timeMs, flags} {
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
	readWord := func(index int) uint32 { return binary.BigEndian.Uint32(plain[4*index:]) }
	flags := readWord(3)
	return Token{readWord(0), readWord(1), flags&standbyFlag != 0, uint8(flags), readWord(2)}, flags < 2*standbyFlag
}
