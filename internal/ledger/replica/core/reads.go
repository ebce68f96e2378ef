package core

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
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
	// The batches in their quorum rounds, oldest first.
	confirming []confirmingReads
	// batchNumber is that of the last batch in this term, which began at startedAt.
	batchNumber uint64
	startedAt   time.Duration
	confirmed   []confirmedReads
	// Sorted by name.
	aggregators []aggregatorPresence
}

type confirmingReads struct {
	context  string
	requests []leaderRequest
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
	if c.leadership == nil {
		return
	}
	// A round also confirms those that began before it.
	r := &c.leadership.reads
	for range 1 + slices.IndexFunc(r.confirming, func(batch confirmingReads) bool { return batch.context == string(state.RequestCtx) }) {
		r.confirmed = append(r.confirmed, confirmedReads{index: state.Index, requests: popFirst(&r.confirming).requests})
	}
}

// restartConfirmation gives the batches a new quorum round. Raft ends a round only
// at a peer's response, which never arrives once the last peer is removed.
func (r *reads) restartConfirmation() {
	for len(r.confirming) > 0 {
		r.waiting = append(r.waiting, popFirst(&r.confirming).requests...)
	}
}

func (c *Core) advanceReads() {
	r := &c.leadership.reads
	for len(r.confirmed) > 0 && r.confirmed[0].index <= c.applies.appliedIndex {
		listPresences := sync.OnceValue(c.listPresences)
		for _, request := range r.confirmed[0].requests {
			response := &peerv1.Response{ReadIndex: r.confirmed[0].index}
			if request.GetHeartbeat() != nil {
				response.Heartbeat = c.newHeartbeatResponse(listPresences())
			}
			c.sendResponse(request, response)
		}
		r.confirmed = r.confirmed[1:]
	}
	if len(r.waiting) == 0 || len(r.confirming) == maxUnappliedBatches {
		return
	}
	// Rounds overlap only between distant replicas, where a read would otherwise wait for two round trips.
	if dueTime := r.startedAt + batchInterval; len(r.confirming) > 0 && c.now < dueTime {
		c.requestDeadline(dueTime)
		return
	}
	if b := &c.leadership.batching; c.isPacing() {
		// The round shares the envelopes of the next entry.
		c.requestDeadline(b.dueAt)
		return
	}
	// Raft repeats the round with every heartbeat until it succeeds or the term ends.
	r.batchNumber++
	batch := confirmingReads{c.leadership.getReadContext(), r.waiting}
	r.confirming, r.waiting, r.startedAt = append(r.confirming, batch), nil, c.now
	c.node.ReadIndex([]byte(batch.context))
}

func (c *Core) newHeartbeatResponse(presences []*v1.AggregatorPresence) *v1.HeartbeatResponse {
	state := c.config.Ledger.GetState()
	response := &v1.HeartbeatResponse{
		Aggregators:    presences,
		Position:       state.Position,
		LeaderTenureMs: uint64((c.now - c.leadership.startedAt).Milliseconds()),
		Leader:         c.name,
		ClusterVersion: state.ClusterVersion,
		Members:        c.describeSites(state.Membership.GetMembers()),
	}
	response.TimeMs, response.ClockConfirmed = c.GetLedgerTime()
	return response
}

// listPresences returns a list that the responses of one batch share.
func (c *Core) listPresences() (presences []*v1.AggregatorPresence) {
	r := &c.leadership.reads
	r.aggregators = slices.DeleteFunc(r.aggregators, func(a aggregatorPresence) bool { return c.now-a.seenAt > presenceTimeout })
	for _, aggregator := range r.aggregators {
		presence := proto.CloneOf(aggregator.presence)
		presence.AgeMs = uint32((c.now - aggregator.seenAt).Milliseconds())
		presences = append(presences, presence)
	}
	return presences
}
