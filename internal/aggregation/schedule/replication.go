package schedule

import (
	"fmt"
	"slices"
)

// maxLoggedCount bounds the change log. A reader that falls behind it reads all entries again.
const maxLoggedCount = 1 << 17

// SyncCohortDivisor divides a cohort size into the number of changes at which an aggregator
// sends them at once. That bounds by how much aggregators together overfill a round.
const SyncCohortDivisor = 32

// changeLog lists the patients whose bookings changed, oldest first.
type changeLog struct {
	// start is the sequence number of patients[0]. The first is 1.
	start    uint64
	patients []uint32
}

func (l *changeLog) getEnd() uint64 { return l.start + uint64(len(l.patients)) }

func (l *changeLog) addPatient(patient uint32) {
	if len(l.patients) == maxLoggedCount {
		l.start, l.patients = l.start+maxLoggedCount/2, slices.Delete(l.patients, 0, maxLoggedCount/2)
	}
	l.patients = append(l.patients, patient)
}

// Cursor is a reader's progress through one Schedule. The zero Cursor has read nothing.
type Cursor struct {
	// Sequence is the next change to read.
	Sequence uint64
	// UnreadCount is the number of entries, from index 0, that the reader's initial scan has not reached.
	UnreadCount uint32
}

// ReadChanges returns up to maxCount records that a reader at cursor lacks, and the cursor after them.
func (s *Schedule) ReadChanges(cursor Cursor, maxCount int) ([]byte, Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cursor = s.resolveCursor(cursor)
	records := make([]byte, 0, RecordSize*min(s.countChanges(cursor), maxCount))
	for ; cursor.Sequence < s.changes.getEnd() && len(records)/RecordSize < maxCount; cursor.Sequence++ {
		patient := s.changes.patients[cursor.Sequence-s.changes.start]
		records = AppendRecord(records, patient, s.entries[patient].Booking)
	}
	for cursor.UnreadCount > 0 && len(records)/RecordSize < maxCount {
		if cursor.UnreadCount--; s.entries[cursor.UnreadCount].TimeMs != 0 {
			records = AppendRecord(records, cursor.UnreadCount, s.entries[cursor.UnreadCount].Booking)
		}
	}
	return records, cursor
}

// resolveCursor starts a new scan for a cursor that is outside the change log.
func (s *Schedule) resolveCursor(cursor Cursor) Cursor {
	if cursor.Sequence < s.changes.start || cursor.Sequence > s.changes.getEnd() || int(cursor.UnreadCount) > len(s.entries) {
		return Cursor{s.changes.getEnd(), uint32(len(s.entries))}
	}
	return cursor
}

// CountChanges returns an upper bound on the number of records that a reader at cursor lacks.
func (s *Schedule) CountChanges(cursor Cursor) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.countChanges(s.resolveCursor(cursor))
}

func (s *Schedule) countChanges(cursor Cursor) int {
	return int(s.changes.getEnd()-cursor.Sequence) + int(cursor.UnreadCount)
}

// MergeRecords adopts the records that supersede this schedule's entries. With
// isRelayed, they become changes that ReadChanges passes on to other readers.
func (s *Schedule) MergeRecords(records []byte, isRelayed bool) error {
	if len(records)%RecordSize != 0 {
		return fmt.Errorf("records has %d bytes, expected a multiple of %d", len(records), RecordSize)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return nil
	}
	for record := range slices.Chunk(records, RecordSize) {
		if patient, booking := ParseRecord([RecordSize]byte(record)); s.mergeBooking(patient, booking) && isRelayed {
			s.changes.addPatient(patient)
		}
	}
	return nil
}

// mergeBooking reports whether booking replaced the patient's entry.
func (s *Schedule) mergeBooking(patient uint32, booking Booking) bool {
	e := s.getEntry(patient)
	if !booking.supersedes(e.Booking) {
		return false
	}
	s.replaceEntry(e, e.replaceBooking(booking))
	s.changeCount++
	return true
}
