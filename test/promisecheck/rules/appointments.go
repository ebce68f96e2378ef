package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// codesWithAppointment are the refusals of a well-formed check-in that hold for the rest of the round.
var codesWithAppointment = []protocol.RefusalCode{protocol.CodeNotDue, protocol.CodeCohortFull, protocol.CodeNotCovered, protocol.CodeRoundClosed}

// maxUnsavedDuration is the aggregators' interval of 5 s between saves of their bookings, plus 1 s for the write.
const maxUnsavedDuration = 6 * time.Second

type membership struct {
	patient *patient
	study   uint32
}

// gainedTurns counts the selections that each disruption has excused.
type gainedTurns map[trace.Disruption]map[membership]int

// excuseTurn reports whether a disruption can have lost a booking made at bookingTime, and permits key one more turn.
func (g gainedTurns) excuseTurn(disruptions []trace.Disruption, key membership, bookingTime time.Duration) bool {
	for _, d := range disruptions {
		if d.Begin-maxUnsavedDuration <= bookingTime && bookingTime-freshnessTimeout <= d.End && g[d][key] < d.MaxGainedTurnCount {
			if g[d] == nil {
				g[d] = map[membership]int{}
			}
			g[d][key]++
			return true
		}
	}
	return false
}

// A patient may be maxLead turns ahead, and is owed at most maxOwedTurnCount after an absence.
const maxLead, maxOwedTurnCount = 2, 4

// fairLevel is the number of turns that each patient would have, if every round divided its cohort among those who checked in.
type fairLevel struct {
	earlierTurnCount float64
	round            uint64
	selectionCount   int
	present          map[*patient]bool
}

func (l *fairLevel) getTurnCount() float64 {
	return l.earlierTurnCount + float64(l.selectionCount)/float64(max(len(l.present), 1))
}

// checkAppointments requires that polling, a second device key and regrants put no patient more than two turns ahead. A
// restart of all aggregators, or a partition between them, permits the further turns that "Failures" of docs/traffic.md states.
func (c *checker) checkAppointments() {
	type turn struct {
		round         uint64
		count         float64
		selectionTime time.Duration
	}
	turns, levels, gained := map[membership]turn{}, map[uint32]fairLevel{}, gainedTurns{}
	for _, checkIn := range c.CheckIns {
		isSelected, s := checkIn.Outcome == trace.Succeeded, c.studies[checkIn.Study]
		if isSelected || slices.Contains(codesWithAppointment, checkIn.RefusalCode) {
			c.report.Counts["check-ins/"+cmp.Or(string(checkIn.RefusalCode), "selected")]++
			c.expectCondition("appointments/in-every-reply", checkIn.Appointment.RoundMs > 0, "%+v names no appointment", checkIn.Call)
		}
		// In the workload's other studies all covered patients can fit in the cohort, and then none waits.
		m, isContended := getElement(s.mandates, uint64(checkIn.Mandate)), int(s.GetConfig().GetCohortSize()) <= len(c.Patients)/10
		if m == nil || !isContended || !isSelected && checkIn.RefusalCode != protocol.CodeNotDue && checkIn.RefusalCode != protocol.CodeCohortFull {
			continue
		}
		key, level := membership{m.patient, checkIn.Study}, levels[checkIn.Study]
		if level.present == nil || checkIn.Task.Round > level.round {
			level = fairLevel{earlierTurnCount: level.getTurnCount(), round: checkIn.Task.Round, present: map[*patient]bool{}}
		}
		level.present[m.patient] = true
		if last := turns[key]; isSelected && checkIn.Task.Round > last.round {
			// The aggregators of release 1f132b5 do not count turns.
			if checkIn.Reply >= c.UpgradeEnd && (last.round == 0 || !gained.excuseTurn(c.Disruptions, key, last.selectionTime)) {
				last.count = max(last.count, level.earlierTurnCount-maxOwedTurnCount) + 1
			}
			level.selectionCount++
			c.report.Counts["selections/contended"]++
			c.expectCondition("appointments/lead", last.count <= level.getTurnCount()+maxLead,
				"%+v is the patient's turn %.1f, but the fair number is %.1f", checkIn.Call, last.count, level.getTurnCount())
			turns[key] = turn{checkIn.Task.Round, last.count, checkIn.Reply}
		}
		levels[checkIn.Study] = level
	}
}
