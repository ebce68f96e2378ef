package schedule

import (
	"crypto/aes"
	"encoding/binary"
	"math"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// A round's overbooking consists of standby devices, whose own turn is in a later round. One that is
// not needed therefore needs no new appointment, and can be declined without a TLS handshake.
const (
	// firstStandbyFactor times the cohort size are on standby for a study's first round,
	// whose attendance is unknown. The round then fills if half of the devices are online.
	firstStandbyFactor = 1.15
	// Standby appointments lie in this part of a window. They begin once attendance can be estimated.
	firstStandbyStart, standbyStart, standbyEnd = 0.1, 0.5, 1.05
	// stormAllowance is the part of a window's remaining devices that may revoke before they come.
	stormAllowance = 0.02
	leadUnitCount  = 4096
)

// getStandbyTime returns b.TimeMs if b has no standby appointment.
func (t Timing) getStandbyTime(b Booking) int64 {
	return b.TimeMs - int64(b.StandbyLead)*t.DurationMs/leadUnitCount
}

// setStandbyTime reports false if slot is too long before b.TimeMs.
func (t Timing) setStandbyTime(b *Booking, slot int, draw Draw) bool {
	start := standbyStart
	if t.Round == 0 && slot == 1 {
		start = firstStandbyStart
	}
	leadMs := b.TimeMs - t.getWindowTime(slot, start+draw.Time*(standbyEnd-start))
	lead := leadMs * leadUnitCount / t.DurationMs
	if lead > math.MaxUint16 || leadMs > maxDelayMs {
		return false
	}
	b.StandbyLead = uint16(lead)
	return true
}

func (p Plan) getStandbyLimit(slot int, attendance float64) int {
	if p.Round == 0 && slot == 1 {
		// Standby devices get only the connections that the cohorts leave unused.
		return int(max(min(firstStandbyFactor, 1/p.AssumedLoad-1), overbookingFactor-1) * float64(p.CohortSize))
	}
	return int(math.Ceil((overbookingFactor - 1) * float64(p.CohortSize) / attendance))
}

// addStandby puts a patient whose turn is in slot on standby, for the next round or for the one before that turn.
func (s *Schedule) addStandby(b *Booking, slot int, attendance float64, draw Draw) {
	for _, earlier := range [...]int{1, slot - 1} {
		if slot > 1 && s.counts.standby.getCount(earlier) < s.plan.getStandbyLimit(earlier, attendance) && s.plan.setStandbyTime(b, earlier, draw) {
			return
		}
	}
}

// NeedsStandby reports whether the latest round would admit a standby device.
func (s *Schedule) NeedsStandby(nowMs int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.needsStandby(nowMs)
}

func (s *Schedule) needsStandby(nowMs int64) bool {
	c := &s.counts
	return nowMs < c.OpenMs+c.scaleDuration(selectionEnd) && float64(c.selected)+(1-stormAllowance)*s.forecastRemaining(nowMs) < float64(s.getTurnCount())
}

// Token is the content of the value with which an appointment's handshake can be declined.
type Token struct {
	StudyID   uint32
	IsStandby bool
	// timeMs is the appointment's time modulo 2^32, with a nonce in the bits of tokenNonceMask.
	timeMs uint32
}

const tokenNonceMask = 1<<8 - 1

// IsCurrent reports whether nowMs is near the token's appointment. An observer who could
// replay a token later would learn the times of the study's rounds from the replies.
func (t Token) IsCurrent(nowMs int64, durationMs uint32) bool {
	ageMs := int64(int32(uint32(nowMs) - t.timeMs))
	return max(ageMs, -ageMs) <= int64(durationMs/4)+tokenNonceMask
}

// AddToken encrypts a Token into the appointment, with the patient as a further nonce, and 31 zero bits as a check.
func (k Key) AddToken(appointment *protocol.Appointment, studyID, patient uint32, b Booking) {
	timeMs := (uint32(b.TimeMs)-appointment.FallbackMs)&^tokenNonceMask | appointment.DelayMs&tokenNonceMask
	token := make([]byte, aes.BlockSize)
	for i, number := range [...]uint32{studyID, patient, timeMs, min(appointment.FallbackMs, 1)} {
		binary.BigEndian.PutUint32(token[4*i:], number)
	}
	k.block.Encrypt(token, token)
	appointment.StandbyToken = token
}

// ParseToken is the inverse of AddToken.
func (k Key) ParseToken(encrypted []byte) (Token, bool) {
	if len(encrypted) != aes.BlockSize {
		return Token{}, false
	}
	var plain [aes.BlockSize]byte
	k.block.Decrypt(plain[:], encrypted)
	kind := binary.BigEndian.Uint32(plain[12:])
	return Token{binary.BigEndian.Uint32(plain[:]), kind == 1, binary.BigEndian.Uint32(plain[8:])}, kind <= 1
}
