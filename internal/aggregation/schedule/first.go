package schedule

import (
	"crypto/sha256"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// FirstAppointments are those that a study's patients get if they check in, in
// a fixed pseudorandom order, before its first round. In a benchmark cluster the
// aggregators and the load generators both compute them, which spares the setup
// millions of check-ins. Their key is therefore public.
type FirstAppointments struct {
	// AssumedLoad is that of the study's Allocation. A higher value only omits standby appointments.
	AssumedLoad float64

	key                       Key
	studyID                   uint32
	aggregators               []protocol.Server
	timing                    Timing
	cohortSize, enrolledCount int
	// ranks holds the order of the check-ins, by mandate index.
	ranks []uint32
}

// NewBenchmarkKey returns the key of FirstAppointments.
func NewBenchmarkKey(cluster protocol.ClusterID) Key { return NewKey(sha256.Sum256(cluster[:])) }

// NewFirstAppointments returns the first appointments of a study with enrolledCount patients.
func NewFirstAppointments(cluster *protocol.Cluster, studyID, cohortSize, durationMs uint32, enrolledCount int) *FirstAppointments {
	return &FirstAppointments{
		key: NewBenchmarkKey(cluster.ID), studyID: studyID, aggregators: cluster.Aggregators,
		timing:     Timing{DurationMs: int64(durationMs), PeriodMs: int64(durationMs)},
		cohortSize: int(cohortSize), enrolledCount: enrolledCount, ranks: shuffleRanks(enrolledCount),
	}
}

// shuffleRanks spreads consecutive mandates, which belong to one load generator, over the rounds.
// A greater count changes at most one earlier rank per added mandate, so an aggregator
// that has seen a few later grants still agrees with the generators on the others.
func shuffleRanks(count int) []uint32 {
	random, ranks := rand.NewPCG(0, 0), make([]uint32, count)
	for i := range ranks {
		j := random.Uint64() % uint64(i+1)
		ranks[i] = ranks[j]
		ranks[j] = uint32(i)
	}
	return ranks
}

// Get returns the appointment of a mandate's device. Its delay counts from the study's start time.
func (f *FirstAppointments) Get(mandateIndex uint32, device protocol.ID) protocol.Appointment {
	draw := f.key.ComputeDraw(device, 0)
	booking := f.getBooking(mandateIndex, draw)
	appointment := f.timing.NewAppointment(booking, 0, f.aggregators[int(draw.Server*float64(len(f.aggregators)))].Name)
	f.key.AddToken(&appointment, f.studyID, mandateIndex, booking)
	return appointment
}

// AddBookings adds to s the bookings that correspond to the results of Get. devices is indexed by mandate.
func (f *FirstAppointments) AddBookings(s *Schedule, devices []protocol.ID, startTimeMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for index, device := range devices {
		booking := f.getBooking(uint32(index), f.key.ComputeDraw(device, 0))
		booking.TimeMs += startTimeMs
		s.mergeBooking(uint32(index), booking)
	}
}

// getBooking returns a booking whose time counts from the study's start.
func (f *FirstAppointments) getBooking(mandateIndex uint32, draw Draw) Booking {
	if f.enrolledCount <= f.cohortSize {
		return Booking{TimeMs: f.timing.getUncontendedTime(f.enrolledCount, draw.Time)}
	}
	plan := Plan{Timing: f.timing, CohortSize: f.cohortSize}
	rank := int(f.ranks[mandateIndex])
	slot, firstStandbyEnd := 1+rank/f.cohortSize, f.cohortSize+plan.getStandbyLimit(1, initialAttendance)
	b := Booking{TimeMs: plan.getTurnTime(slot, draw.Time)}
	switch {
	case slot == 1:
	case rank < firstStandbyEnd:
		if plan.AssumedLoad = f.AssumedLoad; rank < f.cohortSize+plan.getStandbyLimit(1, initialAttendance) {
			plan.setStandbyTime(&b, 1, draw)
		}
	case rank < max((slot-1)*f.cohortSize, firstStandbyEnd)+plan.getStandbyLimit(slot-1, initialAttendance):
		plan.setStandbyTime(&b, slot-1, draw)
	}
	return b
}
