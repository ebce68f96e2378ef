package core

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// These tests script the peers of one replica, for message orders that the
// seeded simulation in package replicasim reaches too rarely.

const (
	leaderTerm      = 5
	peerIncarnation = 7
)

// scriptedReplica is replica "a" with Raft ID 1. Its peers are the leader "b" (2) and "c" (3).
type scriptedReplica struct {
	*Core
	t *testing.T
	// What the replica has sent since the last input.
	raftMessages []*raftpb.Message
	join         *peerv1.Request
	isWriting    bool
}

func newScriptedReplica(t *testing.T) *scriptedReplica {
	record, err := NewBootstrapRecord("a", []*v1.Member{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 1)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	state, err := statemachine.Open(statemachine.Options{FS: vfs.NewMem(), Directory: "state", Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, state.Close()) })
	entry, err := DecodeEntry(record.Entries[0])
	require.NoError(t, err)
	_, err = state.ApplyEntry(entry)
	require.NoError(t, err)

	r := &scriptedReplica{t: t}
	r.Core, err = New(Config{Ledger: state, Random: rand.New(rand.NewPCG(1, 0)), Logger: logger, FlushIntervalBytes: 1 << 20},
		&raftlog.Content{Identity: record.Identity, HardState: record.HardState, Entries: record.Entries}, 0)
	require.NoError(t, err)
	r.receiveEnvelope("b", &peerv1.Envelope{Probe: &peerv1.Probe{Address: "b:1", BootId: 2, EchoBootId: r.bootID, Leader: true, Term: leaderTerm}})
	r.finishWrites()
	return r
}

func (r *scriptedReplica) collectOutput() {
	output := r.TakeOutput()
	r.isWriting = r.isWriting || output.Write != nil
	for _, sent := range output.Messages {
		for _, request := range sent.Envelope.Requests {
			r.join = request
		}
		for _, data := range sent.Envelope.RaftMessages {
			message := new(raftpb.Message)
			require.NoError(r.t, proto.Unmarshal(data, message))
			r.raftMessages = append(r.raftMessages, message)
		}
	}
}

func (r *scriptedReplica) finishWrites() {
	for r.isWriting {
		r.isWriting = false
		r.FinishWrite()
		r.collectOutput()
	}
}

func (r *scriptedReplica) receiveEnvelope(sender string, envelope *peerv1.Envelope) {
	envelope.From, envelope.To, r.raftMessages = sender, "a", nil
	if envelope.Incarnation == 0 {
		envelope.Incarnation = peerIncarnation
	}
	r.ReceiveEnvelope(sender, envelope)
	r.collectOutput()
}

// answerJoin answers the join request: the incarnation is committed at index 10.
func (r *scriptedReplica) answerJoin(acknowledged *peerv1.EntryID) {
	admission := &peerv1.Admission{RaftId: 1, Committed: &peerv1.EntryID{Term: leaderTerm, Index: 10}, Acknowledged: acknowledged}
	r.receiveEnvelope("b", &peerv1.Envelope{Responses: []*peerv1.Response{{BootId: r.join.BootId, Id: r.join.Id, Admission: admission}}})
	r.finishWrites()
}

func newRaftEnvelope(messageType raftpb.MessageType, from, term, lastIndex uint64) *peerv1.Envelope {
	return &peerv1.Envelope{RaftMessages: [][]byte{mustMarshalMessage(&raftpb.Message{
		Type: messageType.Enum(), From: &from, To: new(uint64(1)), Term: &term, LogTerm: new(uint64(leaderTerm)), Index: &lastIndex,
	})}}
}

func (r *scriptedReplica) grantsVote(term, lastIndex uint64) bool {
	r.receiveEnvelope("c", newRaftEnvelope(raftpb.MsgVote, 3, term, lastIndex))
	if r.isWriting {
		require.Empty(r.t, r.raftMessages, "the response preceded the write")
	}
	r.finishWrites()
	return len(r.raftMessages) == 1 && !r.raftMessages[0].GetReject()
}

func TestRecoveringReplicaVotesOnlyInLaterTermsForCompleteLogs(t *testing.T) {
	r := newScriptedReplica(t)
	require.False(t, r.grantsVote(leaderTerm+1, 10), "voted before its admission")
	r.answerJoin(nil)
	require.False(t, r.grantsVote(leaderTerm, 10), "voted in a term in which it may have voted before")
	require.False(t, r.grantsVote(leaderTerm+1, 9), "voted for a log without its incarnation")
	require.True(t, r.grantsVote(leaderTerm+1, 10))
}

func TestLogBehindItsAcknowledgementRequestsNewRaftID(t *testing.T) {
	for _, acknowledged := range []*peerv1.EntryID{{Term: 1, Index: 2}, {Term: 0, Index: 2}} {
		r := newScriptedReplica(t)
		first := r.join.GetJoin()
		require.False(t, first.Replace)
		r.answerJoin(acknowledged)
		require.True(t, r.join.GetJoin().Replace)
		require.Greater(t, r.join.GetJoin().Member.Incarnation, first.Member.Incarnation)
	}
}

func TestMessagesOfEarlierIncarnationAreDiscarded(t *testing.T) {
	r := newScriptedReplica(t)
	r.answerJoin(nil)
	for incarnation, expectedCount := range map[uint64]int{peerIncarnation - 1: 0, peerIncarnation: 1} {
		heartbeat := newRaftEnvelope(raftpb.MsgHeartbeat, 2, leaderTerm, 0)
		heartbeat.Incarnation = incarnation
		r.receiveEnvelope("b", heartbeat)
		require.Len(t, r.raftMessages, expectedCount)
	}
}

// newColdStartedReplica returns a replica that takes part in Raft without an admission.
func newColdStartedReplica(t *testing.T) *scriptedReplica {
	r := newScriptedReplica(t)
	r.startCatchingUp(leaderTerm, r.log.getLastEntry())
	return r
}

func (r *scriptedReplica) advanceTime(duration time.Duration, hasLeader bool) {
	for range duration / TickInterval {
		if hasLeader {
			r.receiveEnvelope("b", newRaftEnvelope(raftpb.MsgHeartbeat, 2, leaderTerm+1, 0))
		}
		r.SetTime(r.now+TickInterval, 0)
		r.AdvanceTick()
		r.collectOutput()
		r.finishWrites()
	}
}

func TestAdmissionTimeoutStartsWithTheFirstLeader(t *testing.T) {
	r := newColdStartedReplica(t)
	r.advanceTime(initialRecoveryTimeout-2*TickInterval, false)
	r.advanceTime(initialRecoveryTimeout-2*TickInterval, true)
	require.Equal(t, phaseCatchingUp, r.recovery.phase, "the election consumed the timeout of the admission")
	r.advanceTime(4*TickInterval, true)
	require.Equal(t, phaseProbing, r.recovery.phase, "a leader that admits nothing caused no timeout")
}

func TestReplicaElectedInTheLastTickDoesNotProbeAgain(t *testing.T) {
	for _, isElected := range []bool{false, true} {
		r := newColdStartedReplica(t)
		r.advanceTime(initialRecoveryTimeout+TickInterval, false)
		require.Equal(t, phaseCatchingUp, r.recovery.phase)
		if isElected {
			for _, response := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
				r.receiveEnvelope("c", newRaftEnvelope(response, 3, leaderTerm+1, 0))
				r.finishWrites()
			}
			require.NotNil(t, r.leadership)
		}
		r.advanceTime(TickInterval, false)
		require.Equal(t, isElected, r.recovery.phase == phaseCatchingUp)
	}
}
