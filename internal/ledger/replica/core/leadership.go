package core

import (
	"time"

	"go.etcd.io/raft/v3"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// Beyond maxLeaderQueueBytes of unanswered requests the leader drops new ones. Their senders repeat them.
	maxLeaderQueueBytes = 128 << 20
	// The leader steps aside if a follower's disk is ahead of its own, or its ledger
	// applies nothing of its term while a follower's is ahead, for this long.
	maxWriteLagTicks = 8
	maxApplyLagTicks = 40
)

// leadership is the memory of a leader in one term. Losing it costs retries, never safety.
type leadership struct {
	term      uint64
	startedAt time.Duration
	// isReady is set once an entry of this term is applied. Until then requests wait in early.
	isReady bool
	early   []leaderRequest

	// Requests that have no response yet, so that a repeated one is ignored.
	active      map[requestKey]bool
	activeBytes int
	// queuedWrites is indexed by getWriteKey.
	queuedWrites map[string]*queuedWrite
	// senders is indexed by boot ID.
	senders map[uint64]*senderHistory

	batching batching
	reads    reads
	holds    holds

	membershipRequests []*membershipRequest
	// Index of the membership for which a successor has been proposed.
	replacedMembershipIndex uint64
	acknowledged            map[uint64]acknowledgement
	proposedTimeMs          int64
	proposedVersion         uint32

	// transferCounts has the transfers that were started to each Raft ID.
	transferCounts map[uint64]int
	// repeatedTransferDeadline is that of the last startRepeatedTransfer, or 0.
	repeatedTransferDeadline time.Duration
	// repeatedSuccessorID is the Raft ID of that transfer's successor, and 0 after its timeout.
	repeatedSuccessorID uint64

	// replicationTicks is how long the fastest follower took to store the entry at lastIndex.
	lastIndex        uint64
	replicationTicks int

	writeLagTicks, applyLagTicks, commitDelayTicks int
}

type leaderRequest struct {
	*peerv1.Request
	origin string
}

// acknowledgement is the last entry that a follower has made durable, and when it said so.
type acknowledgement struct {
	*peerv1.EntryID
	receivedAt time.Duration
}

type requestKey struct{ bootID, id uint64 }

func (l *leadership) recordAcknowledgement(raftID uint64, entry *peerv1.EntryID, now time.Duration) {
	if entry.Index > l.acknowledged[raftID].GetIndex() {
		l.acknowledged[raftID] = acknowledgement{entry, now}
	}
}

func (c *Core) updateLeadership() {
	status := c.node.BasicStatus()
	switch {
	case status.RaftState != raft.StateLeader:
		c.leadership = nil
	case c.leadership == nil || c.leadership.term != status.GetTerm():
		c.leadership = &leadership{
			term:           status.GetTerm(),
			startedAt:      c.now,
			senders:        map[uint64]*senderHistory{},
			active:         map[requestKey]bool{},
			queuedWrites:   map[string]*queuedWrite{},
			acknowledged:   map[uint64]acknowledgement{},
			transferCounts: map[uint64]int{},
		}
		c.sendProbes()
	}
}

// tickLeadership detects a stalled disk, which Raft would not: heartbeats need no
// disk. If all disks are slow, no follower is ahead and the leader stays.
func (c *Core) tickLeadership() {
	l := c.leadership
	l.deleteSettledRejections()
	lastIndex := c.log.getLastEntry().Index
	if lastIndex != l.lastIndex {
		l.lastIndex, l.replicationTicks = lastIndex, 0
	}
	if len(c.listFollowersWithEntry(lastIndex)) == 0 {
		l.replicationTicks++
		return
	}
	if c.writes.inFlight != nil {
		l.writeLagTicks++
	}
	// If an entry is slow on every replica, each new leader would get its proposal again, and none would answer it.
	if c.applies.started && c.hasVoterAppliedMore() {
		l.applyLagTicks++
	}
	// With equally slow disks, the leader lags by up to one write if the entry had to wait for an earlier one.
	if l.writeLagTicks > maxWriteLagTicks+l.replicationTicks || l.applyLagTicks > maxApplyLagTicks {
		c.startTransfer(lastIndex, "the disk is stalled")
	}
}

