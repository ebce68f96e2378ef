package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestNoMemberCommandTakesASingleVoterBeyondLoopback(t *testing.T) {
	newStatus := func(addresses ...string) *fedfencev1.GetClusterStatusResponse {
		status := &fedfencev1.GetClusterStatusResponse{Members: []*fedfencev1.Member{{Name: "learner"}}}
		for _, address := range addresses {
			status.Members = append(status.Members, &fedfencev1.Member{Name: address, Address: address, Voter: true})
		}
		return status
	}
	require.ErrorContains(t, checkAddedAddress(newStatus("127.0.0.1:1"), protocol.Server{Address: "b.test:1"}), "fedfence restore")
	require.NoError(t, checkAddedAddress(newStatus("127.0.0.1:1"), protocol.Server{Address: "127.0.0.1:2"}))
	require.NoError(t, checkAddedAddress(newStatus("a.test:1"), protocol.Server{Address: "b.test:1"}), "the single voter of an earlier release must be able to grow")

	require.ErrorContains(t, checkRemainingVoters(newStatus("a.test:1", "b.test:1"), "b.test:1"), "would be the only voter")
	require.NoError(t, checkRemainingVoters(newStatus("a.test:1"), "learner"))
	require.NoError(t, checkRemainingVoters(newStatus("a.test:1", "b.test:1", "c.test:1"), "b.test:1"))
}
