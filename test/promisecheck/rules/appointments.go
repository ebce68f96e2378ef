package rules

import (
	"cmp"
	"math"
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// codesWithAppointment are the refusals of a well-formed check-in that hold for the rest of the round.
var codesWithAppointment = []protocol.RefusalCode{protocol.CodeNotDue, protocol.CodeCohortFull, protocol.CodeNotCovered, protocol.CodeRoundClosed}

const (
	// oneTurn is the unit of RoundPlan.level.
	oneTurn = 1 << 30
	// Each TurnUpdate restates the counts of every restatedStride-th patient.
	restatedStride = 32
)

// plannedRound is a round with a plan, and its study's turn counts at its opening.
type plannedRound struct {
	*v1.Round
	plan       *v1.RoundPlan
	turnCounts []uint32
}

// computeLead returns the score of the patient with the given first mandate index, minus the level.
func (r plannedRound) computeLead(firstIndex uint32) float64 {
	const goldenRatio = 0x9e3779b9
	turnCount := uint32(r.plan.GetLevel() / oneTurn)
	if int(firstIndex) < len(r.turnCounts) {
		turnCount = r.turnCounts[firstIndex]
	}
	return float64(max(turnCount, r.plan.GetMinTurnCount())) + float64(firstIndex*goldenRatio>>2)/oneTurn - float64(r.plan.GetLevel())/oneTurn
}

// computeWindowMs restates the length of the window, after which a shortage allows vacancy turns.
func (r plannedRound) computeWindowMs() int64 {
	durationMs := r.GetCloseTimeMs() - r.GetOpenTimeMs()
	if r.plan.GetHasLongWindow() {
		return durationMs * 85 / 100
	}
	marginMs := max(min(durationMs/4, 500), min(durationMs/20, 2000), durationMs/100)
	return max(min(durationMs/2-marginMs, 5*int64(r.plan.GetCohortSize())), durationMs/4)
}

// checkShortage checks guarantees 1 and 3: a plan allows vacancy turns exactly if the previous round, with previous and arrivals, was short or nearly so.
func (c *checker) checkShortage(open *v1.OpenRound, previous *v1.RoundPlan, arrivals *v1.RoundArrivals) {
	cohortSize := float64(previous.GetCohortSize())
	excessCount := float64(arrivals.GetSelectedCount()) - cohortSize
	spareCount := excessCount + float64(arrivals.GetSurplusCount()) - float64(arrivals.GetVacancyTurnCount())
	hasShortage := arrivals != nil && (excessCount < 0 || spareCount < max(0.185*cohortSize, 6*math.Sqrt(cohortSize))/2)
	c.expectCondition("appointments/shortage", open.GetPlan().GetHasShortage() == hasShortage,
		"round %d of study %d has %v, expected has_shortage %t after %v in a cohort of %v", open.GetRound(), open.GetStudyId(), open.GetPlan(), hasShortage, arrivals, cohortSize)
}

// listFirstIndexes maps each of the study's mandate indexes to that of its patient's first mandate.
func (s *study) listFirstIndexes() (firstIndexes []uint32) {
	known := map[*patient]uint32{}
	for index, m := range s.mandates {
		if _, ok := known[m.patient]; !ok {
			known[m.patient] = uint32(index)
		}
		firstIndexes = append(firstIndexes, known[m.patient])
	}
	return firstIndexes
}

// replayTurns returns the study's planned rounds by number. It checks guarantee 4 of docs/reference/traffic.md:
// whichever aggregator coordinates, and after any restart, the counts that it restates follow from the log.
func (c *checker) replayTurns(s *study, firstIndexes []uint32) map[uint64]plannedRound {
	rounds := map[uint64]plannedRound{}
	var turnCounts []uint32
	var sequenceNumber uint64
	// arrivals are those of the latest planned round, once it has ended with a collection.
	var arrivals *v1.RoundArrivals
	for _, record := range c.Log {
		if open := record.GetCommand().GetOpenRound(); open.GetStudyId() == s.GetId() && open.GetPlan() != nil {
			rounds[open.GetRound()] = plannedRound{getElement(s.rounds, open.GetRound()-1), open.GetPlan(), slices.Clone(turnCounts)}
			if previous, isPlanned := rounds[open.GetRound()-1]; isPlanned {
				c.checkShortage(open, previous.plan, arrivals)
			}
			arrivals = nil
		}
		publish, abort := record.GetCommand().GetPublish(), record.GetCommand().GetAbortRound()
		if cmp.Or(publish.GetStudyId(), abort.GetStudyId()) == s.GetId() {
			arrivals = cmp.Or(publish.GetArrivals(), abort.GetArrivals())
		}
		update := cmp.Or(publish.GetTurnUpdate(), abort.GetTurnUpdate())
		if update.GetStudyId() != s.GetId() {
			continue
		}
		sequenceNumber++
		for len(turnCounts) < int(update.GetIndexCount()) {
			turnCounts = append(turnCounts, uint32(rounds[update.GetRound()].plan.GetLevel()/oneTurn))
		}
		var restated []byte
		for index := range turnCounts {
			if turnCounts[index] = max(turnCounts[index], update.GetMinTurnCount()); uint64(index)%restatedStride == sequenceNumber%restatedStride {
				restated = append(restated, byte(turnCounts[index]-update.GetMinTurnCount()))
			}
		}
		selected := parseManifest(update.GetSelected())
		isUncounted := func(index uint32) bool { return !slices.Contains(selected, getElement(firstIndexes, uint64(index))) }
		c.expectCondition("appointments/turn-counts", update.GetSequenceNumber() == sequenceNumber && slices.Equal(update.GetRestatedCounts(), restated) &&
			!slices.ContainsFunc(parseManifest(publish.GetManifest()), isUncounted),
			"position %d has %v, expected sequence_number %d, restated_counts %v and every contributor", record.GetPosition(), update, sequenceNumber, restated)
		for _, index := range selected {
			if int(index) < len(turnCounts) {
				turnCounts[index] = min(turnCounts[index]+1, update.GetMinTurnCount()+math.MaxUint8)
			}
		}
	}
	return rounds
}

// checkSelection checks guarantees 1 and 2: only a vacancy turn, after the window of a shortage, selects a patient who is over a turn ahead.
func (c *checker) checkSelection(checkIn trace.CheckIn, r plannedRound, firstIndex uint32) {
	if r.plan.GetCoveredCount() <= r.plan.GetCohortSize() {
		return
	}
	c.report.Counts["selections/contended"]++
	// The window is in ledger time, which may be ahead of the recorder's clock by maxClockOffset. The reply says by how much.
	replyTimeMs := c.ConvertToUnixMs(checkIn.Reply + c.ClockTolerance)
	replyTimeMs = min(max(replyTimeMs, checkIn.LedgerTimeMs), replyTimeMs+maxClockOffset.Milliseconds())
	mayBeVacancyTurn := r.plan.GetHasShortage() && replyTimeMs >= r.GetOpenTimeMs()+r.computeWindowMs()
	lead := r.computeLead(firstIndex)
	c.expectCondition("appointments/lead", lead <= 1 || mayBeVacancyTurn, "%+v selected a patient with a lead of %.2f under %v", checkIn.Call, lead, r.plan)
}

// checkNotDue checks guarantees 2 and 3: a round with quota refuses no patient within the limit. A refusal names no round, so any recent one may justify it.
func (c *checker) checkNotDue(checkIn trace.CheckIn, s *study, rounds map[uint64]plannedRound, firstIndex uint32) {
	const minLimit = 0.5
	startMs, endMs := c.ConvertToUnixMs(checkIn.LastSend-freshnessTimeout), c.ConvertToUnixMs(checkIn.Reply+freshnessTimeout)
	isJustified := slices.ContainsFunc(s.rounds, func(round *v1.Round) bool {
		r, isPlanned := rounds[round.GetNumber()]
		return round.GetOpenTimeMs() <= endMs && round.GetCloseTimeMs() >= startMs &&
			(!isPlanned || r.plan.GetCoveredCount() > r.plan.GetCohortSize() && r.computeLead(firstIndex) > minLimit)
	})
	c.expectCondition("appointments/not-due", isJustified, "%+v refused a patient within the limit", checkIn.Call)
}

// checkAppointments checks the guarantees of "Turns" in docs/reference/traffic.md. No fault excuses a violation.
func (c *checker) checkAppointments() {
	for _, s := range c.studies {
		firstIndexes := s.listFirstIndexes()
		rounds := c.replayTurns(s, firstIndexes)
		for _, checkIn := range c.CheckIns {
			isSelected := checkIn.Outcome == trace.Succeeded
			if checkIn.Study != s.GetId() || !isSelected && !slices.Contains(codesWithAppointment, checkIn.RefusalCode) {
				continue
			}
			c.report.Counts["check-ins/"+cmp.Or(string(checkIn.RefusalCode), "selected")]++
			c.expectCondition("appointments/in-every-reply", checkIn.Appointment.RoundMs > 0, "%+v names no appointment", checkIn.Call)
			// The aggregators of earlier releases read no plan.
			switch r, isPlanned := rounds[checkIn.Task.Round]; {
			case checkIn.FirstSend < c.UpgradeEnd || int(checkIn.Mandate) >= len(firstIndexes):
			case isSelected && isPlanned:
				c.checkSelection(checkIn, r, firstIndexes[checkIn.Mandate])
			case checkIn.RefusalCode == protocol.CodeNotDue:
				c.checkNotDue(checkIn, s, rounds, firstIndexes[checkIn.Mandate])
			}
		}
	}
}
