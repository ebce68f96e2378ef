package generator

import (
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
)

// newAppointmentSetter returns the function that gives a device that is always awake its first appointments.
func (g *generator) newAppointmentSetter() func(*simulatedDevice) {
	var demands []schedule.Demand
	for _, s := range g.population.studies {
		durationMs := int64(s.getRoundMs())
		timing := schedule.Timing{NextOpenMs: s.FirstOpenSeconds.ConvertToDuration().Milliseconds(), DurationMs: durationMs, PeriodMs: durationMs}
		demands = append(demands, schedule.Demand{Timing: timing, DeviceCount: min(s.CohortSize, s.EnrolledCount)})
	}
	var appointments []*schedule.FirstAppointments
	for i, s := range g.population.studies {
		first := schedule.NewFirstAppointments(g.run.Cluster, s.created.ID, uint32(s.CohortSize), s.getRoundMs(), s.EnrolledCount, g.run.StartTimeMs+demands[i].NextOpenMs)
		first.AssumedLoad = schedule.AllocateCapacity(demands[i], 0, schedule.ComputeLoad(demands[i], demands), make([]schedule.Server, len(g.run.Cluster.Aggregators))).AssumedLoad
		appointments = append(appointments, first)
	}
	return func(d *simulatedDevice) {
		for _, m := range d.owner.memberships {
			if s := m.study; m.deviceMandate.position != 0 && d.window.IsUnlimited() && !g.run.ColdStart {
				d.schedule.SetAppointment(s.created.ID, appointments[s.Index].Get(m.deviceMandate.index, d.key.PublicKey().Fingerprint()), g.getFirstOpenTime(s))
			}
		}
	}
}
