package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// blockDirectory replaces a directory of a running replica by a dangling symbolic link.
func (c *testCluster) blockDirectory(index int, path string) {
	path = filepath.Join(c.Ledgers[index].DataDirectory, path)
	// A repair may create the directory again between the two steps.
	c.waitUntil(func() bool { return errors.Join(os.RemoveAll(path), os.Symlink("missing", path)) == nil })
}

// checkHistory returns the status of a replica after it has checked its files again.
func (c *testCluster) checkHistory(index int) (status *fedfencev1.ReplicaStatus) {
	client, startTime := rpc.NewHistoryServiceClient(c.httpClients[pki.RoleOperator], c.getURL(index)), time.Now()
	c.waitUntil(func() bool {
		response, err := client.CheckHistory(c.ctx, &fedfencev1.CheckHistoryRequest{MaxCheckAgeMs: new(uint32(time.Since(startTime).Milliseconds()))})
		status = response.GetStatus()
		return err == nil && !status.GetFilesUnchecked()
	})
	return status
}

// publishFirstVersion returns once every replica has versions 0 and 1.
func (c *testCluster) publishFirstVersion() {
	c.createStudy()
	c.addParticipant()
	c.openRound()
	require.Nil(c.t, c.commitCommand(c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 0, 1, 2)).GetRejection())
	for index := range replicaCount {
		c.waitUntil(func() bool { return !c.checkHistory(index).GetModelsMissing() })
	}
}

// removeMember repeats the call while its outcome is unknown, as a client does.
func (c *testCluster) removeMember(request *fedfencev1.RemoveMemberRequest) (err error) {
	c.waitUntil(func() bool {
		_, err = c.connectAs(pki.RoleOperator, 1).RemoveMember(c.ctx, request)
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return err
}

func TestRemovalNeedsAMajorityOfTheOtherVotersWithAllHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.publishFirstVersion()
	c.blockDirectory(2, "models/studies")
	require.EqualValues(t, 1, c.checkHistory(2).GetMissingModelCount(), "the head model must count")

	request := &fedfencev1.RemoveMemberRequest{Name: "ledger-0"}
	rejection := requireRejection(t, c.removeMember(request), connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	require.Contains(t, rejection.GetMessage(), "may hold the last copies")
	request.AcceptHistoryLoss = true
	require.NoError(t, c.removeMember(request))
	require.NoError(t, c.removeMember(&fedfencev1.RemoveMemberRequest{Name: "ledger-2"}))
}

func TestRollbackReturnsOnceAMajorityHasItsModel(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.publishFirstVersion()
	_, err := c.connectAs(pki.RoleResearcher, 0).RollBackStudy(c.ctx, &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1})
	require.NoError(t, err)
	holderCount := 0
	for index := range replicaCount {
		holderCount += len(c.listDataFiles(index, "models/studies/1/rollbacks/2-*"))
	}
	require.Greater(t, holderCount, replicaCount/2)
}

func TestRequestedCheckReadsEveryModel(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.publishFirstVersion()
	for range 2 {
		_, err := c.connectAs(pki.RoleResearcher, 0).RollBackStudy(c.ctx, &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1})
		require.NoError(t, err)
	}
	c.waitUntil(func() bool { return !c.checkHistory(2).GetModelsMissing() })
	paths := append(c.listDataFiles(2, "models/studies/1/0/0/1-*"), c.listDataFiles(2, "models/studies/1/rollbacks/2-*")...)
	require.Len(t, paths, 2)
	// Each sparse file exceeds what an unrequested check reads. After one of them, the scrub pauses for minutes.
	const damagedBytes = 129 << 20
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, damagedBytes))
	}
	c.checkHistory(2)
	for _, path := range paths {
		c.waitUntil(func() bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() < damagedBytes
		})
	}
}

func TestRequestedCheckReplacesADamagedLog(t *testing.T) {
	c := startVolumeCluster(t, false)
	dataDirectory := c.Ledgers[2].DataDirectory
	file, err := c.volumes[2].OpenReadWrite(dataDirectory+"/raft/0000000000000001.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0}, 0)
	require.NoError(t, errors.Join(err, file.Close()))
	status := c.checkHistory(2)
	isQuarantined := func() bool {
		_, err := c.volumes[2].Stat(dataDirectory + "/quarantine/1/raft")
		return err == nil
	}
	require.True(t, status.GetDataDamaged() && !archive.HasAllHistory(status) || isQuarantined(), status)
	c.waitUntil(isQuarantined)
	c.waitUntilServing(2)
}
