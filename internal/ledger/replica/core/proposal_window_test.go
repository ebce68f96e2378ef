package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestMembersDivideTheProposalWindows(t *testing.T) {
	for memberCount, expectedSentCount := range map[int]int{1: 2048, 3: 2048, 16: 384} {
		c := &Core{requests: requestTable{pending: map[uint64]*pendingRequest{}, waiting: map[uint64]*peerv1.Request{}}}
		c.latestMembership.members = make([]*v1.Member, memberCount)
		proposal := &peerv1.Proposal{Priority: peerv1.Priority_PRIORITY_REVOCATION}
		for range 2 * maxWindowCost {
			c.SubmitRequest(&peerv1.Request{Kind: &peerv1.Request_Proposal{Proposal: proposal}})
		}
		c.fillWindows()
		require.Equal(t, expectedSentCount, len(c.requests.pending), "%d members", memberCount)
	}
}

func TestBacklogCountsOnlyWhileTheLeaderAnswersAndExcludesAGatewaysWindow(t *testing.T) {
	for name, expectedWindowCount := range map[string]int{"gateway-0": 0, "ledger-0": maxWindowCost} {
		c := &Core{name: name, requests: requestTable{pending: map[uint64]*pendingRequest{}, waiting: map[uint64]*peerv1.Request{}}}
		for range maxWindowCost + 100 {
			c.SubmitRequest(&peerv1.Request{Kind: &peerv1.Request_Proposal{Proposal: &peerv1.Proposal{Priority: peerv1.Priority_PRIORITY_REVOCATION}}})
		}
		c.fillWindows()
		var answeredID uint64
		answerProposals := func(count int) {
			for range count {
				answeredID++
				c.receiveResponse(&peerv1.Response{Id: answeredID})
				c.fillWindows()
			}
		}
		require.Zero(t, c.CountBacklog(), "an outage leaves the cores to handshakes")
		c.now += time.Minute
		answerProposals(1)
		require.Equal(t, 99, c.CountBacklog(), "distance and slow disks need the whole window")
		c.requests.leaderChangedAt = minOutageDuration
		answerProposals(1)
		require.Equal(t, expectedWindowCount+98, c.CountBacklog(), name)
		c.now += backlogStallTimeout
		require.Zero(t, c.CountBacklog(), "the majority is lost again")
		answerProposals(98)
		require.Equal(t, expectedWindowCount, c.CountBacklog(), name)
		answerProposals(maxWindowCost)
		require.Zero(t, c.CountBacklog(), name)
	}
}
