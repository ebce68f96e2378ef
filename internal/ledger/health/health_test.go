package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func newStatus(name string, isVoter bool) *fedfencev1.ReplicaStatus {
	return &fedfencev1.ReplicaStatus{Serving: true, Leader: "ledger-0", ClockConfirmed: true, Member: &fedfencev1.Member{Name: name, Voter: isVoter}}
}

func TestOnlyVotersAndGatewaysAreReady(t *testing.T) {
	require.NoError(t, CheckReplica(newStatus("ledger-1", true)))
	require.NoError(t, CheckReplica(newStatus("gateway-0", false)))
	require.ErrorContains(t, CheckReplica(newStatus("ledger-1", false)), "replica is a learner")
}

func TestHealthyReplicaCommitsKeepsTimeAndStoresModels(t *testing.T) {
	for expectedText, injectFault := range map[string]func(*fedfencev1.ReplicaStatus){
		"recovering":        func(status *fedfencev1.ReplicaStatus) { status.Serving = false },
		"no leader":         func(status *fedfencev1.ReplicaStatus) { status.Leader = "" },
		"applies no writes": func(status *fedfencev1.ReplicaStatus) { status.Stalled = true },
		"clock":             func(status *fedfencev1.ReplicaStatus) { status.ClockConfirmed = false },
		"disk space":        func(status *fedfencev1.ReplicaStatus) { status.DiskReserved = true },
	} {
		status := newStatus("ledger-1", true)
		injectFault(status)
		require.ErrorContains(t, CheckReplica(status), expectedText)
	}
	gateway := newStatus("gateway-0", false)
	gateway.DiskReserved = true
	gateway.ClockConfirmed = false
	require.NoError(t, CheckReplica(gateway))
}
