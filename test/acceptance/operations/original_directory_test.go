package operations

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestOriginalThatHasRunWaitsForAdmittedMembers(t *testing.T) {
	const name = "ledger-0"
	servers := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	require.NoError(t, servers.KillNode("aggregator-0"))
	operator := clustertest.NewRoleClient(t, servers, pki.RoleOperator)
	restartUntil := func(changeFiles func(), expectedState string) {
		require.NoError(t, servers.KillNode(name))
		changeFiles()
		require.NoError(t, servers.RestartNode(name))
		require.Eventually(t, func() bool {
			status, err := operator.GetReplicaStatus(t.Context(), name)
			return err == nil && status.GetRecoveryState() == expectedState
		}, time.Minute, 20*time.Millisecond)
	}
	workstation := t.TempDir()
	installedPath, originalPath := provision.GetNodePath(servers.Directory, name), provision.GetNodePath(workstation, name)
	swapDirectories := func() {
		require.NoError(t, os.Rename(installedPath, installedPath+"-moved"))
		require.NoError(t, os.Rename(originalPath, installedPath))
		require.NoError(t, os.Rename(installedPath+"-moved", originalPath))
	}
	restartUntil(func() {
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", servers.Directory+"/.", workstation).Run())
		swapDirectories()
	}, "")

	// A replica that runs in the cluster directory is no older copy, whatever has been added or removed.
	address := clustertest.ReserveAddresses(t, 1)[0]
	clustertest.RequireOutput(t, servers.Directory, "member", "add", "ledger-1", address)
	restartUntil(func() {}, "")
	clustertest.RequireOutput(t, servers.Directory, "member", "add", "ledger-1", address)
	require.NoError(t, operator.RemoveMember(t.Context(), "ledger-1"))
	restartUntil(func() {}, "")

	clustertest.RequireOutput(t, workstation, "member", "add", "ledger-2", address)
	restartUntil(swapDirectories, "waiting for a leader or for all replicas: the data directory is a copy, and may be older than the addition of ledger-2")
}
