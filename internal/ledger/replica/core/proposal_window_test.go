package core

import (
	"testing"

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
