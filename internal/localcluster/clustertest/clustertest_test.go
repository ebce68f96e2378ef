package clustertest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

func TestClusterElectsAnotherLeaderAfterEachFault(t *testing.T) {
	c := StartCluster(t, localcluster.Options{Proxies: true})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	findLeaderOtherThan := func(previous string) string {
		for {
			leader, err := c.FindLeader(ctx)
			require.NoError(t, err)
			if leader != previous {
				return leader
			}
		}
	}

	isolated := findLeaderOtherThan("")
	heal, err := c.IsolateNodes(isolated)
	require.NoError(t, err)
	findLeaderOtherThan(isolated)
	heal()
	require.NoError(t, c.WaitUntilReady(ctx))

	killed := findLeaderOtherThan("")
	require.NoError(t, c.KillNode(killed))
	findLeaderOtherThan(killed)
	require.NoError(t, c.RestartNode(killed))
	require.NoError(t, c.WaitUntilReady(ctx))
}