func (c *Core) hasVoterAppliedMore() bool {
	return c.membership.findMember(func(member *v1.Member) bool {
		return member.Voter && c.getFreshStatus(c.findPeer(member.Name)).GetAppliedIndex() > c.applies.appliedIndex
	}) != nil
}

func (c *Core) receiveRequest(origin string, request *peerv1.Request) {
	l, key := c.leadership, requestKey{request.BootId, request.Id}
	if l == nil || l.active[key] || l.activeBytes > maxLeaderQueueBytes || request.Term != 0 && request.Term != l.term {
		return
	}
	// A removed replica may not know it yet.
	if request.GetProposal() != nil && c.membership.findByName(origin) == nil {
		return
	}
	history := l.updateSenderHistory(request)
	if request.Id <= history.settledID {
		return
	}
	if results := history.rejected[request.Id]; results != nil {
		c.deliverResponse(leaderRequest{request, origin}, &peerv1.Response{Results: results}, getRequestBytes(request))
		return
	}
	l.active[key] = true
	l.activeBytes += getRequestBytes(request)
	if l.isReady {
		c.dispatchRequest(leaderRequest{request, origin})
	} else {
		l.early = append(l.early, leaderRequest{request, origin})
	}
}

func (c *Core) dispatchRequest(request leaderRequest) {
	l := c.leadership
	switch request.Kind.(type) {
	case *peerv1.Request_Proposal:
		c.queueProposal(request)
	case *peerv1.Request_Read, *peerv1.Request_Heartbeat:
		c.queueRead(request)
	case *peerv1.Request_Hold:
		c.startHold(request)
	case *peerv1.Request_Join, *peerv1.Request_AddMember, *peerv1.Request_RemoveMember:
		l.membershipRequests = append(l.membershipRequests, &membershipRequest{leaderRequest: request})
	default:
		c.sendResponse(request, &peerv1.Response{Refusal: "the leader does not know this kind of request"})
	}
}

func (c *Core) sendResponse(request leaderRequest, response *peerv1.Response) {
	l, sizeBytes := c.leadership, getRequestBytes(request.Request)
	delete(l.active, requestKey{request.BootId, request.Id})
	l.activeBytes -= sizeBytes
	if request.Term != 0 && hasRejection(response) {
		l.senders[request.BootId].rejected[request.Id] = response.Results
	}
	// A result repeats its command.
	c.deliverResponse(request, response, sizeBytes)
}

func (c *Core) deliverResponse(request leaderRequest, response *peerv1.Response, sizeBytes int) {
	response.BootId, response.Id, response.Term = request.BootId, request.Id, request.Term
	if request.origin == c.name {
		c.receiveResponse(response)
	} else if recipient := c.findPeer(request.origin); recipient != nil {
		if response.ReadIndex != 0 {
			c.sendDeferredMessages(recipient)
		}
		envelope := c.getEnvelope(recipient)
		envelope.Responses = append(envelope.Responses, response)
		c.addEnvelopeBytes(recipient, sizeBytes)
	}
}

// advanceLeadership does what the leader can do now, and reports whether Raft has new output.
func (c *Core) advanceLeadership() bool {
	if c.leadership == nil || !c.leadership.isReady {
		return false
	}
	c.advanceHolds()
	c.advanceReads()
	// proposeBatch derives the entry's index from the log, so it must precede other proposals.
	c.proposeBatch()
	c.advanceMembership()
	c.advanceClusterVersion()
	return c.node != nil && c.node.HasReady()
}

func (c *Core) finishLeaderEntry(entry *peerv1.LogEntry, results []*v1.Result) {
	l := c.leadership
	// Applying the entries of earlier terms answers no request, so it is not progress.
	if entry.Term != l.term {
		return
	}
	l.applyLagTicks = 0
	if !l.isReady {
		l.isReady = true
		for _, request := range l.early {
			c.dispatchRequest(request)
		}
		l.early = nil
	}
	c.answerBatch(entry.Index, results)
}
