package acceptance

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAggregatorJoinsWhileRoundsRun(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	early, late := e.addMember(protocol.Ed25519), e.addMember(protocol.Ed25519)
	e.resumeStudy()
	earlyParent := e.contributeUpdateWithResends(early, "aggregator-0", 7)

	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	planned, err := provision.PlanNode(pki.RoleAggregator, ports.ReserveAddress)
	require.NoError(t, err)
	name, err := provision.AddNode(e.Directory, planned)
	require.NoError(t, err)
	command := exec.CommandContext(e.Context, clustertest.BuildBinary(t), "aggregator", "--node", provision.GetNodePath(e.Directory, name))
	require.NoError(t, localcluster.StartChild(command))
	defer func() {
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	}()

	// The running nodes keep their cluster file. Only devices need the new one.
	description, err := protocol.LoadCluster(provision.GetClusterPath(e.Directory))
	require.NoError(t, err)
	e.Public, err = client.New(description, client.Options{})
	require.NoError(t, err)
	defer e.Public.Close()
	lateParent := e.contributeUpdateWithResends(late, name, 7)

	includedCount := e.waitForVersion(earlyParent + 1).GetContributorCount()
	if lateParent != earlyParent {
		includedCount += e.waitForVersion(lateParent + 1).GetContributorCount()
	}
	require.EqualValues(t, 2, includedCount)
}
