package core

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// presenceTimeout is how long the leader lists an aggregator after its last heartbeat.
const presenceTimeout = time.Minute

// nameTimeout is the silence after which an aggregator's name passes to a process at another address.
const nameTimeout = time.Second

// reads batches linearizable reads. A read never joins a batch whose quorum
// round has begun, since that round may predate a write that the read must see.
type reads struct {
	waiting []leaderRequest
	// The batch in its quorum round, identified by batchNumber within the term.
	confirming  []leaderRequest
	batchNumber uint64
	confirmed   []confirmedReads
	// Sorted by name.
	aggregators []aggregatorPresence
}

type confirmedReads struct {
	index    uint64
	requests []leaderRequest
}

type aggregatorPresence struct {
	presence *v1.AggregatorPresence
	seenAt   time.Duration
}

func (c *Core) queueRead(request leaderRequest) {
	r := &c.leadership.reads
	r.waiting = append(r.waiting, request)
	presence := request.GetHeartbeat().GetPresence()
	if presence == nil || slices.ContainsFunc(r.aggregators, func(other aggregatorPresence) bool {
		return other.presence.Name == presence.Name && other.presence.PeerAddress != presence.PeerAddress && c.now-other.seenAt < nameTimeout
	}) {
		return
	}
	r.aggregators = slices.DeleteFunc(r.aggregators, func(other aggregatorPresence) bool { return other.presence.Name == presence.Name })
	r.aggregators = append(r.aggregators, aggregatorPresence{presence: presence, seenAt: c.now})
	slices.SortFunc(r.aggregators, func(a, b aggregatorPresence) int { return cmp.Compare(a.presence.Name, b.presence.Name) })
}

func (l *leadership) getReadContext() string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.reads.batchNumber))
}

func (c *Core) confirmReads(state raft.ReadState) {
	if l := c.leadership; l != nil && string(state.RequestCtx) == l.getReadContext() {
		l.reads.confirmed = append(l.reads.confirmed, confirmedReads{index: state.Index, requests: l.reads.confirming})
		l.reads.confirming = nil
	}
}

// restartConfirmation gives the batch a new quorum round. Raft ends a round only
// at a peer's response, which never arrives once the last peer is removed.
func (r *reads) restartConfirmation() {
	r.waiting, r.confirming = append(r.confirming, r.waiting...), nil
}

func (c *Core) advanceReads() {
	r := &c.leadership.reads
	for len(r.confirmed) > 0 && r.confirmed[0].index <= c.applies.appliedIndex {
		for _, request := range r.confirmed[0].requests {
			response := &peerv1.Response{ReadIndex: r.confirmed[0].index}
			if request.GetHeartbeat() != nil {
				response.Heartbeat = c.newHeartbeatResponse()
			}
			c.sendResponse(request, response)
		}
		r.confirmed = r.confirmed[1:]
	}
	if len(r.confirming) > 0 || len(r.waiting) == 0 {
		return
	}
	if b := &c.leadership.batching; c.isPacing() {
		// The round shares the envelopes of the next entry.
		c.requestDeadline(b.proposedAt + batchInterval)
		return
	}
	// Raft repeats the round with every heartbeat until it succeeds or the term ends.
	r.confirming, r.waiting = r.waiting, nil
	r.batchNumber++
	c.node.ReadIndex([]byte(c.leadership.getReadContext()))
}

func (c *Core) newHeartbeatResponse() *v1.HeartbeatResponse {
	state, r := c.config.Ledger.GetState(), &c.leadership.reads
	response := &v1.HeartbeatResponse{
		Position:       state.Position,
		LeaderTenureMs: uint64((c.now - c.leadership.startedAt).Milliseconds()),
		Leader:         c.name,
		Members:        state.Membership.GetMembers(),
	}
	response.TimeMs, response.ClockConfirmed = c.GetLedgerTime()
	r.aggregators = slices.DeleteFunc(r.aggregators, func(a aggregatorPresence) bool { return c.now-a.seenAt > presenceTimeout })
	for _, aggregator := range r.aggregators {
		presence := proto.CloneOf(aggregator.presence)
		presence.AgeMs = uint32((c.now - aggregator.seenAt).Milliseconds())
		response.Aggregators = append(response.Aggregators, presence)
	}
	return response
}
