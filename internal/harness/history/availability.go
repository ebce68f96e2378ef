package history

import (
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// The streams are above every study ID and mandate index, so they differ from those of seeded updates.
const (
	availabilityStream = 1<<32 + iota
	rankStream
	wakeClassStream
	wakeWindowStream
)

// convertToFraction maps uniform bits to a uniform value in [0, 1).
func convertToFraction(bits uint64) float64 { return float64(bits>>11) / (1 << 53) }

// PatientKey is the part of a patient's ID on which draws depend.
type PatientKey uint64

// GetPatientKey returns the key of a patient.
func GetPatientKey(id protocol.PatientID) PatientKey {
	return PatientKey(binary.BigEndian.Uint64(id[:]))
}

// RoundDraws derives the draws of one round, which generators and the checker
// repeat independently, and which no server knows.
type RoundDraws struct{ availabilityKey, rankKey uint64 }

// NewRoundDraws returns the draws of a round.
func NewRoundDraws(seed uint64, study uint32, round uint64) RoundDraws {
	return RoundDraws{deriveKey(seed, uint64(study), round, availabilityStream), deriveKey(seed, uint64(study), round, rankStream)}
}

// IsOnline reports whether the patient's device is online, which it is with probability availabilityFraction.
func (d RoundDraws) IsOnline(patient PatientKey, availabilityFraction float64) bool {
	return convertToFraction(deriveKey(d.availabilityKey, uint64(patient))) < availabilityFraction
}

// DrawRank returns a uniform value. The patients with the n lowest values are a uniform sample of size n.
func (d RoundDraws) DrawRank(patient PatientKey) uint64 { return deriveKey(d.rankKey, uint64(patient)) }
