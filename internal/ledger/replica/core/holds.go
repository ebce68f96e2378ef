package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// holds keeps consent writes out of the log while a coordinator publishes.
// A held write is not acknowledged, so no promise depends on a hold.
type holds struct {
	active []*hold
	// Holds that await their response. They may already have ended.
	unanswered []*hold
	// In order of arrival.
	writes        []heldWrite
	firstDeadline time.Duration
	// For each patient with a held write, the deadline of the last one.
	patientDeadlines map[string]time.Duration
}

type hold struct {
	*v1.HoldRequest
	request  leaderRequest
	mandates *roaring.Bitmap
	deadline time.Duration
	// The response waits until this many proposals are applied.
	precedingCount uint64
	// endingMandates are those whose held writes are released before deadline, and mandates lacks them.
	// They are a follower's estimate, so the response lists only those that confirmEndings finds for endingWrites.
	endingMandates *roaring.Bitmap
	endingWrites   []*peerv1.Proposal
	// deferredRequests would end the hold, and wait for those writes: a version omits an update only after the end of its mandate.
	// They wait only for writes with an earlier deadline, and those for holds that end by then, so no wait is circular.
	deferredRequests []leaderRequest
}

type heldWrite struct {
	request leaderRequest
	// deadline is set once, so a write waits for one timeout however many holds cover it.
	deadline time.Duration
}

func (c *Core) startHold(request leaderRequest) {
	l := c.leadership
	h := &hold{HoldRequest: request.GetHold(), request: request, precedingCount: l.batching.proposedCount + uint64(len(l.batching.released))}
	var rejection *v1.Rejection
	if h.mandates, rejection = parseHold(h.HoldRequest); rejection == nil {
		// A coordinator with a stale epoch must not delay anything.
		rejection = c.config.Ledger.CheckRound(h.StudyId, h.Epoch, h.Round)
	}
	if rejection != nil {
		c.sendResponse(request, &peerv1.Response{Hold: &v1.HoldResponse{Rejection: rejection}})
		return
	}
	h.deadline = c.now + time.Duration(h.TimeoutMs)*time.Millisecond
	if index := slices.IndexFunc(l.holds.active, func(other *hold) bool { return other.StudyId == h.StudyId }); index >= 0 {
		// A renewal keeps holding the writes of its predecessor, because the coordinator ignores its response.
		previous := l.holds.active[index]
		h.endingMandates, h.endingWrites, h.deferredRequests = previous.endingMandates, previous.endingWrites, previous.deferredRequests
		l.holds.active = slices.Delete(l.holds.active, index, index+1)
	} else {
		h.endingMandates, h.endingWrites = l.holds.findEndingMandates(h, h.mandates)
	}
	h.mandates.AndNot(h.endingMandates)
	l.holds.active, l.holds.unanswered = append(l.holds.active, h), append(l.holds.unanswered, h)
}

// findEndingMandates returns the candidates in the study of target that a held write may end before its deadline, and those writes.
func (h *holds) findEndingMandates(target *hold, candidates *roaring.Bitmap) (mandates *roaring.Bitmap, writes []*peerv1.Proposal) {
	mandates = roaring.New()
	for _, write := range h.writes {
		for _, mandate := range write.request.GetProposal().EndedMandates {
			if mandate.StudyId == target.StudyId && write.deadline < target.deadline && candidates.Contains(mandate.Index) {
				mandates.Add(mandate.Index)
				writes = append(writes, write.request.GetProposal())
			}
		}
	}
	return mandates, slices.Compact(writes)
}

// mayExpireBy reports whether the validity of a signed write may end by timeMs.
func mayExpireBy(command *v1.Command, timeMs int64) bool {
	payload, err := protocol.ParsePayload(statemachine.GetSignedWrite(command).GetPayload())
	return err == nil && protocol.GetValidity(payload).IsSet() && protocol.GetValidity(payload).ExpiryMs <= timeMs
}

// confirmEndings returns the endingMandates that will end by timeMs. A repeated write ends none, nor does one that expires while it waits.
func (h *hold) confirmEndings(state *statemachine.Ledger, timeMs int64) *roaring.Bitmap {
	mandates := roaring.New()
	for _, write := range h.endingWrites {
		for _, data := range write.Commands {
			command := new(v1.Command)
			requireNoError(proto.Unmarshal(data, command))
			ended := state.FindEndedMandates(command)
			if isRecorded, err := state.IsRecorded(command); isRecorded || err != nil || mayExpireBy(command, timeMs) {
				continue
			}
			for _, mandate := range ended {
				if mandate.StudyId == h.StudyId && h.endingMandates.Contains(mandate.Index) {
					mandates.Add(mandate.Index)
				}
			}
		}
	}
	return mandates
}

// awaitsWrites reports whether a write that the response of target has anticipated is still held.
func (h *holds) awaitsWrites(target *hold) bool {
	if target.endingMandates.IsEmpty() {
		return false
	}
	_, writes := h.findEndingMandates(target, target.endingMandates)
	return len(writes) > 0
}

func parseHold(request *v1.HoldRequest) (*roaring.Bitmap, *v1.Rejection) {
	rejection := &v1.Rejection{Reason: v1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT}
	if request.TimeoutMs > consent.MaxHoldTimeoutMs {
		rejection.Message = fmt.Sprintf("timeout_ms is %d, above the limit of %d", request.TimeoutMs, consent.MaxHoldTimeoutMs)
		return nil, rejection
	}
	mandates, err := consent.ParseBitmap(request.Manifest)
	if err != nil {
		rejection.Message = fmt.Sprintf("manifest: %v", err)
		return nil, rejection
	}
	return mandates, nil
}

