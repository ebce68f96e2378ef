package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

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

// isWaitingForSnapshot reports whether this replica's leader is sending it a snapshot, or
// whether it leads and every quorum of the active voters includes the recipient of one.
func (c *Core) isWaitingForSnapshot() bool {
	if c.leadership == nil {
		return c.getFreshStatus(c.findPeer(c.findLeader().name)).GetSendingSnapshot()
	}
	currentCount, recipientCount := 1, 0
	for _, member := range c.membership.members {
		switch {
		case !member.Voter || !c.getFreshStatus(c.findPeer(member.Name)).GetActive():
		case c.snapshotRecipients[member.RaftId]:
			recipientCount++
		default:
			currentCount++
		}
	}
	quorum := c.membership.getQuorum()
	return currentCount < quorum && currentCount+recipientCount >= quorum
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

// IsRestoringSnapshot reports whether the log names a snapshot that the ledger has yet to restore.
func (c *Core) IsRestoringSnapshot() bool { return c.applies.appliedIndex < c.log.getBaseIndex() }
