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

// gainedTurns counts the early selections that each disruption has excused.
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

// checkAppointments requires that polling, a second device key and regrants get no patient selected early. A restart
// of all aggregators, or a partition between them, permits the turns that "Failures" of docs/traffic.md states.
func (c *checker) checkAppointments() {
	type turn struct {
		round uint64
		// dueTime is the earliest appointment that any aggregator has named since selectionTime.
		selectionTime, dueTime time.Duration
	}
	var selectionCount, earlyCount int
	turns, gained := map[membership]turn{}, gainedTurns{}
	for _, checkIn := range c.CheckIns {
		isSelected, s := checkIn.Outcome == trace.Succeeded, c.studies[checkIn.Study]
		if checkIn.FirstSend >= c.UpgradeEnd && (isSelected || slices.Contains(codesWithAppointment, checkIn.RefusalCode)) {
			c.report.Counts["check-ins/"+cmp.Or(string(checkIn.RefusalCode), "selected")]++
			c.expectCondition("appointments/in-every-reply", checkIn.Appointment.RoundMs > 0, "%+v names no appointment", checkIn.Call)
		}
		// In the workload's other studies all covered patients can fit in the cohort, and then none waits.
		m, isContended := getElement(s.mandates, uint64(checkIn.Mandate)), int(s.GetConfig().GetCohortSize()) <= len(c.Patients)/10
		if m == nil || !isContended {
			continue
		}
		key := membership{m.patient, checkIn.Study}
		last, dueTime := turns[key], checkIn.LastSend+time.Duration(checkIn.Appointment.DelayMs)*time.Millisecond
		if isSelected && checkIn.Task.Round != last.round {
			isEarly := last.round > 0 && checkIn.Reply+maxClockOffset < last.dueTime
			if selectionCount++; isEarly {
				earlyCount++
			}
			if last.round > 0 {
				c.expectCondition("appointments/not-early", !isEarly || gained.excuseTurn(c.Disruptions, key, last.selectionTime),
					"%+v was selected, but no appointment since its selection at %v was before %v", checkIn.Call, last.selectionTime, last.dueTime)
			}
			last = turn{checkIn.Task.Round, checkIn.Reply, dueTime}
		}
		// A lost reply has no delay, so it permits any later selection.
		last.dueTime = min(last.dueTime, dueTime)
		turns[key] = last
	}
	c.report.Counts["selections/contended"], c.report.Counts["selections/early"] = selectionCount, earlyCount
	c.expectCondition("appointments/share", 10*selectionCount <= 12*(selectionCount-earlyCount), "%d of %d selections were early", earlyCount, selectionCount)
}
