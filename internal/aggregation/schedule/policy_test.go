package schedule

import (
	"math"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// This file models how package round calls package rotation.

// getSelectionLimit returns the cohort size of the next round's plan.
func (e *exchange) getSelectionLimit() int { return min(e.cohortSize, e.capacity) }

// computePlan publishes e.round, and returns the plan of the next round.
func (e *exchange) computePlan() rotation.Plan {
	var previous rotation.Plan
	if e.roundNumber > 1 {
		previous = e.round.Plan
	}
	histogram := rotation.NewHistogram(previous)
	for i := range e.patients {
		d, patient := &e.devices[i], &e.patients[i]
		wasSelected := d.selectedRound > 0 && d.selectedRound == e.roundNumber-1
		if wasSelected {
			patient.TurnCount = previous.AddTurn(patient.TurnCount)
		}
		if !d.hasEnded {
			histogram.AddPatient(patient.TurnCount, wasSelected)
		}
	}
	e.outcome.SurplusCount = len(e.surplus)
	limits := rotation.Limits{CohortSize: uint32(e.getSelectionLimit()), FullCohortSize: uint32(e.cohortSize), FirstOverbooking: computeFirstOverbooking(e.assumedLoad, e.roundDurationMs)}
	limits.HasSecretCounts = e.hasSecretCounts
	return rotation.ComputePlan(previous, e.outcome, histogram, limits)
}

func (e *exchange) planRound() {
	e.round = rotation.Round{Plan: e.computePlan(), DueMs: e.round.GetNextDueMs(e.nowMs, e.roundDurationMs), OpenMs: e.nowMs, DurationMs: e.roundDurationMs}
	e.outcome = rotation.Outcome{}
	clear(e.surplus)
}

// isBetweenRounds reports whether a device comes for the next round.
func (e *exchange) isBetweenRounds() bool {
	return e.nowMs >= e.round.GetEndMs()
}

// recordSurplus counts a patient who finds the round full.
func (e *exchange) recordSurplus(patient uint32) {
	if e.devices[patient].selectedRound != e.roundNumber && e.round.IsWithinLimit(e.patients[patient]) {
		e.surplus[patient] = true
	}
}

func (e *exchange) hasLinkCapacity() bool {
	return e.linkCapacity == 0 || e.link.refillTokens(1000*float64(e.linkCapacity)/float64(e.round.GetWindowMs()), e.nowMs, maxDebtTime)
}

func (e *exchange) declinesHandshake(patient uint32, aggregator int) bool {
	d := &e.devices[patient]
	isTokenValid := d.appointment.FallbackMs > 0 && e.nowMs-d.appointmentMs < standbyValidityMs && int64(d.appointment.RoundMs) == e.round.GetPeriodMs()
	if !isTokenValid || !e.round.DeclinesStandby(uint32(e.estimateSelectedCount(aggregator)), e.nowMs) {
		return false
	}
	e.recordSurplus(patient)
	return true
}

func (e *exchange) answerCheckIn(patient uint32, aggregator int) {
	d := &e.devices[patient]
	d.checkInRound = e.roundNumber
	switch {
	case !e.coversRound(patient) || d.selectedRound == e.roundNumber || e.nowMs >= e.round.GetSelectionEndMs(0, d.pattern == nil):
	case e.estimateSelectedCount(aggregator) >= int(e.round.CohortSize):
		e.recordSurplus(patient)
	case rotation.AdmitsPatient(e.round, e.patients[patient], e.nowMs) && !e.hasLinkCapacity():
		e.recordSurplus(patient)
	case rotation.AdmitsPatient(e.round, e.patients[patient], e.nowMs) && e.selectPatient(patient, aggregator):
		e.link.tokens--
		e.outcome.SelectedCount++
		if d.pattern != nil {
			e.outcome.WindowedCount++
		}
		if !e.round.IsWithinLimit(e.patients[patient]) {
			e.outcome.VacancyTurnCount++
			d.vacancyTurnCount++
		}
	case e.isFull(aggregator):
		e.recordSurplus(patient)
	}
	e.chooseAppointment(patient, aggregator)
}

func (e *exchange) chooseAppointment(patient uint32, aggregator int) {
	d, round, stayMs := &e.devices[patient], e.round, uint32(protocol.AlwaysOn)
	if d.pattern != nil {
		stayMs = uint32(min(d.sleepMs-e.nowMs, math.MaxInt32))
	}
	state, _ := ParseDeviceState(d.appointment.Proof)
	checkIn := rotation.CheckIn{
		Patient: e.patients[patient], AlignmentPhase: e.key.ComputeDraw(getDeviceID(patient)).Phase, TimeMs: e.nowMs,
		IsRarelyAwake: state.RecordStay(stayMs, e.roundDurationMs), GrantCount: uint32(e.patientCount), HasSecretCounts: e.hasSecretCounts,
		IsLinkLimited: e.linkCapacity > 0 && int(round.CohortSize) < e.cohortSize,
	}
	isSelected := d.selectedRound > 0 && d.selectedRound == e.roundNumber
	if isSelected {
		checkIn.TurnCount = round.AddTurn(checkIn.TurnCount)
	}
	if e.isBetweenRounds() {
		round = round.PredictNextRound(max(testStartMs, e.getCloseMs()), e.roundDurationMs, e.nowMs)
	} else {
		checkIn.IsExcluded, checkIn.SelectedCount = isSelected || !e.coversRound(patient), uint32(e.estimateSelectedCount(aggregator))
		checkIn.SurplusCount = uint32(len(e.surplus))
	}
	times := rotation.ChooseAppointment(round, checkIn)
	appointment := EncodeAppointment(round, times, e.nowMs)
	appointment.StandbyToken = make([]byte, times.StandbyCount*protocol.StandbyTokenSize)
	if !e.omitsProofs {
		appointment.Proof = state.Encode()
	}
	e.setAppointment(patient, appointment, e.nowMs)
}
