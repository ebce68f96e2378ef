package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func newSizedProposal(priority peerv1.Priority, sizeBytes int) *peerv1.Request {
	return &peerv1.Request{Kind: &peerv1.Request_Proposal{Proposal: &peerv1.Proposal{Priority: priority, Commands: [][]byte{make([]byte, sizeBytes)}}}}
}

func TestRequestsOfAGatewayShareAMessageToTheLeader(t *testing.T) {
	r := newScriptedReplica(t)
	r.name, r.recovery.phase, r.requests.leader = "gateway-0", phaseServing, leaderID{name: "b"}
	clear(r.requests.pending)
	submitRequests := func(requests ...*peerv1.Request) (sentCount int) {
		r.output = Output{}
		for _, request := range requests {
			r.SubmitRequest(request)
		}
		r.fillWindows()
		r.sendDueRequests()
		r.flushEnvelopes()
		for _, message := range r.output.Messages {
			sentCount += len(message.Envelope.Requests)
		}
		return sentCount
	}
	const revocation = peerv1.Priority_PRIORITY_REVOCATION
	require.Equal(t, 1, submitRequests(newSizedProposal(revocation, 1)), "only pending request")
	require.Zero(t, submitRequests(newSizedProposal(revocation, 1), newSizedProposal(revocation, 1)))
	require.Equal(t, r.now+forwardInterval, r.output.Deadline)
	r.now += forwardInterval
	require.Equal(t, 2, submitRequests(), "deadline")
	require.Zero(t, submitRequests(newSizedProposal(revocation, 1)))
	require.Equal(t, 2, submitRequests(newSizedProposal(priorityRound, 1)), "round command")
	require.Equal(t, 1, submitRequests(newSizedProposal(revocation, unpacedBytesPerMember)), "large proposal")
	r.name = "a"
	require.Equal(t, 1, submitRequests(newSizedProposal(revocation, 1)), "voter")
}

func TestPacedBatchGrowsWithMemberCount(t *testing.T) {
	for memberCount, expected := range map[int]bool{3: false, 13: true} {
		c := &Core{now: time.Millisecond, leadership: new(leadership)}
		c.membership.members = make([]*v1.Member, memberCount)
		for range 50 {
			c.queueProposal(leaderRequest{Request: newSizedProposal(peerv1.Priority_PRIORITY_REVOCATION, 150)})
		}
		require.Equal(t, expected, c.isPacing(), "%d members", memberCount)
	}
}

func TestPacedBatchStartsAnIntervalAfterItsFirstProposal(t *testing.T) {
	c := &Core{now: time.Second, leadership: new(leadership)}
	c.membership.members = make([]*v1.Member, 3)
	for range 2 {
		c.queueProposal(leaderRequest{Request: newSizedProposal(peerv1.Priority_PRIORITY_REVOCATION, 150)})
		c.now += batchInterval/2 - 1
	}
	require.True(t, c.isPacing())
	c.now += 2
	require.False(t, c.isPacing())
}
