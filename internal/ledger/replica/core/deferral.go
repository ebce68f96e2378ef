package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A message wakes threads on two machines, and an append also causes an fsync. Both cost far
// more than their content. So a Raft message for which no client waits is deferred, and
// leaves with a later one or at the next tick. See journal/decisions/group-commit.md.
const (
	// maxDeferral bounds how far a follower outside the quorum, and its consent stream, lag a busy leader.
	maxDeferral      = TickInterval
	maxDeferredBytes = 16 << 10
)

type deferredMessages struct {
	messages  [][]byte
	sizeBytes int
	// appendTime is when the first append was deferred, or 0.
	appendTime time.Duration
}

type appendResponse struct {
	term, index uint64
	isRejection bool
}

func (c *Core) sendRaftMessage(recipient *peer, message *raftpb.Message) {
	deferred, data := &recipient.deferred, mustMarshalMessage(message)
	deferred.messages, deferred.sizeBytes = append(deferred.messages, data), deferred.sizeBytes+len(data)
	if deferred.appendTime == 0 && message.GetType() == raftpb.MsgApp {
		deferred.appendTime = c.now
	}
	if !c.canDefer(recipient, message) || deferred.sizeBytes > maxDeferredBytes {
		c.sendDeferredMessages(recipient)
	}
}

func (c *Core) sendDeferredMessages(recipient *peer) {
	if deferred := recipient.deferred; len(deferred.messages) > 0 {
		envelope := c.getEnvelope(recipient)
		envelope.RaftMessages, recipient.deferred = append(envelope.RaftMessages, deferred.messages...), deferredMessages{}
		c.addEnvelopeBytes(recipient, deferred.sizeBytes)
	}
}

func (c *Core) canDefer(recipient *peer, message *raftpb.Message) bool {
	l := c.leadership
	switch message.GetType() {
	case raftpb.MsgApp:
		// Raft follows every commit with an empty append.
		return l != nil && l.batching.isBusy && (len(message.GetEntries()) == 0 ||
			c.now-recipient.deferred.appendTime < maxDeferral && c.hasFasterQuorum(message.GetTo(), message.GetIndex()))
	case raftpb.MsgHeartbeat:
		return l != nil && c.hasFasterQuorum(message.GetTo(), c.log.hardState.Commit)
	case raftpb.MsgAppResp:
		response := appendResponse{term: message.GetTerm(), index: message.GetIndex(), isRejection: message.GetReject()}
		isRepeated := response == recipient.lastAppendResponse && !response.isRejection
		recipient.lastAppendResponse = response
		return isRepeated
	default:
		return false
	}
}

// hasFasterQuorum reports whether enough responsive voters for a quorum acknowledged index before raftID
// did. If one of them stalls, it fails that test for the next entry, which then goes to every follower.
func (c *Core) hasFasterQuorum(raftID, index uint64) bool {
	const maxSilence = 2 * TickInterval
	count, slower := 1, c.leadership.acknowledged[raftID]
	for _, member := range c.membership.members {
		p, faster := c.findPeer(member.Name), c.leadership.acknowledged[member.RaftId]
		if member.Voter && p != nil && c.now-p.receivedAt < maxSilence &&
			faster.GetIndex() >= index && (slower.GetIndex() < index || faster.receivedAt < slower.receivedAt) {
			count++
		}
	}
	return count >= c.membership.getQuorum()
}

// tickHeartbeats ticks a leader's Raft node, and sends its heartbeats and all that was deferred.
func (c *Core) tickHeartbeats(advancesQuorumCheck bool) {
	if advancesQuorumCheck {
		c.node.Tick()
	} else {
		// Raft takes a local message only from one of its local threads.
		c.stepLocalMessage(&raftpb.Message{Type: new(raftpb.MsgBeat), From: new(raft.LocalAppendThread)})
	}
	c.processReady()
	for _, p := range c.peers {
		c.sendDeferredMessages(p)
	}
}
