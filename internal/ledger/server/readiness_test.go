package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestOnlyVotersAndGatewaysAreReady(t *testing.T) {
	checkMember := func(name string, isVoter bool) error {
		return checkReplicaReadiness(&fedfencev1.ReplicaStatus{Serving: true, Leader: "ledger-0", Member: &fedfencev1.Member{Name: name, Voter: isVoter}})
	}
	require.NoError(t, checkMember("ledger-1", true))
	require.NoError(t, checkMember("gateway-0", false))
	require.ErrorContains(t, checkMember("ledger-1", false), "replica is a learner")
}
