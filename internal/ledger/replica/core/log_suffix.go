package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// A cold start votes only for the best reachable log, because a shorter one may have been rolled back.
// If the holder of that log has a stalled disk, it cannot campaign. It therefore passes its further entries on from memory.
// The recipient's log remains a prefix of some leader's log and loses no entry, so Raft's election rule stays valid.

// shareLogSuffixes sends each voter whose log is a prefix of this replica's the entries that follow it.
func (c *Core) shareLogSuffixes() {
	if !c.isWriteSlow() || c.tickCount%checkQuorumTicks != 0 || c.findLeader().name != "" {
		return
	}
	lastIndex := c.getReportedLastEntry().Index
	for _, member := range c.latestMembership.members {
		recipient := c.findPeer(member.Name)
		status := c.getFreshStatus(recipient)
		previous := status.GetLastEntry()
		if !member.Voter || !status.GetActive() || status.WriteSlow || previous.GetIndex() >= lastIndex ||
			previous.GetIndex() < c.log.getBaseIndex() || !proto.Equal(c.log.getEntryID(previous.GetIndex()), previous) {
			continue
		}
		entries, err := c.log.Entries(previous.Index+1, lastIndex+1, maxMessageBytes)
		requireNoError(err)
		suffix := &peerv1.LogSuffix{PreviousEntry: previous, Entries: make([][]byte, len(entries))}
		for i, entry := range entries {
			suffix.Entries[i], err = proto.Marshal(entry)
			requireNoError(err)
		}
		c.getEnvelope(recipient).LogSuffix = suffix
		c.addEnvelopeBytes(recipient, proto.Size(suffix))
	}
}

// appendLogSuffix restarts the Raft node, to whose log only a leader can append.
func (c *Core) appendLogSuffix(suffix *peerv1.LogSuffix) {
	if c.node == nil || c.findLeader().name != "" || !c.canRestartRaft() || !proto.Equal(suffix.PreviousEntry, c.log.getLastEntry()) {
		return
	}
	entries := make([]*raftpb.Entry, len(suffix.Entries))
	for i, data := range suffix.Entries {
		entries[i] = new(raftpb.Entry)
		if proto.Unmarshal(data, entries[i]) != nil || entries[i].GetTerm() > c.log.hardState.Term {
			return
		}
	}
	c.queueRaftState(raft.Ready{Entries: entries})
	c.startRaft()
}
