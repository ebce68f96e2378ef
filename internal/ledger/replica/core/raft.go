package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Timeouts in ticks. The leader sends a heartbeat on every tick.

const (
	maxMessageBytes      = 1 << 20
	maxInflightBytes     = 8 << 20
	maxInflightMessages  = 256
	maxApplyBacklogBytes = 4 << 20
)

func (c *Core) canRestartRaft() bool {
	return c.isStorageIdle() && !c.node.HasReady() && c.node.BasicStatus().RaftState != raft.StateCandidate
}

// startRaft creates the Raft node from the log. No write or apply of an earlier node may be outstanding.
func (c *Core) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.identity.RaftId,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   c.log,
		Applied:                   c.applies.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBacklogBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{c.config.Logger},
	})
	requireNoError(err)
	c.node = node
	c.election = election{remainingTicks: 1 + c.config.Random.IntN(electionRangeTicks)}
}

func (c *Core) receiveRaftMessage(data []byte) {
	message := new(raftpb.Message)
	if err := proto.Unmarshal(data, message); err != nil {
		c.config.Logger.Warn("discarding a malformed raft message", "error", err)
		return
	}
	c.stepRemoteMessage(message)
}

func (c *Core) stepRemoteMessage(message *raftpb.Message) {
	if c.node == nil || message.GetTo() != c.identity.RaftId || !c.admitRaftMessage(message) || c.rejectDivergentMessage(message) {
		return
	}
	// Step fails only for a response from a member that has been removed.
	_ = c.node.Step(message)
	status := c.node.BasicStatus()
	if status.Lead == message.GetFrom() && status.GetTerm() == message.GetTerm() {
		c.observeLeader()
	}
	if c.leadership != nil && message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() == c.leadership.term {
		c.leadership.recordAcknowledgement(message.GetFrom(), c.log.getEntryID(message.GetIndex()), c.now)
	}
}

// processReady turns Raft's pending output into messages, writes and applies.
func (c *Core) processReady() {
	for c.node != nil && c.node.HasReady() {
		ready := c.node.Ready()
		if ready.SoftState != nil && ready.RaftState == raft.StateCandidate {
			c.election.attemptCount++
		}
		c.updateLeadership()
		c.queueRaftState(ready)
		var afterWrite []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				afterWrite = append(afterWrite, message.GetResponses()...)
			case raftpb.MsgVote:
				// A vote request describes a term and a log that a crash must not take back.
				afterWrite = append(afterWrite, message)
			case raftpb.MsgStorageApply:
				c.queueCommittedEntries(message)
			case raftpb.MsgSnap:
				c.requestSnapshot(message)
			default:
				c.deliverRaftMessage(message)
			}
		}
		c.deliverAfterWrites(afterWrite)
		for _, state := range ready.ReadStates {
			c.confirmReads(state)
		}
	}
}

func (c *Core) deliverRaftMessage(message *raftpb.Message) {
	if message.GetTo() == c.identity.RaftId {
		c.stepLocalMessage(message)
	} else if recipient := c.findPeer(c.latestMembership.findByID(message.GetTo()).GetName()); recipient != nil &&
		!c.dropsAppendResponse(message) && !c.dropsRepeatedAppend(recipient, message) {
		c.sendRaftMessage(recipient, message)
	}
}
