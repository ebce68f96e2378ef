package aggregator

import (
	"context"
	"crypto/hmac"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Selection is the reply to a selected device. The response body is Prefix followed by Task.
type Selection struct {
	Prefix []byte
	// Task is shared by the cohort and must not be modified.
	Task []byte
}

// CheckIn answers a check-in request body. Nothing that depends on a mandate's
// key is looked up before the device has proven that it holds the key.
func (a *Aggregator) CheckIn(ctx context.Context, body []byte) (Selection, *protocol.Refusal) {
	request, err := protocol.ParseCheckIn(body)
	if err != nil {
		return Selection{}, newRefusal(protocol.CodeMalformed, "%v", err)
	}
	timeMs, refusal := a.CheckAdmission()
	if refusal != nil {
		return Selection{}, refusal
	}
	study, r := a.getOpenRound(request.Study)
	switch {
	case study == nil:
		return Selection{}, newRefusal(protocol.CodeUnknownStudy, "study %d does not exist", request.Study)
	case r == nil:
		return Selection{}, refuseNoOpenRound(study, timeMs)
	case timeMs >= r.info.GetCloseTimeMs():
		return Selection{}, r.refuseRoundClosed(timeMs)
	case r.isFullFor(request.Mandate):
		return Selection{}, r.refuseCohortFull(timeMs)
	}
	device := request.Key.Fingerprint()
	assignment := protocol.Assignment{Token: a.macs.computeToken(device)}
	if !a.verifyProof(&request, assignment.Token) {
		return Selection{}, newRefusal(protocol.CodeBadSignature, "the proof is neither the key's signature of this check-in nor its token")
	}
	if !a.config.View.AuthorizesDevice(request.Study, request.Mandate, device, r.coverage, timeMs) {
		return Selection{}, r.refuseNotCovered(timeMs)
	}
	task, err := a.loadTask(ctx, r)
	if err != nil {
		return Selection{}, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot fetch the round's model")
	}
	if refusal := a.selectMandate(ctx, r, request.Mandate, timeMs); refusal != nil {
		return Selection{}, refusal
	}
	// The steps above can wait, and the view may have become stale meanwhile.
	if assignment.TimeMs, refusal = a.CheckAdmission(); refusal != nil {
		return Selection{}, refusal
	}
	assignment.Ticket = a.macs.computeTicket(device, request.Study, r.info.GetNumber(), request.Mandate)
	return Selection{Prefix: assignment.AppendPrefix(make([]byte, 0, 64)), Task: task}, nil
}

func (a *Aggregator) verifyProof(request *protocol.CheckIn, token protocol.MAC) bool {
	if len(request.Proof) == protocol.MACSize {
		return hmac.Equal(request.Proof, token[:])
	}
	return a.config.Environment.VerifySignature(protocol.SignedMessage{
		Key: request.Key, Message: request.SignedBytes(a.config.Cluster), Signature: request.Proof,
	})
}

// loadTask returns the round's encoded task, and fetches the model on first use.
func (a *Aggregator) loadTask(ctx context.Context, r *round) ([]byte, error) {
	if task := r.task.Load(); task != nil {
		return *task, nil
	}
	model, err := a.config.Environment.FetchParentModel(ctx, r.info)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.task.Load() == nil {
		encoded := (&protocol.Task{
			Round: r.info.GetNumber(), CloseTimeMs: r.info.GetCloseTimeMs(),
			TermsVersion: r.info.GetTerms().GetVersion(), Scope: r.coverage.Scope,
			ParentVersion: r.info.GetParentVersion(), ParentModelHash: protocol.Hash(r.info.GetParentModelHash()),
			ParameterCount: uint32(r.parameterCount), ClipNorm: r.config.GetClipNorm(), MaxWeight: r.config.GetMaxWeight(),
			Model: model,
		}).Append(nil)
		r.task.Store(&encoded)
	}
	return *r.task.Load(), nil
}

// selectMandate counts the mandate against the cohort, once, and requests quota when it has none.
func (a *Aggregator) selectMandate(ctx context.Context, r *round, mandate uint32, timeMs int64) *protocol.Refusal {
	for {
		selectedCount, ok, refusal := r.trySelectMandate(mandate, timeMs)
		if ok || refusal != nil {
			return refusal
		}
		response, err := a.config.Environment.RequestQuota(ctx, &fedfencev1.RequestQuotaRequest{
			StudyId: r.info.GetStudyId(), Round: r.info.GetNumber(),
			Usage: &fedfencev1.QuotaUsage{ProcessId: a.config.ProcessID, SelectedCount: selectedCount},
		})
		if err != nil {
			return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot reach the study's coordinator")
		}
		r.addQuota(response)
	}
}

// isFullFor reports whether the cohort is full and does not include the mandate.
func (r *round) isFullFor(mandate uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cohortFull && r.selectedCount >= r.selectedLimit && !r.selected.Contains(mandate)
}

// trySelectMandate returns neither ok nor a refusal if the round needs more quota.
func (r *round) trySelectMandate(mandate uint32, timeMs int64) (selectedCount uint32, ok bool, refusal *protocol.Refusal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.closed:
		refusal = r.refuseRoundClosed(timeMs)
	case r.selected.Contains(mandate):
		ok = true
	case r.selectedCount < r.selectedLimit:
		r.selected.Add(mandate)
		r.selectedCount++
		ok = true
	case r.cohortFull:
		refusal = r.refuseCohortFull(timeMs)
	}
	return r.selectedCount, ok, refusal
}

func (r *round) addQuota(response *fedfencev1.RequestQuotaResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.selectedLimit = max(r.selectedLimit, response.GetSelectedLimit())
	r.cohortFull = r.cohortFull || response.GetCohortFull()
}

// ReturnQuota gives up the unused quota of a round and reports the used quota.
func (a *Aggregator) ReturnQuota(request *fedfencev1.ReturnQuotaRequest) *fedfencev1.ReturnQuotaResponse {
	usage := &fedfencev1.QuotaUsage{ProcessId: a.config.ProcessID}
	if r := a.getRound(request.GetStudyId()); r != nil && r.info.GetNumber() == request.GetRound() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.selectedLimit, usage.SelectedCount = r.selectedCount, r.selectedCount
	}
	return &fedfencev1.ReturnQuotaResponse{Usage: usage}
}
