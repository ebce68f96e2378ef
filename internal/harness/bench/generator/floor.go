package generator

import (
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/floor"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// prepareFloor schedules the check-ins of the floor's fixed rounds. The floor has
// no mandates, so a device presents its patient's index as the mandate index.
func (g *generator) prepareFloor() {
	var studies []setup.Study
	for _, s := range g.plan.Studies {
		studies = append(studies, setup.Study{ID: floor.GetStudyID(s.Study)})
	}
	g.population = newPopulation(g.plan, studies)
	var group sync.WaitGroup
	for _, s := range g.population.studies {
		group.Go(func() {
			for i, turns := range g.listFloorTurns(s) {
				s.memberships[i].latest = mandate{position: 1, index: s.Members[i].Patient}
				g.scheduleFloorTurn(&s.memberships[i], turns)
			}
		})
	}
	group.Wait()
}

// listFloorTurns returns the check-in times of each member, from the study's start.
func (g *generator) listFloorTurns(s *study) [][]time.Duration {
	firstOpen, round := s.FirstOpenSeconds.ConvertToDuration(), s.RoundSeconds.ConvertToDuration()
	duration := g.run.Workload.DurationSeconds.ConvertToDuration() - firstOpen
	turns := make([][]time.Duration, len(s.memberships))
	for open := time.Duration(0); open < duration; open += round {
		for _, checkIn := range g.plan.DrawCheckIns(s.Study, uint64(1+open/round), firstOpen+open) {
			turns[checkIn.Member] = append(turns[checkIn.Member], open+checkIn.Offset)
		}
	}
	return turns
}

// scheduleFloorTurn schedules the first of turns. The membership's pacer only tells the device of it, as an appointment would.
func (g *generator) scheduleFloorTurn(m *membership, turns []time.Duration) {
	simulatedDevice := g.getDevice(m.patient)
	if simulatedDevice == nil {
		return
	}
	round := m.study.RoundSeconds.ConvertToDuration()
	turn := g.run.Workload.DurationSeconds.ConvertToDuration() + 2*round
	if len(turns) > 0 {
		turn = turns[0]
	}
	scheduled := g.startTime.Add(m.study.FirstOpenSeconds.ConvertToDuration() + turn)
	m.pacer.SetAppointment(protocol.Appointment{RoundMs: uint32(round.Milliseconds())}, scheduled)
	m.pacer.AttachDevice(simulatedDevice.device)
	if len(turns) > 0 {
		g.deviceTasks.addTask(task{time: scheduled, run: func() {
			g.scheduleFloorTurn(m, turns[1:])
			var pacer client.Pacer
			defer pacer.Disconnect()
			_ = g.checkInDevice(m, &pacer, uint64(1+turn/round), scheduled) // The history has the outcome.
		}})
	}
}
