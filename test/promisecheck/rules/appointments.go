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

type studyRound struct {
	study uint32
	round uint64
}

// findOnlinePatients returns the patients who attempted a check-in in the first three quarters of each round, which select
// always-on devices. Attempts count whatever their outcome, so an outage of the servers makes no patient offline.
func (c *checker) findOnlinePatients() map[studyRound]map[*patient]bool {
	online := map[studyRound]map[*patient]bool{}
	for _, checkIn := range c.CheckIns {
		s := c.studies[checkIn.Study]
		m := getElement(s.mandates, uint64(checkIn.Mandate))
		if m == nil || !c.isContended(s) || !m.namesKey(checkIn.Key) {
			continue
		}
		startMs, replyMs := c.Start.Add(checkIn.Start).UnixMilli(), c.Start.Add(checkIn.Reply).UnixMilli()
		for _, round := range s.rounds {
			if openMs := round.GetOpenTimeMs(); openMs <= replyMs && startMs < openMs+3*(round.GetCloseTimeMs()-openMs)/4 {
				key := studyRound{checkIn.Study, round.GetNumber()}
				if online[key] == nil {
					online[key] = map[*patient]bool{}
				}
				online[key][m.patient] = true
			}
		}
	}
	return online
}

// findLowAttendanceRounds returns each round in which most covered patients were offline, and the next two. A round's
// attendance is known at its end, and decides the appointments that the next round makes for the one after it.
func (c *checker) findLowAttendanceRounds() map[studyRound]bool {
	hasLowAttendance := map[studyRound]bool{}
	for key, isOnline := range c.findOnlinePatients() {
		s, coveredCount, onlineCount := c.studies[key.study], 0, 0
		round := getElement(s.rounds, key.round-1)
		for _, m := range s.mandates {
			if m.coversRound(round, round.GetOpenPosition(), round.GetOpenTimeMs()) {
				if coveredCount++; isOnline[m.patient] {
					onlineCount++
				}
			}
		}
		if 2*onlineCount < coveredCount {
			c.report.Counts["rounds/mostly-offline"]++
			for offset := range uint64(3) {
				hasLowAttendance[studyRound{key.study, key.round + offset}] = true
			}
		}
	}
	return hasLowAttendance
}

// isContended is false for the workload's studies in which all covered patients can fit in the cohort, so that none waits.
func (c *checker) isContended(s *study) bool {
	return int(s.GetConfig().GetCohortSize()) <= len(c.Patients)/10
}

// checkAppointments requires that polling, a second device key and regrants put no patient more than two turns ahead. A
// restart of all aggregators, or a partition between them, permits the further turns that "Failures" of docs/traffic.md states.
// While most patients are offline, "Turns" permits inviting those who are ahead.
func (c *checker) checkAppointments() {
	type turn struct {
		round         uint64
		count         float64
		selectionTime time.Duration
	}
	turns, levels, gained := map[membership]turn{}, map[uint32]fairLevel{}, gainedTurns{}
	hasLowAttendance := c.findLowAttendanceRounds()
	for _, checkIn := range c.CheckIns {
		isSelected, s := checkIn.Outcome == trace.Succeeded, c.studies[checkIn.Study]
		if isSelected || slices.Contains(codesWithAppointment, checkIn.RefusalCode) {
			c.report.Counts["check-ins/"+cmp.Or(string(checkIn.RefusalCode), "selected")]++
			c.expectCondition("appointments/in-every-reply", checkIn.Appointment.RoundMs > 0, "%+v names no appointment", checkIn.Call)
		}
		m := getElement(s.mandates, uint64(checkIn.Mandate))
		if m == nil || !c.isContended(s) || !isSelected && checkIn.RefusalCode != protocol.CodeNotDue && checkIn.RefusalCode != protocol.CodeCohortFull {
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
				round := getElement(s.rounds, checkIn.Task.Round-1)
				hasOpened := round != nil && round.GetOpenTimeMs() <= c.Start.Add(checkIn.Reply+maxClockOffset).UnixMilli()
				if hasOpened && hasLowAttendance[studyRound{checkIn.Study, checkIn.Task.Round}] && last.count > level.earlierTurnCount+maxLead {
					// Turns within the bound still count, so the exception yields no credit for later rounds.
					last.count--
					c.report.Counts["selections/excused-by-absence"]++
				}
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
