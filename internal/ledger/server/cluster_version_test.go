package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startClusterAtVersion leaves the last replica stopped, so that clusterVersion does not rise before finishUpgrade.
func startClusterAtVersion(t *testing.T, clusterVersion uint32) *testCluster {
	c := newTestCluster(t)
	for _, config := range c.Ledgers {
		options := storage.Options{FS: vfs.Default, Directory: config.DataDirectory, Name: config.Name, SegmentBytes: 64 << 10, GetFileID: raftlog.GetSystemFileID}
		require.NoError(t, storage.BootstrapMember(options, config.ListLedgerMembers(), clusterVersion))
	}
	for index := range replicaCount - 1 {
		c.startNode(index, c.Ledgers[index])
	}
	for index := range replicaCount - 1 {
		c.waitUntilServing(index)
	}
	return c
}

func (c *testCluster) finishUpgrade() {
	c.startNode(replicaCount-1, c.Ledgers[replicaCount-1])
	c.waitUntilServing(replicaCount - 1)
	c.waitUntil(func() bool {
		info, _ := c.connectAs("", 0).GetClusterInfo(c.ctx, &fedfencev1.GetClusterInfoRequest{})
		return info.GetCluster().GetClusterVersion() == statemachine.MaxClusterVersion
	})
}

func TestStudyCommandThatPrecededTheUpgradeStaysRejected(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, 2)
	c.createStudy()
	c.addParticipant()
	creation := c.newStudyRequest()
	creation.Name, creation.Config.FedAdam = "decaying", &fedfencev1.FedAdam{LearningRate: 0.1, Beta1: 0.9, Beta2: 0.99, Tau: 0.001, DecayVersions: 5}
	exclusion := &fedfencev1.ExcludeMandatesRequest{RequestId: newRequestID(), StudyId: 1, Indexes: []uint32{0}, Reason: "Outlier."}
	sendCommands := func(index int) []error {
		_, creationErr := c.connectAs(pki.RoleResearcher, index).CreateStudy(c.ctx, creation)
		_, exclusionErr := c.connectAs(pki.RoleReviewer, index).ExcludeMandates(c.ctx, exclusion)
		return []error{creationErr, exclusionErr}
	}
	errs := sendCommands(0)
	c.finishUpgrade()
	for _, err := range append(errs, sendCommands(1)...) {
		requireRejection(t, err, connect.CodeFailedPrecondition, "CLUSTER_VERSION")
	}
	creation.RequestId, exclusion.RequestId = newRequestID(), newRequestID()
	require.Equal(t, []error{nil, nil}, sendCommands(0))
}

// Cluster version 1 stores no rejection.
func TestCommandRejectedAtClusterVersion1StaysRejected(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, 1)
	researcher, request := c.connectAs(pki.RoleResearcher, 0), c.newStudyRequest()
	request.Validity = &fedfencev1.Validity{ClusterVersion: 1}
	_, err := researcher.CreateStudy(c.ctx, request)
	requireRejection(t, err, connect.CodeFailedPrecondition, "CLUSTER_VERSION")
	c.finishUpgrade()
	_, err = researcher.CreateStudy(c.ctx, request)
	requireRejection(t, err, connect.CodeFailedPrecondition, "CLUSTER_VERSION")
}

// Cluster version 2 does not store the rejection of a rollback to an unpublished version.
func TestCommandRejectedAtClusterVersion2StaysRejected(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, 2)
	c.createStudy()
	c.addParticipant()
	_, err := c.sendWrite(0, c.newPatient(protocol.P256).signGrant(0))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "a grant that precedes its enrollment must get no final rejection")
	owner, rollback := c.connectAs(pki.RoleResearcher, 0), &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1, SourceVersion: 1}
	rollback.Validity = &fedfencev1.Validity{ClusterVersion: 2}
	_, err = owner.RollBackStudy(c.ctx, rollback)
	requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")

	c.finishUpgrade()
	c.openRound()
	c.commitCommand(c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 0, 1, 2))
	_, err = owner.RollBackStudy(c.ctx, &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1})
	require.NoError(t, err)

	_, err = owner.RollBackStudy(c.ctx, rollback)
	requireRejection(t, err, connect.CodeFailedPrecondition, "CLUSTER_VERSION")
}

func TestKnownBugCommandWithoutValidityRejectedAtClusterVersion1AppliesLater(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, 1)
	researcher, request := c.connectAs(pki.RoleResearcher, 0), c.newStudyRequest()
	_, err := researcher.CreateStudy(c.ctx, request)
	requireRejection(t, err, connect.CodeFailedPrecondition, "CLUSTER_VERSION")
	c.finishUpgrade()
	_, err = researcher.CreateStudy(c.ctx, request)
	require.NoError(t, err, "if the copy is now rejected, update cluster-version-rejection-applies-later.md")
}
