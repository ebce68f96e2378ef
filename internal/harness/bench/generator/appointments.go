package generator

import (
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
)

// newAppointmentSetter returns the function that gives a device that is always awake its first appointments.
func (g *generator) newAppointmentSetter() func(*simulatedDevice) {
	var demands []schedule.Demand
	for _, s := range g.population.studies {
		deviceCount := min(s.CohortSize, s.EnrolledCount)
		round := rotation.Round{
			Plan: rotation.Plan{CohortSize: uint32(deviceCount)}, DueMs: g.run.StartTimeMs + s.FirstOpenSeconds.ConvertToDuration().Milliseconds(), DurationMs: int64(s.getRoundMs()),
		}
		demands = append(demands, schedule.Demand{Round: round, DeviceCount: deviceCount})
	}
	var appointments []*schedule.FirstAppointments
	isClusterVersion4 := len(g.population.patients) > 0 && g.population.patients[0].keyPosition > 0
	for i, s := range g.population.studies {
		allocation := schedule.AllocateCapacity(demands[i], 0, schedule.ComputeLoad(demands[i], demands), make([]schedule.Server, len(g.run.Cluster.Aggregators)))
		limits := rotation.Limits{CohortSize: uint32(s.CohortSize), FirstOverbooking: allocation.FirstOverbooking}
		appointments = append(appointments, schedule.NewFirstAppointments(g.run.Cluster, s.created.ID, s.EnrolledCount, limits, demands[i].Round.DueMs, demands[i].Round.DurationMs))
		if !isClusterVersion4 {
			appointments[i].OmitAllowance()
		}
	}
	return func(d *simulatedDevice) {
		for _, m := range d.owner.memberships {
			if s := m.study; m.deviceMandate.position != 0 && d.window.IsUnlimited() && !g.run.ColdStart {
				d.schedule.SetAppointment(s.created.ID, appointments[s.Index].Get(m.deviceMandate.index, d.key.PublicKey().Fingerprint()), g.getFirstOpenTime(s))
			}
		}
	}
}
