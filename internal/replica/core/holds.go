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
	"github.com/vuong-health-commons/fedfence/internal/ledger"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxHoldTimeoutMs = 1000

// holds keeps consent writes out of the log while a coordinator publishes.
// A held write is not acknowledged, so no promise depends on a hold.
type holds struct {
	active []*hold
	// Holds that await their response. They may already have ended.
	unanswered []*hold
	// In order of arrival.
	writes []*heldWrite
	// For each patient with a held write, the deadline of the last one.
	patientDeadlines map[protocol.PatientID]time.Duration
}

type hold struct {
	*v1.HoldRequest
	request  leaderRequest
	mandates *roaring.Bitmap
	deadline time.Duration
	// The response waits until this many proposals are applied.
	precedingCount uint64
}

type heldWrite struct {
	request  leaderRequest
	commands []*v1.Command
	// deadline is set once, so a write waits for one timeout however many holds cover it.
	deadline time.Duration
}

func (c *Core) startHold(request leaderRequest) {
	l := c.leadership
	h := &hold{HoldRequest: request.GetHold(), request: request, precedingCount: l.queuedCount}
	var rejection *v1.Rejection
	if h.mandates, rejection = parseHold(h.HoldRequest); rejection == nil {
		// A coordinator with a stale epoch must not delay anything.
		_, rejection = c.config.Ledger.FindUncovered(h.StudyId, h.Epoch, h.Round, roaring.New(), 0)
	}
	if rejection != nil {
		c.sendResponse(request, &peerv1.Response{Hold: &v1.HoldResponse{Rejection: rejection}})
		return
	}
	h.deadline = c.now + time.Duration(h.TimeoutMs)*time.Millisecond
	l.holds.active = append(slices.DeleteFunc(l.holds.active, func(other *hold) bool { return other.StudyId == h.StudyId }), h)
	l.holds.unanswered = append(l.holds.unanswered, h)
}

func parseHold(request *v1.HoldRequest) (*roaring.Bitmap, *v1.Rejection) {
	rejection := &v1.Rejection{Reason: v1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT}
	if request.TimeoutMs > maxHoldTimeoutMs {
		rejection.Message = fmt.Sprintf("timeout_ms is %d, above the limit of %d", request.TimeoutMs, maxHoldTimeoutMs)
		return nil, rejection
	}
	mandates, err := consent.ParseBitmap(request.Manifest)
	if err != nil {
		rejection.Message = fmt.Sprintf("manifest: %v", err)
		return nil, rejection
	}
	return mandates, nil
}

// admitProposal queues a proposal or holds it. A Publish or AbortRound ends its
// round's hold and is queued ahead of the writes that this releases.
func (c *Core) admitProposal(request leaderRequest) {
	l := c.leadership
	c.expireHolds()
	if len(l.holds.active) == 0 && len(l.holds.writes) == 0 {
		c.queueProposal(request)
		return
	}
	write := &heldWrite{request: request}
	for _, data := range request.GetProposal().GetCommands() {
		command := new(v1.Command)
		requireNoError(proto.Unmarshal(data, command))
		write.commands = append(write.commands, command)
	}
	if write.deadline = c.findHoldDeadline(write); write.deadline != 0 {
		l.holds.addWrite(write)
		return
	}
	c.queueProposal(request)
	c.endHolds(func(h *hold) bool { return slices.ContainsFunc(write.commands, h.isEndedBy) })
}

func (h *hold) isEndedBy(command *v1.Command) bool {
	if publish := command.GetPublish(); publish != nil {
		return publish.StudyId == h.StudyId && publish.Epoch == h.Epoch && publish.Round == h.Round
	}
	abort := command.GetAbortRound()
	return abort != nil && abort.StudyId == h.StudyId && abort.Epoch == h.Epoch && abort.Round == h.Round
}

// findHoldDeadline returns until when write has a reason to wait, or 0: it ends
// a mandate under a hold, or it follows a held write of the same patient.
func (c *Core) findHoldDeadline(write *heldWrite) (deadline time.Duration) {
	state := &c.leadership.holds
	for _, command := range write.commands {
		patient, isConsentWrite := ledger.GetPatient(command)
		if !isConsentWrite {
			continue
		}
		deadline = max(deadline, state.patientDeadlines[patient])
		for _, mandate := range c.config.Ledger.FindEndedMandates(command) {
			for _, h := range state.active {
				if h.StudyId == mandate.StudyId && h.mandates.Contains(mandate.Index) {
					deadline = max(deadline, h.deadline)
				}
			}
		}
	}
	return deadline
}

func (h *holds) addWrite(write *heldWrite) {
	if h.patientDeadlines == nil {
		h.patientDeadlines = map[protocol.PatientID]time.Duration{}
	}
	h.writes = append(h.writes, write)
	for _, command := range write.commands {
		if patient, isConsentWrite := ledger.GetPatient(command); isConsentWrite {
			h.patientDeadlines[patient] = write.deadline
		}
	}
}

func (c *Core) endHolds(hasEnded func(*hold) bool) {
	state := &c.leadership.holds
	count := len(state.active)
	if state.active = slices.DeleteFunc(state.active, hasEnded); len(state.active) < count {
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
		if c.now < write.deadline && c.findHoldDeadline(write) != 0 {
			l.holds.addWrite(write)
		} else {
			c.queueProposal(write.request)
		}
	}
}

func (c *Core) expireHolds() {
	c.endHolds(func(h *hold) bool { return c.now >= h.deadline })
	if slices.ContainsFunc(c.leadership.holds.writes, func(write *heldWrite) bool { return c.now >= write.deadline }) {
		c.releaseWrites()
	}
}

func (c *Core) advanceHolds() {
	state := &c.leadership.holds
	c.expireHolds()
	for len(state.unanswered) > 0 && state.unanswered[0].precedingCount <= c.leadership.appliedCount {
		c.answerHold(state.unanswered[0])
		state.unanswered = state.unanswered[1:]
	}
	if len(state.writes) == 0 {
		return
	}
	for _, write := range state.writes {
		c.requestDeadline(write.deadline)
	}
	for _, h := range state.active {
		c.requestDeadline(h.deadline)
	}
}

func (c *Core) answerHold(h *hold) {
	timeMs, _ := c.GetLedgerTime()
	uncovered, rejection := c.config.Ledger.FindUncovered(h.StudyId, h.Epoch, h.Round, h.mandates, timeMs+max(h.deadline-c.now, 0).Milliseconds())
	response := &v1.HoldResponse{Rejection: rejection}
	if rejection == nil {
		response.Uncovered = consent.MarshalBitmap(uncovered)
	} else {
		c.endHolds(func(other *hold) bool { return other == h })
	}
	c.sendResponse(h.request, &peerv1.Response{Hold: response})
}
