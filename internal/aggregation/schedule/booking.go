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
	// flagAttended marks a check-in in the round of its appointment.
	flagAttended
	// flagLate marks any other due check-in of an always-on device, and flagUnscheduled that of a device with execution windows.
	flagLate
	flagUnscheduled
	// flagExpiresFirst marks a mandate whose coverage ends before Booking.TimeMs.
	flagExpiresFirst
	// flagMayExhaustBudget marks a selection that may be the last that the patient's budget allows.
	flagMayExhaustBudget
	// flagRarelyAwake marks a device that comes at an unknown time after Booking.TimeMs.
	flagRarelyAwake
	// flagHasWindows marks any device that is not always on.
	flagHasWindows
)

// Booking is one patient's next appointment in one study. Copies at aggregators,
// on disk and on devices converge, because all order bookings with supersedes.
type Booking struct {
	// TimeMs is the ledger time of the appointment, or 0 if there is none.
	TimeMs int64
	// Round is the number of the study's latest round when the booking was made.
	Round uint32
	// TurnCount is the number of the patient's selections, plus the turns that passed before the first mandate or are no longer owed.
	TurnCount uint32
	// SelectionCount is the number of the patient's selections. It saturates.
	SelectionCount uint16
	// Revision counts the patient's bookings during Round.
	Revision uint8
	Flags    Flags
	// AbsencePercent is the study's measured absence, from which an aggregator resumes after a restart or an outage.
	AbsencePercent uint8
}

// isAssumed reports whether no check-in has made the booking: it is empty, or one of FirstAppointments.
func (b Booking) isAssumed() bool { return b.Round == 0 && b.Revision == 0 }

func (b Booking) isSelectedIn(round uint32) bool {
	return b.Round == round && b.Flags&flagSelected != 0
}

// supersedes orders concurrent bookings so that a patient who checks in at several
// aggregators gains nothing: a selection is never forgotten, and the later time applies.
func (b Booking) supersedes(other Booking) bool {
	return cmp.Or(
		cmp.Compare(b.Round, other.Round), cmp.Compare(b.Flags&flagSelected, other.Flags&flagSelected),
		cmp.Compare(b.Revision, other.Revision), cmp.Compare(b.TimeMs, other.TimeMs),
	) > 0
}

// mergeWith returns the later booking. It keeps the higher TurnCount, because a stale aggregator or a file of format 1 may have made that booking.
func (b Booking) mergeWith(other Booking) Booking {
	if other.supersedes(b) {
		b, other = other, b
	}
	if b.Flags&flagSelected != 0 && b.Round > other.Round && !other.isAssumed() {
		other.TurnCount++ // The count of an earlier round cannot include this selection.
	}
	b.TurnCount = max(b.TurnCount, other.TurnCount)
	return b
}

// RecordSize is the size of an encoded patient index and Booking. A record of format 1 has Format1RecordSize.
const RecordSize, Format1RecordSize = 23, 20

const timeBitCount = 48

// AppendRecord appends the encoding of a patient's booking.
func AppendRecord(out []byte, patient uint32, b Booking) []byte {
	out = binary.BigEndian.AppendUint32(out, patient)
	out = binary.BigEndian.AppendUint64(out, uint64(b.SelectionCount)<<timeBitCount|uint64(b.TimeMs))
	out = binary.BigEndian.AppendUint32(out, b.Round)
	return binary.BigEndian.AppendUint32(append(out, b.Revision, byte(b.Flags), b.AbsencePercent), b.TurnCount)
}

// ParseRecord is the inverse of AppendRecord. In format 1, which counts no turns, all patients are at the level.
func ParseRecord(record []byte) (patient uint32, b Booking) {
	b = Booking{
		SelectionCount: binary.BigEndian.Uint16(record[4:]), TimeMs: int64(binary.BigEndian.Uint64(record[4:]) % (1 << timeBitCount)),
		Round: binary.BigEndian.Uint32(record[12:]), Revision: record[16], Flags: Flags(record[17]),
	}
	if len(record) != Format1RecordSize {
		b.AbsencePercent, b.TurnCount = record[18], binary.BigEndian.Uint32(record[19:])
	}
	return binary.BigEndian.Uint32(record), b
}
