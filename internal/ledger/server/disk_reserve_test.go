package server

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// testDisk replaces the tmpfs of the acceptance tests, which needs the privilege to mount.
type testDisk struct {
	vfs.FS
	isReserved *atomic.Bool
}

func (d testDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.isReserved.Load() {
		return reservedDisk{}.GetDiskUsage(path)
	}
	return d.FS.GetDiskUsage(path)
}

func TestDisksAtTheirReserveStopModelsButNotRevocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	c.addParticipant()
	patient, model := c.addParticipant(), c.buildModel(1)
	c.openRound()
	for index := range replicaCount {
		c.areDisksReserved[index].Store(true)
		_, err := c.connectAs(pki.RoleAggregator, index).StageModel(c.ctx, &fedfencev1.StageModelRequest{StudyId: 1, Round: 1, Model: model})
		require.ErrorContains(t, err, replica.ErrDiskReserved.Error())
	}
	_, err := c.sendWrite(1, patient.signPayload(&protocol.Revocation{Header: patient.newHeader()}))
	require.NoError(t, err)
	researcher := c.newResearcherClient()
	c.waitUntil(func() bool {
		progress, _ := researcher.GetRoundProgress(c.ctx, 1)
		return slices.ContainsFunc(progress.GetDiagnostics(), func(diagnostic *fedfencev1.Diagnostic) bool { return diagnostic.GetCode() == "disk_reserve" })
	})
	for index := range replicaCount {
		c.areDisksReserved[index].Store(false)
	}
	require.Nil(t, c.commitCommand(c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2)).GetRejection())
}

func TestReplicaAtItsReserveCommitsRoundsAndReportsWhyItLacksModels(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	c.addParticipant()
	// Replica 0 receives every command of the round.
	c.areDisksReserved[0].Store(true)
	c.openRound()
	require.Nil(t, c.commitCommand(c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 1, 2)).GetRejection())
	status := c.checkHistory(0)
	require.True(t, status.GetModelsMissing())
	require.True(t, status.GetDiskReserved())

	c.areDisksReserved[0].Store(false)
	c.waitUntil(func() bool { return !c.checkHistory(0).GetModelsMissing() })
	require.False(t, c.checkHistory(0).GetDiskReserved())
}
