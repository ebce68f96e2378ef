package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestServersOfAPartitionedSiteReachOnlyEachOther(t *testing.T) {
	t.Parallel()
	servers := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2, GatewayCount: 1, Proxies: true, Topology: workload.Topology{
		Sites: []workload.Site{{Name: "north", LedgerReplicaCount: 1, AggregatorCount: 1}, {Name: "south", AggregatorCount: 1, GatewayCount: 1}},
	}})
	injector, err := NewInjector(servers, nil, t.TempDir())
	require.NoError(t, err)
	for _, target := range []workload.FaultTarget{"site:north", "site:south"} {
		ledgers, aggregators := injector.listAffectedServers(workload.Fault{Action: workload.FaultPartition, Target: target}, injector.resolveTarget(t.Context(), target))
		require.Equal(t, [][]string{servers.ListGateways(), {"aggregator-1"}}, [][]string{ledgers, aggregators}, "only the south loses the majority")
	}
	waitUntilReady := func(name string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return servers.WaitUntilReady(ctx, name)
	}

	heal, err := injector.isolateServers("site:north", injector.resolveTarget(t.Context(), "site:north"))
	require.NoError(t, err)
	// A restarted aggregator becomes ready only if it reaches the ledger.
	require.NoError(t, servers.RestartNode("aggregator-1"))
	require.NoError(t, servers.RestartNode("aggregator-0"))
	require.NoError(t, waitUntilReady("aggregator-0", time.Minute))
	require.ErrorIs(t, waitUntilReady("aggregator-1", time.Second), context.DeadlineExceeded)
	heal()
	require.NoError(t, waitUntilReady("aggregator-1", time.Minute))
}
