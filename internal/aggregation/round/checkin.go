package round

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Selection is the reply to a selected device. The response body is Prefix followed by Task.
type Selection struct {
	Prefix []byte
	// Task is shared by the cohort and must not be modified.
	Task []byte
}

// CheckIn answers a request body of protocol.CheckInPath.
func (a *Aggregator) CheckIn(ctx context.Context, body []byte) (Selection, *protocol.Refusal) {
	return a.handleCheckIn(ctx, body, protocol.ParseCheckIn)
}

// CheckInV2 answers a request body of protocol.CheckInPathV2.
func (a *Aggregator) CheckInV2(ctx context.Context, body []byte) (Selection, *protocol.Refusal) {
	return a.handleCheckIn(ctx, body, protocol.ParseCheckInV2)
}

type checkInParser func(body []byte) (protocol.CheckIn, error)

// handleCheckIn looks up nothing that depends on a mandate's key before the device has proven that it holds the key.
func (a *Aggregator) handleCheckIn(ctx context.Context, body []byte, parse checkInParser) (Selection, *protocol.Refusal) {
	a.meter.RecordCheckIn()
	request, err := parse(body)
	if err != nil {
		return Selection{}, newRefusal(protocol.CodeMalformed, "%v", err)
	}
	if _, refusal := a.CheckAdmission(); refusal != nil {
		return Selection{}, refusal
	}
	if a.config.View.GetStudy(request.Study) == nil {
		return Selection{}, newRefusal(protocol.CodeUnknownStudy, "study %d does not exist", request.Study)
	}
	device := request.Key.Fingerprint()
	assignment := protocol.Assignment{Token: a.macs.computeToken(device)}
	if !a.verifyProof(&request, assignment.Token) {
		return Selection{}, newRefusal(protocol.CodeBadSignature, "the proof is neither the key's signature of this check-in nor its token")
	}
	// Verification can wait, and a round may have opened meanwhile.
	timeMs, refusal := a.CheckAdmission()
	study, r := a.getOpenRound(request.Study)
	if refusal != nil || study == nil {
		return Selection{}, cmp.Or(refusal, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator has not yet seen the round open"))
	}
	v := &visit{}
	v.schedule, v.studyPlan = a.getPlan(study, timeMs)
	patient, isNamed := a.config.View.FindPatient(request.Study, request.Mandate, &device)
	refusal = a.checkEligibility(r, request.Mandate, device, timeMs)
	if refusal != nil && (!isNamed || patient.CoverageEndMs <= timeMs || !v.isRunning) {
		return Selection{}, attachAppointment(refusal, &request, v.newUnbookedAppointment(timeMs))
	}
	v.patient, v.draw = patient, a.scheduleKey.ComputeDraw(device, v.Round)
	verdict, booking := v.schedule.CheckAppointment(patient.Index, a.parseProof(v, request.AppointmentProof), v.draw, timeMs)
	var task *encodedTask
	if refusal == nil {
		if task, refusal = a.admitDevice(ctx, r, &request, v, verdict, timeMs); refusal != nil && refusal.IsRetryable() {
			return Selection{}, refusal
		}
	}
	if verdict != schedule.NotDue {
		booking = v.bookNext(refusal == nil, timeMs)
	}
	if refusal != nil {
		return Selection{}, attachAppointment(refusal, &request, a.newAppointment(v, booking, timeMs))
	}
	// The steps above can wait, and the view may have become stale meanwhile.
	if assignment.TimeMs, refusal = a.CheckAdmission(); refusal != nil {
		return Selection{}, refusal
	}
	assignment.Ticket = a.macs.computeTicket(device, request.Study, r.info.GetNumber(), request.Mandate)
	if !request.V2 {
		return Selection{Prefix: assignment.AppendPrefix(make([]byte, 0, 64)), Task: task.getV1()}, nil
	}
	assignment.Appointment = a.newAppointment(v, booking, assignment.TimeMs)
	if terms := r.info.GetTerms(); !bytes.Equal(request.TermsHash[:], terms.GetHash()) {
		assignment.Terms = terms.GetDocument()
	}
	return Selection{Prefix: assignment.AppendPrefixV2(make([]byte, 0, 128+len(assignment.Terms))), Task: task.v2}, nil
}

// checkEligibility returns the refusal that a device gets whatever its appointment. r may be nil.
func (a *Aggregator) checkEligibility(r *round, mandate uint32, device protocol.ID, timeMs int64) *protocol.Refusal {
	switch {
	case r == nil:
		return newRefusal(protocol.CodeNoOpenRound, "the study has no open round")
	case timeMs >= r.info.GetCloseTimeMs() || r.isClosed():
		return r.refuseRoundClosed(timeMs)
	case !a.config.View.AuthorizesDevice(r.info.GetStudyId(), mandate, device, r.coverage, timeMs):
		return r.refuseNotCovered(timeMs)
	}
	return nil
}

// admitDevice adds an eligible device to the cohort, and returns the task.
func (a *Aggregator) admitDevice(
	ctx context.Context, r *round, request *protocol.CheckIn, v *visit, verdict schedule.Verdict, timeMs int64,
) (*encodedTask, *protocol.Refusal) {
	selectedCount, isFull := r.getQuotaStatus(request.Mandate)
	switch {
	case verdict == schedule.AlreadySelected:
	case isFull || verdict == schedule.Rebook:
		return nil, r.refuseCohortFull(timeMs)
	case verdict == schedule.NotDue:
		return nil, refuseNotDue(request)
	case int(selectedCount) >= v.guaranteedCount && !a.meter.HasLinkCapacity(timeMs):
		return nil, r.refuseExcessDevice(timeMs)
	}
	task, err := a.loadTask(ctx, r)
	if err != nil {
		return nil, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot fetch the round's model")
	}
	if verdict == schedule.Admit {
		if refusal := a.selectMandate(ctx, r, request.Mandate, timeMs); refusal != nil {
			return nil, refusal
		}
	}
	a.meter.RecordSelection(v.getDemand().TransferBytes)
	return task, nil
}

func (a *Aggregator) verifyProof(request *protocol.CheckIn, token protocol.MAC) bool {
	if len(request.Proof) == protocol.MACSize {
		return hmac.Equal(request.Proof, token[:])
	}
	return a.config.Environment.VerifySignature(protocol.SignedMessage{
		Key: request.Key, Message: request.SignedBytes(a.config.Cluster), Signature: request.Proof,
	})
}

// encodedTask is a round's protocol.Task in each version of the device API.
type encodedTask struct {
	v2    []byte
	getV1 func() []byte
}

// loadTask returns the round's encoded task, and fetches the model on first use.
func (a *Aggregator) loadTask(ctx context.Context, r *round) (*encodedTask, error) {
	if task := r.task.Load(); task != nil {
		return task, nil
	}
	model, err := a.config.Environment.FetchParentModel(ctx, r.info)
	if err != nil {
		return nil, err
	}
	r.taskMutex.Lock()
	defer r.taskMutex.Unlock()
	if r.task.Load() == nil {
		task := protocol.Task{
			Round: r.info.GetNumber(), CloseTimeMs: r.info.GetCloseTimeMs(),
			TermsVersion: r.info.GetTerms().GetVersion(), Scope: r.coverage.Scope,
			ParentVersion: r.info.GetParentVersion(), ParentModelHash: protocol.Hash(r.info.GetParentModelHash()),
			ParameterCount: uint32(r.parameterCount), ClipNorm: r.format.ClipNorm, MaxWeight: r.format.MaxWeight,
			Charge: r.format.Charge, MaxScaleExponent: r.format.MaxScaleExponent, HasClippingIndicator: r.format.HasClippingIndicator,
			LearningRate: r.config.GetDeviceLearningRate(), Model: tensor.EncodeDownload(tensor.RemoveQueryResult(model)),
		}
		if query := r.info.GetQuery(); query != nil {
			task.QueryKind, task.QueryDefinition, task.ParameterCount = query.GetKind(), query.GetDefinition(), query.GetValueCount()
		}
		copy(task.TermsHash[:], r.info.GetTerms().GetHash())
		encoded := &encodedTask{v2: task.AppendV2(nil), getV1: sync.OnceValue(func() []byte { return task.Append(nil) })}
		task.Model = model // A device of version 1 checks the hash of the whole file.
		r.task.Store(encoded)
	}
	return r.task.Load(), nil
}
