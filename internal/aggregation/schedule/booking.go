package schedule

import (
	"cmp"
	"encoding/binary"
)

// Flags describe the check-in at which a booking was made.
type Flags uint8

const (
	// flagSelected marks a patient who is in the cohort of Booking.Round.
	flagSelected Flags = 1 << iota
	// flagAttended marks a check-in that kept its appointment in the round's first half.
	flagAttended
	// flagLateInFirstHalf and flagLateInSecondHalf mark a check-in that missed its appointment.
	flagLateInFirstHalf
	flagLateInSecondHalf
	// flagExpiresFirst marks a mandate whose coverage ends before Booking.TimeMs.
	flagExpiresFirst
	// flagMayExhaustBudget marks a selection that may be the last that the patient's budget allows.
	flagMayExhaustBudget
)

// Booking is one patient's next appointment in one study. Copies at aggregators,
// on disk and on devices converge, because all order bookings with supersedes.
type Booking struct {
	// TimeMs is the ledger time of the appointment, or 0 if there is none.
	TimeMs int64
	// Round is the number of the study's latest round when the booking was made.
	Round uint32
	// Revision counts the patient's bookings during Round.
	Revision uint8
	Flags    Flags
	// StandbyLead, if not 0, is how long before TimeMs the patient is on standby, in leadUnitCount-ths of a round.
	StandbyLead uint16
	// SelectionCount is the number of rounds that have selected the patient. It saturates.
	SelectionCount uint16
}

// supersedes orders concurrent bookings so that a patient who checks in at several
// aggregators gains nothing: a selection is never forgotten, and the later time applies.
func (b Booking) supersedes(other Booking) bool {
	return cmp.Or(
		cmp.Compare(b.Round, other.Round), cmp.Compare(b.Flags&flagSelected, other.Flags&flagSelected),
		cmp.Compare(b.Revision, other.Revision), cmp.Compare(b.TimeMs, other.TimeMs),
	) > 0
}

// RecordSize is the size of an encoded patient index and Booking.
const RecordSize = 20

const timeBitCount = 48

// AppendRecord appends the encoding of a patient's booking.
func AppendRecord(out []byte, patient uint32, b Booking) []byte {
	out = binary.BigEndian.AppendUint32(out, patient)
	out = binary.BigEndian.AppendUint64(out, uint64(b.SelectionCount)<<timeBitCount|uint64(b.TimeMs))
	out = binary.BigEndian.AppendUint32(out, b.Round)
	return binary.BigEndian.AppendUint16(append(out, b.Revision, byte(b.Flags)), b.StandbyLead)
}

// ParseRecord is the inverse of AppendRecord.
func ParseRecord(record [RecordSize]byte) (patient uint32, b Booking) {
	return binary.BigEndian.Uint32(record[:]), Booking{
		SelectionCount: binary.BigEndian.Uint16(record[4:]),
		TimeMs:         int64(binary.BigEndian.Uint64(record[4:]) % (1 << timeBitCount)), Round: binary.BigEndian.Uint32(record[12:]),
		Revision: record[16], Flags: Flags(record[17]), StandbyLead: binary.BigEndian.Uint16(record[18:]),
	}
}
