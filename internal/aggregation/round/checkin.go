package round

import (
	"bytes"
	"context"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// visitStudy decides one study of a check-in, and returns the encoded task of a selection.
// The outcome has the zero Appointment if the device keeps its own.
func (a *Aggregator) visitStudy(ctx context.Context, s *session, request *protocol.StudyCheckIn) (outcome protocol.StudyOutcome, task []byte) {
	outcome.Study = request.Study
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	study, r := a.getOpenRound(request.Study)
	if study == nil {
		outcome.Code, outcome.Appointment = protocol.CodeUnknownStudy, newRetryAppointment(unknownStudyDelayMs, unknownStudyDelayMs, rand.Float64())
		return outcome, nil
	}
	v := visit{session: s}
	v.schedule, v.studyPlan = a.getPlan(study, timeMs)
	// Most studies of a check-in end here, before any lookup that misses the cache.
	if !request.IsDue && v.isFull {
		return outcome, nil
	}
	outcome.Code = a.checkEligibility(r, request.Mandate, s.device, timeMs)
	// A device that nobody competes with may try until the deadline.
	if outcome.Code == "" && v.coveredCount > v.CohortSize && timeMs >= v.GetSelectionEndMs(request.WorkMs, s.stayMs == protocol.AlwaysOn) {
		outcome.Code = protocol.CodeRoundClosed
	}
	if outcome.Code != "" && !request.IsDue {
		return outcome, nil
	}
	patient, isNamed := a.config.View.FindPatient(request.Study, request.Mandate, &s.device)
	if v.Visit = a.newVisit(s, v.studyPlan, patient); r != nil {
		v.Round = uint32(r.info.GetNumber()) // The plan may be that of a later round.
	}
	if outcome.Code != "" && (!isNamed || patient.CoverageEndMs <= timeMs || !v.isRunning) {
		outcome.Appointment = v.newUnbookedAppointment(timeMs)
		return outcome, nil
	}
	presented := a.parseProof(&v, request.AppointmentProof)
	verdict := v.schedule.CheckVisit(v.Visit, presented, timeMs)
	// A proof from this round shows that the device has received its assignment.
	if !request.IsDue && (verdict == schedule.NotDue || verdict == schedule.AlreadySelected && presented.Round == v.Round) {
		return outcome, nil
	}
	if outcome.Code == "" {
		task, outcome.Code = a.admitDevice(ctx, r, request.Mandate, &v, verdict, timeMs)
	}
	switch {
	case outcome.Code == "":
		outcome.Assignment = a.newAssignment(r, s, request, timeMs)
		s.downloads = append(s.downloads, r.newDownload(request.Mandate, timeMs))
	case !request.IsDue:
		return outcome, nil
	case outcome.Code == protocol.CodeUnavailable:
		// Just after the opening, the coordinator's view may lack the round. That is no outage.
		if !s.isReplyFull && timeMs > v.OpenMs+maxPushIntervalMs && v.schedule.unavailableCount.Add(1) > int64(v.CohortSize/v.serverCount/outageDivisor) {
			v.schedule.outageEndMs.Store(timeMs)
		}
		outcome.Appointment = newRetryAppointment(minRetryMs, v.DurationMs, v.Draw.Time)
		return outcome, nil
	}
	outcome.Appointment = a.newAppointment(&v, v.schedule.BookNext(v.Visit, outcome.Code == "", timeMs), timeMs)
	return outcome, task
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
func (a *Aggregator) admitDevice(ctx context.Context, r *round, mandate uint32, v *visit, verdict schedule.Verdict, timeMs int64) ([]byte, protocol.RefusalCode) {
	selectedCount, isFull := r.getQuotaStatus(mandate)
	switch drainPosition := a.drainPosition.Load(); {
	case v.isReplyFull, a.isCutOff(v.study), drainPosition != 0 && r.info.GetOpenPosition() > drainPosition:
		return nil, protocol.CodeUnavailable
	case verdict == schedule.AlreadySelected:
	case isFull:
		return nil, protocol.CodeCohortFull
	case verdict == schedule.NotDue:
		return nil, protocol.CodeNotDue
	case int(selectedCount) >= v.guaranteedCount && !a.meter.HasLinkCapacity(timeMs):
		return nil, protocol.CodeCohortFull
	}
	task, err := a.loadTask(ctx, r, v.encodings)
	if err != nil {
		return nil, protocol.CodeUnavailable
	}
	if verdict == schedule.Admit {
		if refusal := a.selectMandate(ctx, r, mandate, timeMs); refusal != nil {
			return nil, refusal.Code
		}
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
