package schedule

import (
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// FirstAppointments are those that a benchmark cluster gives to check-ins before a study's first round.
// Load generators compute them, which spares the setup millions of check-ins.
type FirstAppointments struct {
	key        Key
	studyID    uint32
	allocation Allocation
	round      rotation.Round
}

// NewFirstAppointments returns the first appointments of a study that starts at ledger time startTimeMs.
func NewFirstAppointments(cluster *protocol.Cluster, studyID uint32, enrolledCount int, limits rotation.Limits, startTimeMs, durationMs int64) *FirstAppointments {
	plan := rotation.ComputeEvenPlan(enrolledCount, limits)
	plan.AllowanceMs = rotation.MinAllowanceMs
	var allocation Allocation
	for _, server := range cluster.Aggregators {
		allocation.addShare(server.Name, 1, false)
	}
	return &FirstAppointments{NewBenchmarkKey(cluster.ID), studyID, allocation, rotation.Round{Plan: plan, DueMs: startTimeMs, OpenMs: startTimeMs, DurationMs: durationMs}}
}

// OmitAllowance is for the aggregators of cluster versions 1 to 3, which open each round as soon as the previous one is published.
func (f *FirstAppointments) OmitAllowance() {
	f.round.AllowanceMs = 1 // 0 selects the largest allowance.
}

// Get returns the appointment of a mandate's device. Its delay counts from the study's start time.
func (f *FirstAppointments) Get(mandateIndex uint32, device protocol.ID) protocol.Appointment {
	draw, startMs := f.key.ComputeDraw(device), f.round.OpenMs
	times := rotation.ChooseAppointment(f.round, rotation.CheckIn{
		Patient: rotation.Patient{Index: mandateIndex}, AlignmentPhase: draw.Phase, TimeMs: startMs - 1, GrantCount: f.round.CoveredCount,
	})
	appointment := EncodeAppointment(f.round, times, startMs)
	appointment.Aggregator = f.allocation.ChooseServer(draw)
	f.key.AddTokens(&appointment, f.studyID, mandateIndex, times.StandbyCount, startMs)
	return appointment
}
