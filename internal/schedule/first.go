package schedule

import (
	"crypto/sha256"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// FirstAppointments are those that a study's patients get if they check in, in the
// order of their indexes, before its first round. In a benchmark cluster the
// aggregators and the load generators both compute them, which spares the setup
// millions of check-ins. Their key is therefore public.
type FirstAppointments struct {
	key                                   Key
	aggregators                           []protocol.Server
	timing                                Timing
	cohortSize, firstLimit, enrolledCount int
}

// NewFirstAppointments returns the first appointments of a study with enrolledCount patients.
func NewFirstAppointments(cluster *protocol.Cluster, cohortSize, durationMs uint32, enrolledCount int) *FirstAppointments {
	return &FirstAppointments{
		key: NewKey(sha256.Sum256(cluster.ID[:])), aggregators: cluster.Aggregators,
		timing:     Timing{DurationMs: int64(durationMs), PeriodMs: int64(durationMs)},
		cohortSize: int(cohortSize), firstLimit: getBookingLimit(overbookingFactor*float64(cohortSize), initialAttendance), enrolledCount: enrolledCount,
	}
}

// Get returns the appointment of a mandate's device. Its delay counts from the study's start time.
func (f *FirstAppointments) Get(mandateIndex uint32, device protocol.ID) protocol.Appointment {
	draw := f.key.ComputeDraw(device, 0)
	return f.timing.NewAppointment(f.getOffsetMs(mandateIndex, draw), 0, f.aggregators[int(draw.Server*float64(len(f.aggregators)))].Name)
}

// AddBookings adds to s the bookings that correspond to the results of Get. devices is indexed by mandate.
func (f *FirstAppointments) AddBookings(s *Schedule, devices []protocol.ID, startTimeMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for index, device := range devices {
		s.mergeBooking(uint32(index), Booking{TimeMs: startTimeMs + f.getOffsetMs(uint32(index), f.key.ComputeDraw(device, 0))})
	}
}

func (f *FirstAppointments) getOffsetMs(mandateIndex uint32, draw Draw) int64 {
	if f.enrolledCount <= f.cohortSize {
		return f.timing.getUncontendedTime(f.enrolledCount, draw.Time)
	}
	slot := 1
	if rank := int(mandateIndex) - f.firstLimit; rank >= 0 {
		slot = 2 + rank/f.cohortSize
	}
	return f.timing.getWindowTime(slot, draw.Time)
}
