package round

import (
	"math"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (a *Aggregator) computeDraw(v *visit) schedule.Draw {
	if v.study.GetBenchmarkCluster() {
		return a.benchmarkKey.ComputeDraw(v.device) // Later turns keep the phase of the first appointments.
	}
	return a.scheduleKey.Load().ComputeDraw(v.device)
}

// getTargetRound returns the round for which a device has come, and whether that is the open one.
func (v *visit) getTargetRound() (target rotation.Round, isOpen bool) {
	if v.round != nil && v.timeMs < v.latest.GetEndMs() {
		return v.latest, true
	}
	earliestMs := v.study.GetLastRound().GetCloseTimeMs()
	if v.round == nil {
		earliestMs = consent.GetEarliestOpenTime(v.study)
	}
	return v.latest.PredictNextRound(earliestMs, getDurationMs(v.study), v.timeMs), false
}

// estimateSelectedCount extrapolates this aggregator's selections. The result is below the study's cohort size unless r is full.
func (p *studyPlan) estimateSelectedCount(r *round) uint32 {
	selectedCount, isFull := r.getQuotaStatus(math.MaxUint32)
	if isFull {
		return math.MaxUint32
	}
	return uint32(min(float64(selectedCount)/p.deviceFraction, float64(r.config.GetCohortSize()-1)))
}

// newAppointment returns the next appointment of a patient whose mandate covers the study's next round.
func (a *Aggregator) newAppointment(v *visit, code protocol.RefusalCode) protocol.Appointment {
	draw, number := a.computeDraw(v), v.study.GetLastRound().GetNumber()
	checkIn := rotation.CheckIn{
		Patient: v.patient, AlignmentPhase: draw.Phase, TimeMs: v.timeMs, WorkMs: v.request.WorkMs, GrantCount: v.grantCount,
		IsRarelyAwake: v.isRarelyAwake, HasSecretCounts: v.hasSecretCounts,
		IsLinkLimited: v.latest.CohortSize < v.study.GetConfig().GetCohortSize() && a.meter.IsLinkLimited(),
	}
	if code == "" {
		v.state.SelectedRound = uint32(number)
	}
	isSelected := v.round != nil && v.state.SelectedRound == uint32(number)
	if isSelected && v.countedRound < number {
		checkIn.TurnCount = v.latest.AddTurn(checkIn.TurnCount)
	}
	target, isOpen := v.getTargetRound()
	if isOpen {
		checkIn.IsExcluded, checkIn.SelectedCount = isSelected || code == protocol.CodeNotCovered, v.estimateSelectedCount(v.round)
		checkIn.SurplusCount = uint32(min(float64(v.schedule.arrivals.countMandates(number, surplusArrival))/v.deviceFraction, math.MaxUint32))
	}
	times := rotation.ChooseAppointment(target, checkIn)
	appointment := schedule.EncodeAppointment(target, times, v.timeMs)
	appointment.Aggregator, appointment.Proof = v.allocation.ChooseServer(draw), v.state.Encode()
	a.scheduleKey.Load().AddTokens(&appointment, v.study.GetId(), v.request.Mandate, times.StandbyCount, v.timeMs)
	return appointment
}

// newUncoveredAppointment returns when a device that no round can select should return: no more often than others, so that a
// storm of revocations adds no load, and together with its other studies. Anyone can request it, so it reads no secret count.
func (a *Aggregator) newUncoveredAppointment(v *visit, isCovered bool) protocol.Appointment {
	if !v.isRunning {
		times := rotation.Appointment{TimeMs: v.schedule.chooseIdleTime(v.studyPlan, isCovered, v.timeMs)}
		return schedule.EncodeAppointment(rotation.Round{DurationMs: getDurationMs(v.study)}, times, v.timeMs)
	}
	draw := a.computeDraw(v)
	checkIn := rotation.CheckIn{Patient: rotation.Patient{Index: draw.Index}, AlignmentPhase: draw.Phase, TimeMs: v.timeMs, GrantCount: v.grantCount}
	target, isOpen := v.getTargetRound()
	if isOpen {
		checkIn.SelectedCount = math.MaxUint32
	}
	allowanceMs := target.AllowanceMs
	target.Plan = rotation.ComputeEvenPlan(v.getPublicCount(), rotation.Limits{CohortSize: v.study.GetConfig().GetCohortSize()})
	target.InvitationRate, target.IsFirst, target.IsOverdue, target.AllowanceMs = target.Rate, false, false, allowanceMs
	return schedule.EncodeAppointment(target, rotation.Appointment{TimeMs: rotation.ChooseAppointment(target, checkIn).TimeMs}, v.timeMs)
}

// DeclinesHandshake counts a handshake, and reports whether to end it. A connection without a token may carry an upload, and is never declined.
func (a *Aggregator) DeclinesHandshake(token []byte, helloBytes int) bool {
	isDeclined := token != nil && a.declinesToken(token)
	a.meter.RecordHandshake(helloBytes, isDeclined)
	return isDeclined
}

// declinesToken declines a standby device if its round is full, and a turn if the link has no capacity for a selection.
// A device without a valid token needs a new appointment, so it is declined only if there is no capacity for its handshake.
func (a *Aggregator) declinesToken(encrypted []byte) bool {
	token, isSecret := a.scheduleKey.Load().ParseToken(encrypted)
	isFirst := false
	if !isSecret {
		token, isFirst = a.benchmarkKey.ParseToken(encrypted)
	}
	timeMs, fresh := a.config.View.GetTime(a.config.Environment.ReadClock())
	study, r := a.getOpenRound(token.StudyID)
	isRedeemed := isSecret && a.usedTokens.redeemToken(token, encrypted, timeMs)
	if isValid := isFirst && study.GetBenchmarkCluster() || isRedeemed; !isValid {
		return !a.meter.HasHandshakeCapacity(timeMs)
	}
	if !fresh || study == nil {
		return token.IsStandby || !a.meter.AdmitsHandshake(timeMs)
	}
	if r == nil {
		return !a.meter.AdmitsHandshake(timeMs)
	}
	v := visit{round: r, timeMs: timeMs}
	v.schedule, v.studyPlan = a.getPlan(study, timeMs)
	selectedCount, _ := r.getQuotaStatus(token.MandateIndex)
	isSurplus := token.IsStandby && token.MatchesPeriod(v.latest.GetPeriodMs()) && v.latest.DeclinesStandby(v.estimateSelectedCount(r), timeMs)
	if !isSurplus && (selectedCount < v.guaranteedCount || a.meter.AdmitsHandshake(timeMs)) {
		return false
	}
	if patient, ok := a.config.View.FindPatient(token.StudyID, token.MandateIndex, nil); ok && patient.CoverageEndMs > timeMs {
		a.loadTurnCount(&v, patient)
		v.recordSurplus(token.MandateIndex)
	}
	return true
}
