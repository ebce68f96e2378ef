package operations

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// singleReplica is a cluster whose only replica has a second node directory in workstation.
type singleReplica struct {
	*localcluster.Cluster
	t           *testing.T
	operator    *client.Client
	workstation string
}

const singleReplicaName = "ledger-0"

func startSingleReplica(t *testing.T) singleReplica {
	servers := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	require.NoError(t, servers.KillNode("aggregator-0"))
	return singleReplica{servers, t, clustertest.NewRoleClient(t, servers, pki.RoleOperator), t.TempDir()}
}

func (s singleReplica) restartUntil(changeFiles func(), expectedState string) {
	require.NoError(s.t, s.KillNode(singleReplicaName))
	changeFiles()
	require.NoError(s.t, s.RestartNode(singleReplicaName))
	require.Eventually(s.t, func() bool {
		status, err := s.operator.GetReplicaStatus(s.t.Context(), singleReplicaName)
		return err == nil && status.GetRecoveryState() == expectedState
	}, time.Minute, 20*time.Millisecond, "expected the recovery state %q", expectedState)
}

func (s singleReplica) swapDirectories() {
	installedPath, otherPath := provision.GetNodePath(s.Directory, singleReplicaName), provision.GetNodePath(s.workstation, singleReplicaName)
	require.NoError(s.t, os.Rename(installedPath, installedPath+"-moved"))
	require.NoError(s.t, os.Rename(otherPath, installedPath))
	require.NoError(s.t, os.Rename(installedPath+"-moved", otherPath))
}

// installCopy leaves the original in workstation.
func (s singleReplica) installCopy() {
	require.NoError(s.t, exec.CommandContext(s.t.Context(), "cp", "-Rp", s.Directory+"/.", s.workstation).Run())
	s.swapDirectories()
}

func (s singleReplica) countMembers() int {
	status, err := s.operator.GetClusterStatus(s.t.Context())
	require.NoError(s.t, err)
	return len(status.GetMembers())
}

const supersededState = "waiting for a leader: this replica has served from another copy of its node directory"

func TestOriginalThatHasRunWaitsForAdmittedMembers(t *testing.T) {
	testprogram.RunInParallel(t)
	s := startSingleReplica(t)
	s.restartUntil(s.installCopy, "")

	// A replica that runs in the cluster directory is no older copy, whatever has been added or removed.
	address := clustertest.ReserveAddresses(t, 1)[0]
	clustertest.RequireOutput(t, s.Directory, "member", "add", "ledger-1", address)
	s.restartUntil(func() {}, "")
	clustertest.RequireOutput(t, s.Directory, "member", "add", "ledger-1", address)
	require.NoError(t, s.operator.RemoveMember(t.Context(), "ledger-1"))
	s.restartUntil(func() {}, "")

	clustertest.RequireOutput(t, s.workstation, "member", "add", "ledger-2", address)
	s.restartUntil(s.swapDirectories, supersededState)
}

func TestOriginalWithLearnersIsSupersededBeforeTheirPromotion(t *testing.T) {
	testprogram.RunInParallel(t)
	for _, startsOriginalMoreOften := range []bool{false, true} {
		t.Run(fmt.Sprintf("startsOriginalMoreOften=%t", startsOriginalMoreOften), func(t *testing.T) {
			s, address := startSingleReplica(t), clustertest.ReserveAddresses(t, 1)[0]
			clustertest.RequireOutput(t, s.Directory, "member", "add", "ledger-1", address)
			s.restartUntil(func() {}, "")
			require.Equal(t, 2, s.countMembers(), "a restart must keep the learner")

			s.restartUntil(s.installCopy, "")
			assert.Equal(t, 1, s.countMembers(), "the copy must remove the learner that the original has")
			if startsOriginalMoreOften {
				s.restartUntil(s.swapDirectories, "")
				s.restartUntil(func() {}, "")
				s.restartUntil(func() {}, "")
				s.restartUntil(s.swapDirectories, "")
			}
			clustertest.RequireOutput(t, s.workstation, "member", "add", "ledger-1", address)
			s.restartUntil(s.swapDirectories, supersededState)
			s.restartUntil(s.swapDirectories, "")
			require.Equal(t, 2, s.countMembers())
		})
	}
}
