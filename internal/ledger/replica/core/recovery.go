package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// Any start may be from an older copy of the disk, which has forgotten votes and
// acknowledgements. A replica therefore passes three phases:
//
//   - phaseProbing: it exchanges probes and ignores Raft. It leaves this phase when a
//     leader commits its incarnation without it, or when evaluateColdStart allows.
//   - phaseCatchingUp: it takes part in Raft, but votes only in later terms than any
//     it has heard of, and only for logs that reach minCandidateEntry.
//   - phaseServing: it has applied the entry that holds its incarnation.
type phase int

const (
	phaseProbing phase = iota
	phaseCatchingUp
	phaseServing
)

const (
	// A replica that makes no progress in phaseCatchingUp probes again, with a doubled timeout.
	initialRecoveryTimeout = 2 * time.Second
	maxRecoveryTimeout     = 16 * time.Second
	// An incarnation is a start count times incarnationBase plus a random number,
	// so that an old disk does not repeat an incarnation that no reachable peer remembers.
	incarnationBase = 1_000_000_000
	// copyStartCountOffset usually keeps the incarnations of a single voter's copy above those of its original, so that
	// peers also recognize an original that `member add` could not mark.
	copyStartCountOffset = 10_000
)

type recovery struct {
	phase       phase
	description string
	// When the phase began, and how long phaseCatchingUp may last without progress.
	startedAt, timeout time.Duration
	// diskDelay extends timeout by the time for which phaseCatchingUp has waited for the slow disks of a quorum, or for a snapshot.
	diskDelay time.Duration
	// leaderFoundAt is when phaseCatchingUp first had a leader, or 0.
	leaderFoundAt time.Duration
	// The identity has an incarnation that was drawn since probing began.
	hasIncarnation bool
	joinRequestID  uint64
	// admission is the leader's answer to the join request.
	admission         *peerv1.Admission
	minCandidateEntry *peerv1.EntryID

	// The highest values that any peer or aggregator has reported.
	knownIncarnation, knownIndex, knownPosition uint64
	// archiveEnd is nil until the log archive has answered.
	archiveEnd *uint64
}

func (c *Core) startProbing(reason string) {
	c.config.Logger.Info("recovering", "reason", reason, "raft_id", c.identity.RaftId, "rollback_suspected", c.identity.RollbackSuspected)
	c.node, c.leadership, c.modelsRepaired = nil, nil, false
	for _, p := range c.peers {
		// They must not leave under the next incarnation.
		p.deferred = deferredMessages{}
	}
	r := &c.recovery
	c.CancelRequest(r.joinRequestID)
	r.phase, r.startedAt, r.description = phaseProbing, c.now, "waiting for other replicas"
	r.hasIncarnation, r.joinRequestID, r.admission, r.minCandidateEntry = false, 0, nil, nil
	c.checkKnownIncarnation()
}

func (c *Core) suspectRollback(evidence string) {
	if !c.identity.RollbackSuspected && c.identity.RaftId != 0 {
		c.config.Logger.Warn("the data directory is an older copy", "evidence", evidence)
		c.updateIdentity(func(identity *peerv1.Identity) { identity.RollbackSuspected = true })
	}
	if c.recovery.hasIncarnation {
		c.startProbing(evidence)
	}
}

func (c *Core) collectRollbackEvidence(origin *peer, probe *peerv1.Probe) {
	r := &c.recovery
	r.knownIncarnation = max(r.knownIncarnation, probe.RecipientIncarnation)
	r.knownIndex = max(r.knownIndex, probe.KnownIndex, probe.AppliedIndex)
	r.knownPosition = max(r.knownPosition, probe.KnownPosition)
	switch {
	case probe.RecipientIncarnation > c.identity.Incarnation:
		c.suspectRollback(origin.name + " remembers a later incarnation")
	case probe.RecipientIncarnation == c.identity.Incarnation && probe.RecipientAppliedIndex > c.log.getLastEntry().Index:
		c.suspectRollback(origin.name + " remembers a longer log")
	}
}

// ObservePosition records that an aggregator has seen the record at position.
func (c *Core) ObservePosition(position uint64) {
	c.recovery.knownPosition = max(c.recovery.knownPosition, position)
	if position > c.identity.GetReportedPosition() && c.findLeader().name == "" && position > c.computeMaxPosition() {
		c.updateIdentity(func(identity *peerv1.Identity) { identity.ReportedPosition = position })
	}
}

// ObserveArchiveEnd records that the log archive has the record at position. 0 means that it has none beyond the ledger.
func (c *Core) ObserveArchiveEnd(position uint64) { c.recovery.archiveEnd = &position }