// applyHolds reports whether it holds a proposal that is about to enter the log. A Publish
// or AbortRound ends its round's hold, and precedes the writes that this releases.
func (c *Core) applyHolds(request leaderRequest) (isHeld bool) {
	state, proposal := &c.leadership.holds, request.GetProposal()
	if len(state.active) == 0 && len(state.writes) == 0 {
		return false
	}
	if deadline := state.findDeadline(proposal); deadline != 0 {
		state.addWrite(heldWrite{request, deadline})
		c.requestDeadline(deadline)
		c.deliverResponse(request, &peerv1.Response{Held: true}, 0)
		return true
	}
	if proposal.Priority == priorityRound {
		for _, data := range proposal.Commands {
			command := new(v1.Command)
			requireNoError(proto.Unmarshal(data, command))
			index := slices.IndexFunc(state.active, func(h *hold) bool { return h.isEndedBy(command) })
			if index >= 0 && state.awaitsWrites(state.active[index]) {
				state.active[index].deferredRequests = append(state.active[index].deferredRequests, request)
				c.deliverResponse(request, &peerv1.Response{Held: true}, 0)
				return true
			}
			c.endHolds(func(h *hold) bool { return h.isEndedBy(command) })
		}
	}
	return false
}

func (h *hold) isEndedBy(command *v1.Command) bool {
	if publish := command.GetPublish(); publish != nil {
		return publish.StudyId == h.StudyId && publish.Epoch == h.Epoch && publish.Round == h.Round
	}
	abort := command.GetAbortRound()
	return abort != nil && abort.StudyId == h.StudyId && abort.Epoch == h.Epoch && abort.Round == h.Round
}

// findDeadline returns until when proposal has a reason to wait, or 0: it ends
// a mandate under a hold, or it follows a held write of the same patient.
func (h *holds) findDeadline(proposal *peerv1.Proposal) (deadline time.Duration) {
	for _, patient := range proposal.PatientIds {
		deadline = max(deadline, h.patientDeadlines[string(patient)])
	}
	for _, mandate := range proposal.EndedMandates {
		for _, active := range h.active {
			if active.StudyId == mandate.StudyId && active.mandates.Contains(mandate.Index) {
				deadline = max(deadline, active.deadline)
			}
		}
	}
	return deadline
}

func (h *holds) addWrite(write heldWrite) {
	if len(h.writes) == 0 {
		h.patientDeadlines, h.firstDeadline = map[string]time.Duration{}, write.deadline
	}
	h.writes, h.firstDeadline = append(h.writes, write), min(h.firstDeadline, write.deadline)
	for _, patient := range write.request.GetProposal().PatientIds {
		h.patientDeadlines[string(patient)] = write.deadline
	}
}

func (c *Core) endHolds(hasEnded func(*hold) bool) {
	l := c.leadership
	count := len(l.holds.active)
	for _, h := range l.holds.active {
		if len(h.deferredRequests) > 0 && hasEnded(h) {
			l.batching.released = append(l.batching.released, h.deferredRequests...)
		}
	}
	if l.holds.active = slices.DeleteFunc(l.holds.active, hasEnded); len(l.holds.active) < count {
		c.releaseWrites()
	}
}

// releaseWrites queues the held writes that have no reason or no time left to wait.
// A patient's deadlines never decrease, so the patient's writes keep their order.
func (c *Core) releaseWrites() {
	l := c.leadership
	writes := l.holds.writes
	l.holds.writes, l.holds.patientDeadlines = nil, nil
	for _, write := range writes {
		if c.now < write.deadline && l.holds.findDeadline(write.request.GetProposal()) != 0 {
			l.holds.addWrite(write)
		} else {
			l.batching.released = append(l.batching.released, write.request)
		}
	}
	c.endHolds(func(h *hold) bool { return len(h.deferredRequests) > 0 && !l.holds.awaitsWrites(h) })
}

func (c *Core) advanceHolds() {
	state := &c.leadership.holds
	c.endHolds(func(h *hold) bool { return c.now >= h.deadline })
	if len(state.writes) > 0 && c.now >= state.firstDeadline {
		c.releaseWrites()
	}
	for len(state.unanswered) > 0 && state.unanswered[0].precedingCount <= c.leadership.batching.appliedCount {
		c.answerHold(popFirst(&state.unanswered))
	}
	if len(state.writes) == 0 {
		return
	}
	c.requestDeadline(state.firstDeadline)
	for _, h := range state.active {
		c.requestDeadline(h.deadline)
	}
}

func (c *Core) answerHold(h *hold) {
	l := c.leadership
	timeMs, _ := c.GetLedgerTime()
	timeMs += max(h.deadline-c.now, 0).Milliseconds()
	c.output.Queries = append(c.output.Queries, func(state *statemachine.Ledger) func() {
		// In this order, a write that is applied meanwhile is in one of the two results.
		confirmed := h.confirmEndings(state, timeMs)
		uncovered, rejection := state.FindUncovered(h.StudyId, h.Epoch, h.Round, roaring.Or(h.mandates, h.endingMandates), timeMs)
		response := &v1.HoldResponse{Rejection: rejection}
		if rejection == nil {
			response.Uncovered = consent.MarshalBitmap(roaring.Or(uncovered, confirmed))
		}
		return func() {
			if c.leadership != l {
				return
			}
			if rejection != nil {
				c.endHolds(func(other *hold) bool { return other == h })
			}
			c.sendResponse(h.request, &peerv1.Response{Hold: response})
		}
	})
}
