package round

import (
	"bytes"
	"context"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// visit is a session's check-in for one study.
type visit struct {
	*session
	*studyPlan
	schedule *studySchedule
	// round is nil unless one is open.
	round         *round
	request       *protocol.StudyCheckIn
	state         schedule.DeviceState
	timeMs        int64
	isRarelyAwake bool
	// patient has the turns of the rounds through countedRound.
	patient      rotation.Patient
	countedRound uint64
}

// visitStudy decides one study of a check-in, and returns the encoded task of a selection.
// The outcome has the zero Appointment if the device keeps its own, or if the study waits for quota.
func (a *Aggregator) visitStudy(ctx context.Context, s *session, request *protocol.StudyCheckIn) (outcome protocol.StudyOutcome, task []byte) {
	outcome.Study = request.Study
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	study, r := a.getOpenRound(request.Study)
	if study == nil {
		outcome.Code, outcome.Appointment = protocol.CodeUnknownStudy, newRetryAppointment(unknownStudyDelayMs, unknownStudyDelayMs, rand.Float64())
		return outcome, nil
	}
	state, isStateKnown := schedule.ParseDeviceState(request.AppointmentProof)
	// Most studies of a check-in end here, before any lookup that misses the cache.
	if !request.IsDue && (r == nil || !isStateKnown || state.SelectedRound == uint32(r.info.GetNumber()) || r.isFullWithout(request.Mandate)) {
		return outcome, nil
	}
	v := visit{session: s, round: r, request: request, state: state, timeMs: timeMs}
	v.schedule, v.studyPlan = a.getPlan(study, timeMs)
	v.isRarelyAwake = v.state.RecordStay(s.stayMs, getDurationMs(study))
	outcome.Code = a.checkEligibility(r, request.Mandate, s.device, timeMs)
	// A device that nobody competes with may try until the deadline. So may one that came in time and waited for quota.
	if outcome.Code == "" && r != s.awaitedRound && v.latest.IsContended() && timeMs >= v.latest.GetSelectionEndMs(request.WorkMs, s.stayMs == protocol.AlwaysOn) {
		outcome.Code = protocol.CodeRoundClosed
	}
	if outcome.Code != "" && !request.IsDue {
		return outcome, nil
	}
	patient, isNamed := a.config.View.FindPatient(request.Study, request.Mandate, &s.device)
	if isCovered := isNamed && patient.CoverageEndMs > timeMs; outcome.Code != "" && (!isCovered || !v.isRunning) {
		outcome.Appointment = a.newUncoveredAppointment(&v, isCovered)
		return outcome, nil
	}
	if a.loadTurnCount(&v, patient); outcome.Code == "" {
		task, outcome.Code = a.admitDevice(ctx, &v)
	}
	switch {
	case outcome.Code == "":
		outcome.Assignment = a.newAssignment(r, s, request, timeMs)
		s.downloads = append(s.downloads, r.newDownload(request.Mandate, timeMs))
	case !request.IsDue, outcome.Code == codeAwaitsQuota:
		return outcome, nil
	case outcome.Code == protocol.CodeUnavailable:
		outcome.Appointment = newRetryAppointment(minRetryMs, getDurationMs(study), float64(a.computeDraw(&v).Index)/(1<<32))
		outcome.Appointment.Proof = state.Encode()
		return outcome, nil
	case outcome.Code == protocol.CodeCohortFull:
		v.recordSurplus(request.Mandate)
	}
	outcome.Appointment = a.newAppointment(&v, outcome.Code)
	return outcome, task
}

func (r *round) isFullWithout(mandate uint32) bool {
	_, isFull := r.getQuotaStatus(mandate)
	return isFull
}

// isAtCapacity reports whether this aggregator has selected its part of a cohort that the plan limits below the quota.
// A query has such a plan only if it was requested while its round was being opened.
func (p *studyPlan) isAtCapacity(r *round) bool {
	return r.info.GetQuery() == nil && p.latest.CohortSize < r.config.GetCohortSize() && p.estimateSelectedCount(r) >= p.latest.CohortSize
}

func (r *round) hasSelected(mandate uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.selected.Contains(mandate)
}

func (a *Aggregator) loadTurnCount(v *visit, patient view.Patient) {
	v.patient.Index = patient.Index
	v.patient.TurnCount, v.countedRound = a.config.View.GetTurnCount(v.study.GetId(), patient.Index, v.latest.GetInitialTurnCount())
	if last := v.study.GetLastRound(); last.GetPlan() == nil {
		v.patient.Index += uint32(last.GetNumber()) // Such a round counts no turns, so the order of the patients must change.
	}
}

// recordSurplus counts a patient who has found the open round full.
func (v *visit) recordSurplus(mandate uint32) {
	if v.latest.IsWithinLimit(v.patient) {
		v.schedule.arrivals.addMandate(v.round.info.GetNumber(), surplusArrival, mandate)
	}
}

// checkEligibility returns the refusal that a device gets whatever its appointment. r may be nil.
func (a *Aggregator) checkEligibility(r *round, mandate uint32, device protocol.ID, timeMs int64) protocol.RefusalCode {
	switch {
	case r == nil:
		return protocol.CodeNoOpenRound
	case timeMs >= r.info.GetCloseTimeMs() || r.isClosed():
		return protocol.CodeRoundClosed
	case !a.config.View.AuthorizesDevice(r.info.GetStudyId(), mandate, device, r.coverage, timeMs):
		return protocol.CodeNotCovered
	}
	return ""
}

// admitDevice adds an eligible device to the cohort, and returns the task.
func (a *Aggregator) admitDevice(ctx context.Context, v *visit) ([]byte, protocol.RefusalCode) {
	r, mandate := v.round, v.request.Mandate
	selectedCount, isFull := r.getQuotaStatus(mandate)
	switch drainPosition := a.drainPosition.Load(); {
	case v.isReplyFull, a.isCutOff(v.study), drainPosition != 0 && r.info.GetOpenPosition() > drainPosition:
		return nil, protocol.CodeUnavailable
	case isFull:
		return nil, protocol.CodeCohortFull
	case !rotation.AdmitsPatient(v.latest, v.patient, v.timeMs):
		return nil, protocol.CodeNotDue
	case r.hasSelected(mandate):
	case !v.request.IsDue && !v.isRarelyAwake && !v.latest.NeedsUninvited(v.estimateSelectedCount(r), v.timeMs):
		return nil, protocol.CodeNotDue
	case selectedCount >= v.guaranteedCount && (v.isAtCapacity(r) && !a.meter.HasSpareLinkCapacity(v.timeMs) || !a.meter.HasLinkCapacity(v.timeMs)):
		return nil, protocol.CodeCohortFull
	}
	task, err := a.loadTask(ctx, r, v.encodings)
	if err != nil {
		return nil, protocol.CodeUnavailable
	}
	if code := a.selectMandate(v); code != "" {
		return nil, code
	}
	if v.stayMs != protocol.AlwaysOn {
		v.schedule.arrivals.addMandate(r.info.GetNumber(), windowedArrival, mandate)
	}
	if v.latest.IsContended() && !v.latest.IsWithinLimit(v.patient) {
		v.schedule.arrivals.addMandate(r.info.GetNumber(), vacancyTurnArrival, mandate)
	}
	updateBytes := r.format.GetCompactPayloadSize()
	a.meter.RecordSelection(len(task), updateBytes)
	v.schedule.recordTransfer(len(task) + updateBytes)
	return task, ""
}

func (a *Aggregator) newAssignment(r *round, s *session, request *protocol.StudyCheckIn, timeMs int64) *protocol.Assignment {
	assignment := &protocol.Assignment{Ticket: a.macs.computeTicket(s.device, request.Study, r.info.GetNumber(), request.Mandate, timeMs)}
	if terms := r.info.GetTerms(); !bytes.HasPrefix(terms.GetHash(), request.Terms[:]) {
		assignment.Terms = terms.GetDocument()
	}
	return assignment
}
