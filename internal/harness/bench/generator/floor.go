package generator

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/floor"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// prepareFloor starts the devices of the initial members. The floor has
// no mandates, so a device presents its patient's index as the mandate index.
func (g *generator) prepareFloor() {
	var studies []setup.Study
	for _, s := range g.plan.Studies {
		studies = append(studies, setup.Study{ID: floor.GetStudyID(s.Study)})
	}
	g.population = newPopulation(g.plan, studies)
	for _, s := range g.population.studies {
		for i, member := range s.Members[:s.InitialCount] {
			s.memberships[i].deviceMandate = deviceMandate{position: 1, index: member}
		}
	}
	g.startDevices(func(d *simulatedDevice) {
		for _, m := range d.owner.memberships {
			d.schedule.SetAppointment(g.getFloorAppointment(m, 0))
		}
	})
}

// getFloorAppointment returns the arguments of SetAppointment for the first turn after a round. The floor gives no appointments.
func (g *generator) getFloorAppointment(m *membership, afterRound uint64) (uint32, protocol.Appointment, time.Time) {
	s := m.study
	return s.created.ID, protocol.Appointment{RoundMs: s.getRoundMs()}, g.getFirstOpenTime(s).Add(g.plan.FindFloorTurn(s.Study, m.patient.index, afterRound))
}