func (c *Core) tickRecovery() {
	r := &c.recovery
	if r.phase != phaseCatchingUp {
		return
	}
	// The election and the admission each get the whole timeout.
	if r.leaderFoundAt == 0 && c.node.BasicStatus().Lead != raft.None {
		r.leaderFoundAt = c.now
	}
	if c.isQuorumWriting() || c.isWaitingForSnapshot() {
		r.diskDelay += TickInterval
	}
	timeout := r.timeout + r.diskDelay
	isLeaderless := c.leadership == nil && time.Duration(c.election.silentTicks)*TickInterval > timeout
	if isLeaderless || r.admission == nil && r.leaderFoundAt != 0 && c.now-r.leaderFoundAt > timeout {
		r.timeout = min(2*r.timeout, maxRecoveryTimeout)
		c.startProbing("no leader committed the incarnation in time")
	}
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	if r.phase == phaseProbing {
		c.advanceProbing()
		return
	}
	if r.admission == nil {
		return
	}
	admittedIndex := r.admission.Committed.GetIndex()
	if c.latestMembership.entry.GetIndex() > admittedIndex && c.latestMembership.findByID(c.identity.RaftId) == nil {
		c.startProbing("the Raft ID was removed")
		return
	}
	if r.phase == phaseCatchingUp && c.applies.appliedIndex >= admittedIndex {
		r.phase, r.description, r.minCandidateEntry, r.timeout = phaseServing, "", nil, initialRecoveryTimeout
		if c.identity.RollbackSuspected || c.identity.ReportedPosition != 0 {
			c.updateIdentity(func(identity *peerv1.Identity) {
				identity.RollbackSuspected, identity.LogLost, identity.ReportedPosition = false, false, 0
			})
		}
		c.storeAncestorIncarnation()
		c.config.Logger.Info("serving", "raft_id", c.identity.RaftId, "incarnation", c.incarnation)
		c.retryRequests(true)
	}
}

func (c *Core) advanceProbing() {
	r := &c.recovery
	if !c.isStorageIdle() {
		return
	}
	if r.admission != nil {
		c.startCatchingUp(r.admission.Committed.GetTerm(), r.admission.Committed)
		return
	}
	hasLeader := c.findLeader().name != ""
	var start coldStart
	if !hasLeader {
		if c.reclaimRaftID() {
			return
		}
		if start = c.evaluateColdStart(); start.blockingReason != "" {
			r.description = start.blockingReason + c.describeAddressConflict()
			return
		}
	}
	switch {
	case !r.hasIncarnation:
		r.hasIncarnation = true
		startCount := max(c.identity.Incarnation, r.knownIncarnation)/incarnationBase + 1
		if c.isCopyOfSingleVoter() {
			startCount += copyStartCountOffset
		}
		c.updateIdentity(func(identity *peerv1.Identity) {
			identity.Incarnation = startCount*incarnationBase + c.config.Random.Uint64N(incarnationBase)
		})
	case !hasLeader:
		c.startCatchingUp(start.term, start.bestEntry)
		c.CancelRequest(r.joinRequestID)
		c.submitJoin(false)
	case r.joinRequestID == 0:
		r.description = "waiting for the leader to commit this incarnation"
		c.submitJoin(c.identity.RollbackSuspected)
	}
}

func (c *Core) submitJoin(replace bool) {
	join := &peerv1.Join{Member: c.describeLocalMember(), Replace: replace, MaxClusterVersion: c.config.MaxClusterVersion}
	c.recovery.joinRequestID = c.SubmitRequest(&peerv1.Request{Kind: &peerv1.Request_Join{Join: join}})
}

func (c *Core) observeAdmittedMembership(admission *peerv1.Admission) {
	c.observeMembership(committedMembership{entry: admission.GetMembershipEntry(), members: admission.GetMembership().GetMembers()})
}

// receiveAdmission reports whether response ends the join request.
func (c *Core) receiveAdmission(response *peerv1.Response) bool {
	admission := response.Admission
	c.observeAdmittedMembership(admission)
	switch {
	case admission == nil:
		c.recovery.description = response.Refusal
		return false
	case c.contradictsAdmission(admission):
		c.haltAsDiverged()
	case admission.Committed.GetTerm() < c.log.hardState.Term && c.node != nil:
		return false
	case admission.RaftId != c.identity.RaftId && c.node != nil:
		c.startProbing("the Raft ID was replaced")
	case admission.RaftId != c.identity.RaftId:
		// The new ID has promised nothing. The log stays: it is a valid, if old, Raft log.
		c.config.Logger.Info("rejoining under a new Raft ID", "previous_raft_id", c.identity.RaftId, "raft_id", admission.RaftId)
		c.updateIdentity(func(identity *peerv1.Identity) {
			identity.RaftId, identity.Admission, identity.RollbackSuspected, identity.LogLost = admission.RaftId, admission, false, false
		})
		c.recovery.admission = admission
	case !c.log.containsEntry(admission.Acknowledged):
		c.suspectRollback("the log lacks an entry that it acknowledged")
	default:
		c.recovery.admission = admission
	}
	return true
}

// startCatchingUp joins Raft. The vote for itself keeps the replica from voting in term.
func (c *Core) startCatchingUp(term uint64, minCandidateEntry *peerv1.EntryID) {
	if state := c.log.hardState; term > state.Term || state.Vote == 0 {
		c.log.hardState = &peerv1.HardState{Term: max(term, state.Term), Vote: c.identity.RaftId, Commit: state.Commit}
		c.getNextRecord()
	}
	r := &c.recovery
	r.phase, r.startedAt, r.description, r.minCandidateEntry = phaseCatchingUp, c.now, "catching up with the leader", minCandidateEntry
	r.leaderFoundAt, r.diskDelay = 0, 0
	c.startRaft()
	c.sendProbes()
}

// admitRaftMessage applies the restrictions of phaseCatchingUp. It may modify message.
func (c *Core) admitRaftMessage(message *raftpb.Message) bool {
	if c.IsServing() {
		return true
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return !isBefore(&peerv1.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}, c.recovery.minCandidateEntry)
	case raftpb.MsgTimeoutNow:
		return false
	case raftpb.MsgHeartbeat:
		// The commit index of a heartbeat assumes that the log still holds what it
		// once acknowledged. The admission checks that.
		if c.recovery.admission == nil {
			message.Commit = nil
		}
		return true
	default:
		return true
	}
}
