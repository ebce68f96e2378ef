package schedule

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// FirstAppointments are those that a study's patients get if they check in, in
// a fixed pseudorandom order, before its first round. In a study that aligns turns, they
// are each phase's next turn, as at any later time. In a benchmark cluster the
// aggregators and the load generators both compute them, which spares the setup
// millions of check-ins. Their key is therefore public.
type FirstAppointments struct {
	// AssumedLoad is that of the study's Allocation. A higher value only omits standby appointments.
	AssumedLoad float64
	// StartTimeMs is the study's start time.
	StartTimeMs int64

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

// ListAlignedTurns returns the times at which a device has its turns if none is displaced, up to endMs.
// All times count from the study's start. It reports false if the study does not align turns.
func (f *FirstAppointments) ListAlignedTurns(device protocol.ID, endMs int64) (timesMs []int64, isAligned bool) {
	a, isAligned := Plan{Timing: f.timing, CohortSize: f.cohortSize}.getAlignment(f.enrolledCount)
	a.NextOpenMs = f.StartTimeMs
	for timeMs := int64(math.MinInt64); isAligned; timesMs = append(timesMs, timeMs-f.StartTimeMs) {
		draw := f.key.ComputeDraw(device, uint32(len(timesMs)))
		if timeMs = a.getTurnTime(a.findTurn(draw.Phase, draw, timeMs)); timeMs-f.StartTimeMs > endMs {
			break
		}
	}
	return timesMs, isAligned
}

// AddBookings adds to s the bookings that correspond to the results of Get. devices is indexed by mandate.
func (f *FirstAppointments) AddBookings(s *Schedule, devices []protocol.ID, startTimeMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.StartTimeMs = startTimeMs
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
	// index counts the turns before the patient's, and rank only those that are first turns.
	index, fraction := int(f.ranks[mandateIndex]), draw.Time
	rank := index
	if a, isAligned := plan.getAlignment(f.enrolledCount); isAligned {
		a.NextOpenMs = f.StartTimeMs
		slot, alignedFraction := a.findTurn(draw.Phase, draw, math.MinInt64)
		index, fraction = (slot-1)*f.cohortSize+int(alignedFraction*float64(f.cohortSize)), alignedFraction
		rank = a.countFirstTurns(index)
	}
	slot, firstStandbyEnd := 1+index/f.cohortSize, f.cohortSize+plan.getStandbyLimit(1, initialAttendance)
	b := Booking{TimeMs: plan.getTurnTime(slot, fraction), Phase: draw.Phase}
	switch {
	case slot == 1:
	case rank < firstStandbyEnd:
		if plan.AssumedLoad = f.AssumedLoad; rank < f.cohortSize+plan.getStandbyLimit(1, initialAttendance) {
			plan.setStandbyTime(&b, 1, draw)
		}
	case index < max((slot-1)*f.cohortSize, firstStandbyEnd)+plan.getStandbyLimit(slot-1, initialAttendance):
		plan.setStandbyTime(&b, slot-1, draw)
	}
	return b
}
