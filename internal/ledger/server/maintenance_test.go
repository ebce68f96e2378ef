package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// getReplicaStatus returns nil while the replica does not answer.
func (c *testCluster) getReplicaStatus(index int) *fedfencev1.ReplicaStatus {
	response, _ := c.connectAs(pki.RoleOperator, index).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
	return response.GetStatus()
}

// wipeNode stops a replica and deletes its data. Until the returned function is called,
// a dangling symbolic link makes every write below blockedPath in its data directory fail.
func (c *testCluster) wipeNode(index int, blockedPath string) (unblock func()) {
	c.stopFuncs[index]()
	blockedPath = filepath.Join(c.Ledgers[index].DataDirectory, blockedPath)
	require.NoError(c.t, os.RemoveAll(c.Ledgers[index].DataDirectory))
	require.NoError(c.t, os.MkdirAll(filepath.Dir(blockedPath), 0o700))
	require.NoError(c.t, os.Symlink("missing", blockedPath))
	return func() { require.NoError(c.t, os.Remove(blockedPath)) }
}

func (c *testCluster) restartNode(index int) {
	c.Ledgers[index].Metrics = prometheus.NewRegistry()
	c.startNode(index, c.Ledgers[index])
}

func TestWipedReplicaVotesBeforeItHasOlderModels(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	c.openRound()
	require.Nil(t, c.commitCommand(c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 0, 1, 2)).GetRejection())

	// The initial model was staged on any majority, and replica 1 will be its only source.
	c.waitUntil(func() bool {
		_, err := c.connectAs(pki.RoleLedger, 1).FetchModel(c.ctx, &fedfencev1.FetchModelRequest{StudyId: 1})
		return err == nil
	})
	unblock := c.wipeNode(2, filepath.Join(node.ModelDirectoryName, "initial"))
	c.restartNode(2)
	c.waitUntil(func() bool { return c.getReplicaStatus(2).GetMember().GetVoter() })
	require.True(t, c.getReplicaStatus(2).GetModelsMissing())
	require.EqualValues(t, 1, c.getReplicaStatus(2).GetMissingModelCount())

	c.stopFuncs[0]()
	revocation := patient.signRevocation()
	c.waitUntil(func() bool {
		receipt, _ := c.sendWrite(2, revocation)
		return len(receipt.GetEnded()) == 1
	})

	unblock()
	c.waitUntil(func() bool { return !c.getReplicaStatus(2).GetModelsMissing() })
	response, err := c.connectAs(pki.RoleLedger, 2).FetchModel(c.ctx, &fedfencev1.FetchModelRequest{StudyId: 1})
	require.NoError(t, err)
	require.Equal(t, c.buildModel(0), response.GetModel())
}

// A blocked directory stands for a link that is too slow to copy the model before the next disk fails.
func TestKnownBugThreeDisksWithinOneRecoveryLoseAnOlderModel(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.publishFirstVersion()
	var unblockFuncs []func()
	for index := range replicaCount {
		unblockFuncs = append(unblockFuncs, c.wipeNode(index, filepath.Join(node.ModelDirectoryName, "initial")))
		c.restartNode(index)
		c.waitUntil(func() bool { return c.getReplicaStatus(index).GetMember().GetVoter() })
		// Each replica must know of the promotion before the next one stops.
		for other := range replicaCount {
			c.waitUntilServing(other)
		}
	}
	for _, unblock := range unblockFuncs {
		unblock()
	}
	// If the model now survives, update wipe-after-vote-loses-old-models.md.
	c.waitUntil(func() bool { return c.getReplicaStatus(0).GetLostModelCount() == 1 })
}
