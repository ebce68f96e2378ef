package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestStudyCommandsYieldToRevocations(t *testing.T) {
	amendment, err := NewProposal(nil, []*v1.Command{{Kind: &v1.Command_AmendTerms{AmendTerms: new(v1.AmendTerms)}}})
	require.NoError(t, err)
	revocation := proto.CloneOf(amendment)
	revocation.GetProposal().Priority = peerv1.Priority_PRIORITY_REVOCATION
	var queue proposalQueue
	for _, request := range slices.Repeat([]*peerv1.Request{amendment, revocation}, 100) {
		queue.pushRequest(leaderRequest{Request: request})
	}
	amendmentCount := 0
	for range 66 {
		if queue.popRequest().Request == amendment {
			amendmentCount++
		}
	}
	require.Equal(t, 2, amendmentCount)
}
