package schedule

import (
	"crypto/sha256"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// FirstAppointments are those that a study's patients prefer if they check in before its
// first round. In a benchmark cluster the aggregators and the load generators both compute
// them, which spares the setup millions of check-ins. Their key is therefore public.
type FirstAppointments struct {
	// AssumedLoad is that of the study's Allocation. A higher value only omits standby appointments.
	AssumedLoad float64

	key           Key
	studyID       uint32
	aggregators   []protocol.Server
	plan          Plan
	enrolledCount int
}

// NewBenchmarkKey returns the key of a benchmark cluster.
func NewBenchmarkKey(cluster protocol.ClusterID) Key { return NewKey(sha256.Sum256(cluster[:])) }

// NewFirstAppointments returns the first appointments of a study with enrolledCount patients, which starts at ledger time startTimeMs.
func NewFirstAppointments(cluster *protocol.Cluster, studyID, cohortSize, durationMs uint32, enrolledCount int, startTimeMs int64) *FirstAppointments {
	return &FirstAppointments{
		key: NewBenchmarkKey(cluster.ID), studyID: studyID, aggregators: cluster.Aggregators, enrolledCount: enrolledCount,
		plan: Plan{Timing: Timing{NextOpenMs: startTimeMs, DurationMs: int64(durationMs), PeriodMs: int64(durationMs), DriftMs: assumedDriftMs}, CohortSize: int(cohortSize)},
	}
}

// Get returns the appointment of a mandate's device. Its delay counts from the study's start time.
func (f *FirstAppointments) Get(mandateIndex uint32, device protocol.ID) protocol.Appointment {
	draw, plan := f.key.ComputeDraw(device, 0), f.plan
	plan.AssumedLoad = f.AssumedLoad
	turnMs := f.getTurnTime(draw)
	standby := plan.planStandby(turnMs, plan.getStandbyRate(f.getLevel(), float64(f.enrolledCount)), draw, true)
	appointment := plan.NewAppointment(turnMs, standby, plan.NextOpenMs)
	appointment.Aggregator = f.aggregators[int(draw.Server*float64(len(f.aggregators)))].Name
	f.key.AddTokens(&appointment, f.studyID, mandateIndex, standby, plan.NextOpenMs)
	return appointment
}

// AddBookings adds to s the bookings that correspond to the results of Get. devices is indexed by mandate.
func (f *FirstAppointments) AddBookings(s *Schedule, devices []protocol.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for index, device := range devices {
		s.mergeBooking(uint32(index), Booking{TimeMs: f.getTurnTime(f.key.ComputeDraw(device, 0))}, false)
	}
}

func (f *FirstAppointments) getLevel() level {
	return level{rate: min(float64(f.plan.CohortSize)/float64(f.enrolledCount), 1)}
}

func (f *FirstAppointments) getTurnTime(draw Draw) int64 {
	if f.enrolledCount <= f.plan.CohortSize {
		return f.plan.getUncontendedTime(f.enrolledCount, draw.Time)
	}
	return f.plan.getTurnTime(f.getLevel().findPreferredTurn(f.plan.Timing, 0, 0, draw))
}
