package core

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// Timeouts in ticks. The leader sends a heartbeat on every tick.
const (
	// A follower refuses to vote until its leader has been silent this long.
	leaderLeaseTicks = 6
	// The election timeout is drawn from 350, 400 and 450 ms.
	minElectionTicks   = 7
	electionRangeTicks = 3
	// A pre-vote changes no state, so a failed one is repeated sooner.
	minPreVoteRetryTicks = 3
	maxElectionBackoff   = 4
	checkQuorumTicks     = 10
)

const (
	maxMessageBytes      = 1 << 20
	maxInflightBytes     = 8 << 20
	maxInflightMessages  = 256
	maxApplyBacklogBytes = 4 << 20
)

// election replaces Raft's election timer, which draws from crypto/rand. Only a leader ticks Raft.
type election struct {
	silentTicks    int
	remainingTicks int
	// Elections that this replica started since it last had a leader.
	attemptCount int
}

// startRaft creates the Raft node from the log. No write or apply may be outstanding.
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

func (c *Core) resetElectionTimer(minTicks int) {
	backoff := min(max(c.election.attemptCount-1, 1), maxElectionBackoff)
	c.election.remainingTicks = backoff * (minTicks + c.config.Random.IntN(electionRangeTicks))
}

func (c *Core) observeLeader() {
	c.election.silentTicks, c.election.attemptCount = 0, 0
	c.resetElectionTimer(minElectionTicks)
}

func (c *Core) tickRaft() {
	if c.leadership != nil {
		c.observeLeader()
		c.tickLeadership()
		c.tickHeartbeats()
		return
	}
	c.election.silentTicks++
	if c.election.silentTicks >= leaderLeaseTicks {
		requireNoError(c.node.ForgetLeader())
		c.commitLatestMembership()
	}
	// A replica with a slow disk neither competes for leadership nor times out its own election.
	if c.writes.inFlight != nil {
		return
	}
	c.election.remainingTicks--
	if c.election.remainingTicks > 0 {
		return
	}
	c.resetElectionTimer(minPreVoteRetryTicks)
	if c.describeLocalMember().Voter && !isBefore(c.log.getLastEntry(), c.recovery.minCandidateEntry) {
		requireNoError(c.node.Campaign())
	}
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
	if c.node == nil || message.GetTo() != c.identity.RaftId || !c.admitRaftMessage(message) {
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
	} else if recipient := c.findPeer(c.latestMembership.findByID(message.GetTo()).GetName()); recipient != nil {
		c.sendRaftMessage(recipient, message)
	}
}

func (c *Core) requestSnapshot(message *raftpb.Message) {
	recipient := c.findPeer(c.latestMembership.findByID(message.GetTo()).GetName())
	if recipient == nil || c.snapshotRecipients[message.GetTo()] {
		return
	}
	c.snapshotRecipients[message.GetTo()] = true
	c.output.Snapshots = append(c.output.Snapshots, SnapshotTask{
		Address: recipient.address,
		Header: &peerv1.SnapshotHeader{
			From: c.name, Incarnation: c.incarnation, FromRaftId: message.GetFrom(), ToRaftId: message.GetTo(), Term: message.GetTerm(),
		},
	})
}

// FinishSnapshot reports the outcome of a SnapshotTask.
func (c *Core) FinishSnapshot(task SnapshotTask, delivered bool) {
	delete(c.snapshotRecipients, task.Header.ToRaftId)
	if c.node == nil {
		return
	}
	status := raft.SnapshotFailure
	if delivered {
		status = raft.SnapshotFinish
	}
	c.node.ReportSnapshot(task.Header.ToRaftId, status)
}

// ReceiveSnapshot reports that the files of a snapshot are durable on this replica.
func (c *Core) ReceiveSnapshot(header *peerv1.SnapshotHeader) {
	if !c.getOrAddPeer(header.From).observeIncarnation(header.Incarnation) {
		return
	}
	membership := committedMembership{entry: header.MembershipEntry, members: header.Membership.GetMembers()}
	snapshot := newRaftSnapshot(header.LastEntry, membership.convertToConfState())
	snapshot.Data = mustMarshalMessage(header)
	if c.node == nil {
		c.installSnapshot(snapshot, header.LastEntry)
		return
	}
	c.stepRemoteMessage(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(header.FromRaftId), To: new(header.ToRaftId), Term: new(header.Term), Snapshot: snapshot,
	})
}

// raftLogger keeps Raft's warnings. The core itself logs changes of leader and membership.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any)                 { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Error(values ...any)                   { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                     { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)     { panic(fmt.Sprintf(format, values...)) }
