package schedule

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// GetSyncIntervalMs returns how often aggregators exchange the bookings of a study. That bounds by how much they overbook together.
func GetSyncIntervalMs(durationMs int64) int64 { return min(max(durationMs/64, 25), 250) }

// TakeChanges returns the patients whose bookings other aggregators need since the last call.
func (s *Schedule) TakeChanges() (patients []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	patients, s.changes = s.changes, nil
	return patients
}

// ListPatients returns every patient who may have a booking.
func (s *Schedule) ListPatients() *roaring.Bitmap {
	s.mu.Lock()
	defer s.mu.Unlock()
	return roaring.Flip(roaring.New(), 0, uint64(len(s.entries)))
}

// TakeRecords removes up to maxCount of patients, which must not be empty, and returns their records.
func (s *Schedule) TakeRecords(patients *roaring.Bitmap, maxCount int) (records []byte) {
	taken := make([]uint32, min(int(patients.GetCardinality()), maxCount))
	patients.ManyIterator().NextMany(taken)
	patients.RemoveRange(0, uint64(taken[len(taken)-1])+1)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, patient := range taken {
		if int(patient) < len(s.entries) && !s.entries[patient].isAssumed() {
			records = AppendRecord(records, patient, s.entries[patient].Booking)
		}
	}
	return records
}

// MergeRecords adopts the records that supersede this schedule's entries. With isRelayed, TakeChanges passes them on.
func (s *Schedule) MergeRecords(records []byte, recordSize int, isRelayed bool) error {
	if len(records)%recordSize != 0 {
		return fmt.Errorf("records has %d bytes, expected a multiple of %d", len(records), recordSize)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for record := range slices.Chunk(records, recordSize) {
		if patient, booking := ParseRecord(record); !s.isClosed {
			s.mergeBooking(patient, booking, isRelayed)
		}
	}
	s.refreshStaleLevel(1)
	return nil
}

func (s *Schedule) mergeBooking(patient uint32, booking Booking, isRelayed bool) {
	if h := &s.history; booking.Round > h.attendanceRound {
		h.attendance, h.attendanceRound = 1-float64(booking.AbsencePercent)/100, booking.Round
	}
	if e := s.getEntry(patient); e.mergeWith(booking) != e.Booking {
		s.detectStaleLevel(e, booking)
		s.replaceBooking(e, e.mergeWith(booking))
		if s.changeCount++; isRelayed {
			s.changes = append(s.changes, patient)
		}
	}
}
