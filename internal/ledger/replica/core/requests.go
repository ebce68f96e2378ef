package core

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

const (
	minRetryInterval = 200 * time.Millisecond
	maxRetryInterval = time.Second
)

// requestTable holds this replica's requests until they are answered or canceled.
type requestTable struct {
	lastID, settledID uint64
	pending           map[uint64]*pendingRequest
	// Proposals that are not yet pending, because the window of their class is full.
	waiting map[uint64]*peerv1.Request
	windows [priorityCount]proposalWindow
	// Confirmed reads that wait for the local ledger.
	unappliedReads  map[uint64]*peerv1.Response
	leader          leaderID
	leaderChangedAt time.Duration
	forwarding      forwarding
}

type pendingRequest struct {
	request            *peerv1.Request
	startedAt, retryAt time.Duration
	retryInterval      time.Duration
	// term is that of the last leader to which the request was sent.
	term uint64
	// window is set while the request counts toward it.
	window     *proposalWindow
	isCanceled bool
}

// leaderID names a leader in one term. The name is empty if no leader is known.
type leaderID struct {
	name string
	term uint64
}

// SubmitRequest starts a request, of which only the kind must be set, and returns its ID.
// The request is repeated until Output.Responses answers it or until CancelRequest.
func (c *Core) SubmitRequest(request *peerv1.Request) uint64 {
	c.requests.lastID++
	request.BootId, request.Id = c.bootID, c.requests.lastID
	c.ObservePosition(request.GetHeartbeat().GetKnownPosition())
	if request.GetProposal() == nil {
		c.startRequest(request, nil)
	} else {
		window := &c.requests.windows[getPriority(request)]
		window.waitingIDs, c.requests.waiting[request.Id] = append(window.waitingIDs, request.Id), request
	}
	return request.Id
}

func (c *Core) startRequest(request *peerv1.Request, window *proposalWindow) {
	pending := &pendingRequest{request: request, startedAt: c.now, retryInterval: minRetryInterval, window: window}
	c.requests.pending[request.Id] = pending
	c.sendRequest(pending)
}

// CancelRequest stops repeating a request. It may still take effect.
func (c *Core) CancelRequest(id uint64) {
	if pending := c.requests.pending[id]; pending != nil && pending.window != nil {
		// The leader still has it, so it stays in the window until it is answered or would be resent.
		pending.isCanceled = true
		return
	}
	delete(c.requests.pending, id)
	delete(c.requests.waiting, id)
	delete(c.requests.unappliedReads, id)
}

// findLeader asks Raft, or the probes while this replica takes no part in Raft.
func (c *Core) findLeader() leaderID {
	if c.node != nil {
		status := c.node.BasicStatus()
		if status.Lead == raft.None {
			return leaderID{}
		}
		return leaderID{name: c.latestMembership.findByID(status.Lead).GetName(), term: status.GetTerm()}
	}
	var leader leaderID
	for _, p := range c.peers {
		if status := c.getFreshStatus(p); status.GetLeader() && status.Term > leader.term {
			leader = leaderID{name: p.name, term: status.Term}
		}
	}
	return leader
}

func (c *Core) followLeaderChange() {
	leader := c.findLeader()
	if leader == c.requests.leader {
		return
	}
	c.config.Logger.Info("leader changed", "leader", leader.name, "term", c.log.hardState.Term)
	c.requests.leader, c.requests.leaderChangedAt, c.requests.forwarding = leader, c.now, forwarding{}
	c.retryRequests(true)
}

// retryRequests resends the requests that are due, or all of them, in the order of submission.
func (c *Core) retryRequests(all bool) {
	if c.requests.leader.name == "" {
		return
	}
	// A copy of a request that only waits in a queue would lengthen that queue, and enter the log again.
	dueTime := c.now - (c.congestion.ScaleTimeout(minRetryInterval) - minRetryInterval)
	var ids []uint64
	for id, pending := range c.requests.pending {
		if all || dueTime >= pending.retryAt && !pending.isQueuedAtLeader(c.now) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		if pending := c.requests.pending[id]; pending != nil {
			c.sendRequest(pending)
		}
	}
}

func (c *Core) sendRequest(pending *pendingRequest) {
	if pending.isCanceled {
		pending.leaveWindow()
		c.CancelRequest(pending.request.Id)
		return
	}
	request, leader := pending.request, c.requests.leader.name
	// A removed replica stops serving, and may still need the response to its own removal.
	if leader == "" || !c.IsServing() && request.GetJoin() == nil && request.GetRemoveMember() == "" {
		return
	}
	pending.retryAt = c.now + pending.retryInterval
	pending.retryInterval = min(2*pending.retryInterval, maxRetryInterval)
	request = c.requests.newRequestCopy(pending)
	if leader == c.name {
		c.receiveRequest(c.name, request)
	} else if recipient := c.findPeer(leader); recipient != nil {
		c.forwardRequest(recipient, request)
	}
}

// getRequestBytes approximates the encoded size of request.
func getRequestBytes(request *peerv1.Request) int {
	const overheadBytes = 32
	sizeBytes := overheadBytes + len(request.GetHold().GetManifest())
	for _, command := range request.GetProposal().GetCommands() {
		sizeBytes += len(command)
	}
	return sizeBytes
}

func (c *Core) receiveResponse(response *peerv1.Response) {
	pending := c.requests.pending[response.Id]
	if response.BootId != c.bootID || pending == nil || response.Term != 0 && response.Term != pending.term && hasRejection(response) {
		return
	}
	if pending.request.GetJoin() != nil {
		if c.receiveAdmission(response) {
			c.CancelRequest(response.Id)
		}
		return
	}
	if window := pending.window; window != nil {
		window.answeredAt = c.now
		if !response.Held {
			window.answeredID, window.isDraining = max(window.answeredID, response.Id), c.requests.leaderChangedAt-pending.startedAt >= minOutageDuration
		}
	}
	pending.leaveWindow()
	if response.Held {
		pending.retryAt = c.now + maxRetryInterval
		return
	}
	c.CancelRequest(response.Id)
	if response.ReadIndex > c.applies.appliedIndex {
		c.requests.unappliedReads[response.Id] = response
	} else {
		c.output.Responses = append(c.output.Responses, response)
	}
}

func (c *Core) deliverAppliedReads() {
	reads := c.requests.unappliedReads
	for _, id := range slices.Sorted(maps.Keys(reads)) {
		if response := reads[id]; response.ReadIndex <= c.applies.appliedIndex {
			c.output.Responses = append(c.output.Responses, response)
			delete(reads, id)
		}
	}
}
