package server

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (c *testCluster) buildLargeModel(value float32) []byte {
	values := make([]float32, 1<<16)
	values[0] = value
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{uint64(len(values))}}}, values, nil)
	require.NoError(c.t, err)
	return model
}

func (c *testCluster) createLargeStudy() { c.createStudyWithModel(c.buildLargeModel(0)) }

func (c *testCluster) createStudyWithModel(model []byte) {
	request := c.newStudyRequest()
	request.InitialModel = model
	c.createApprovedStudy(request)
}

func (c *testCluster) createApprovedStudy(request *fedfencev1.CreateStudyRequest) {
	study := callWithRetries(c, c.connectAs(pki.RoleResearcher, 0).CreateStudy, request).GetStudy()
	c.config = study.GetConfig()
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, study.GetPendingTerms().GetHash())
}

// blockLargeUploads makes the bucket refuse deletions, and hold each upload of a large model until release is called.
func (c *archivedCluster) blockLargeUploads() (uploadCount *atomic.Int32, release func()) {
	uploadCount = new(atomic.Int32)
	ctx, release := context.WithCancel(c.t.Context())
	c.bucket.SetInterceptor(func(request *http.Request) int {
		if request.Method == http.MethodDelete {
			return http.StatusForbidden
		} else if request.Method == http.MethodPut && request.ContentLength > 256<<10 {
			uploadCount.Add(1)
			<-ctx.Done()
		}
		return 0
	})
	return uploadCount, release
}

// pollCommit makes one call of a coordinator that accepts is_pending.
func (c *archivedCluster) pollCommit(index int, command *fedfencev1.Command) *fedfencev1.CommitResponse {
	if command.RequestId == nil {
		command.RequestId = newRequestID()
	}
	return callWithRetries(c.testCluster, c.connectAs(pki.RoleAggregator, index).Commit, &fedfencev1.CommitRequest{Command: command, AcceptsPending: true})
}

func (c *archivedCluster) awaitCommit(index int, command *fedfencev1.Command) (response *fedfencev1.CommitResponse) {
	c.waitUntil(func() bool {
		response = c.pollCommit(index, command)
		return !response.GetIsPending()
	})
	return response
}

func (c *archivedCluster) requireArchivedModel(expected []byte) {
	actual, err := c.reader.ReadModel(c.ctx, sha256.Sum256(expected))
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
}

func (c *archivedCluster) countCandidates() (candidateCount int) {
	c.bucket.AccessObjects(func(objects map[string][]byte) {
		for name := range objects {
			candidateCount += strings.Count(name, "candidates/")
		}
	})
	return candidateCount
}

func (c *archivedCluster) revokeWithinTimeout(patient testPatient) {
	ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
	defer cancel()
	response, err := c.connectAs("", 1).Write(ctx, &fedfencev1.WriteRequest{Write: patient.signRevocation()})
	require.NoError(c.t, err)
	c.assertArchived(response.GetReceipt().GetPosition(), "Write")
}

func TestRevocationDoesNotWaitBehindTheUploadOfAPublishedModel(t *testing.T) {
	c := startClusterWithArchive(t, time.Hour, (*testCluster).createLargeStudy)
	other, model := c.addParticipant(), c.buildLargeModel(1)
	c.openRound()
	uploadCount, release := c.blockLargeUploads()
	publication := c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2)
	for index := range replicaCount {
		require.True(t, c.pollCommit(index, publication).GetIsPending())
	}
	c.waitUntil(func() bool { return uploadCount.Load() > 0 })
	c.revokeWithinTimeout(other)

	release()
	response := c.awaitCommit(0, publication)
	require.Nil(t, response.GetRejection())
	c.assertArchived(response.GetPosition(), "Commit")
	c.requireArchivedModel(model)
	require.EqualValues(t, 1, uploadCount.Load())
}

func TestRevocationDoesNotWaitBehindTheUploadOfAnInitialModel(t *testing.T) {
	c := startArchivedCluster(t)
	uploadCount, release := c.blockLargeUploads()
	request := c.newStudyRequest()
	request.Name, request.InitialModel = "large", c.buildLargeModel(0)
	researcher, outcome := c.connectAs(pki.RoleResearcher, (c.findLeaderIndex()+1)%replicaCount), make(chan error, 1)
	go func() {
		_, err := researcher.CreateStudy(c.ctx, request)
		outcome <- err
	}()
	c.waitUntil(func() bool { return uploadCount.Load() > 0 })
	c.revokeWithinTimeout(c.patient)

	release()
	require.NoError(t, <-outcome)
	c.requireArchivedModel(request.GetInitialModel())
	require.EqualValues(t, 1, uploadCount.Load())
}

func TestRejectedCandidatesAreUnreadableAndDoNotStarveTheirRound(t *testing.T) {
	c := startClusterWithArchive(t, time.Hour, (*testCluster).createLargeStudy)
	patients, manifest := []testPatient{c.addParticipant(), c.addParticipant(), c.addParticipant()}, roaring.BitmapOf(0, 1, 2, 3)
	c.openRound()
	_, release := c.blockLargeUploads()
	for index, patient := range patients {
		publication := c.stagePublication(c.buildLargeModel(float32(index+1)), manifest, 0, 1, 2)
		require.True(t, c.pollCommit(0, publication).GetIsPending())
		c.revokeWithinTimeout(patient)
		require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_MANDATE_NOT_COVERING, c.awaitCommit(0, publication).GetRejection().GetReason())
		manifest.Remove(uint32(index + 1))
	}
	release()
	model := c.buildLargeModel(9)
	response := c.pollCommit(0, c.stagePublication(model, manifest, 0, 1, 2))
	require.NotZero(t, response.GetPosition())
	c.requireArchivedModel(model)
	hashes, err := c.reader.ListModels(c.ctx)
	require.NoError(t, err)
	require.Equal(t, map[protocol.Hash]bool{sha256.Sum256(c.buildLargeModel(0)): true, sha256.Sum256(model): true}, hashes)
}

func TestNewLeaderUploadsTheCandidateAgain(t *testing.T) {
	c := startClusterWithArchive(t, time.Hour, (*testCluster).createLargeStudy)
	c.openRound()
	uploadCount, release := c.blockLargeUploads()
	model, leaderIndex := c.buildLargeModel(1), c.findLeaderIndex()
	publication, followerIndex := c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2), (leaderIndex+1)%replicaCount
	require.True(t, c.pollCommit(followerIndex, publication).GetIsPending())
	c.waitUntil(func() bool { return uploadCount.Load() == 1 })
	c.stopFuncs[leaderIndex]()
	c.waitUntil(func() bool {
		require.True(t, c.pollCommit(followerIndex, publication).GetIsPending())
		return uploadCount.Load() > 1
	})
	release()
	require.Nil(t, c.awaitCommit(followerIndex, publication).GetRejection())
	c.requireArchivedModel(model)
}

func TestPublicationStopsWaitingOnceItsHoldersAreNoMajority(t *testing.T) {
	c := startClusterWithArchive(t, time.Hour, (*testCluster).createLargeStudy)
	c.openRound()
	_, release := c.blockLargeUploads()
	model, leaderIndex := c.buildLargeModel(1), c.findLeaderIndex()
	holderIndex := (leaderIndex + 1) % replicaCount
	publication := c.stagePublication(model, roaring.BitmapOf(0), leaderIndex, holderIndex)
	require.True(t, c.pollCommit(leaderIndex, publication).GetIsPending())
	c.restartNodes(holderIndex)
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_MODEL_NOT_DURABLE, c.pollCommit(holderIndex, publication).GetRejection().GetReason())

	publication = c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2)
	release()
	require.Nil(t, c.awaitCommit(leaderIndex, publication).GetRejection())
	c.requireArchivedModel(model)
}

// The leader has had no request for the round, as after an election or a slow collection.
func TestPublicationDoesNotWaitInTheSecondHalfOfItsWindow(t *testing.T) {
	c := startClusterWithArchive(t, logarchive.DetachTimeout, func(c *testCluster) {
		request := c.newStudyRequest()
		request.InitialModel, request.Config.DurationMs = c.buildLargeModel(0), 1000
		c.createApprovedStudy(request)
	})
	c.openRound()
	c.blockLargeUploads()
	publication := c.stagePublication(c.buildLargeModel(1), roaring.BitmapOf(0), 0, 1, 2)
	time.Sleep(17 * time.Second)
	require.NotZero(t, c.pollCommit(0, publication).GetPosition())
}

func TestKnownBugNewLeaderKeepsTheOrphanedCandidateOfItsPredecessor(t *testing.T) {
	c := startClusterWithArchive(t, time.Hour, (*testCluster).createLargeStudy)
	c.openRound()
	model, leaderIndex := c.buildLargeModel(1), c.findLeaderIndex()
	_, release := c.blockLargeUploads()
	publication := c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2)
	require.True(t, c.pollCommit(leaderIndex, publication).GetIsPending())
	release()
	c.waitUntil(func() bool { return c.countCandidates() == 1 })
	// The bucket refuses only the stopping leader's deletion, which a crash would omit.
	var deletionCount atomic.Int32
	c.bucket.SetInterceptor(func(request *http.Request) int {
		if request.Method == http.MethodDelete && strings.Contains(request.URL.Path, "candidates/") && deletionCount.Add(1) == 1 {
			return http.StatusForbidden
		}
		return 0
	})
	c.stopFuncs[leaderIndex]()
	c.waitUntil(func() bool { return deletionCount.Load() > 0 })
	require.Nil(t, c.awaitCommit((leaderIndex+1)%replicaCount, publication).GetRejection())
	c.requireArchivedModel(model)
	require.Equal(t, 2, c.countCandidates(), "if the orphan is now deleted, update orphaned-candidates-stay-in-archive.md")
}

func TestPublicationDoesNotWaitForAnArchiveThatStoresNothing(t *testing.T) {
	c := startClusterWithArchive(t, logarchive.DetachTimeout, (*testCluster).createLargeStudy)
	c.openRound()
	c.delayWrites(time.Hour)
	c.addParticipant()
	require.False(t, c.getArchiveStatus().GetState().GetAttached())
	require.NotZero(t, c.pollCommit(0, c.stagePublication(c.buildLargeModel(1), roaring.BitmapOf(0), 0, 1, 2)).GetPosition())
}

func TestKnownBugFourthCandidateOfARoundDetachesTheArchive(t *testing.T) {
	c := startClusterWithArchive(t, logarchive.DetachTimeout, (*testCluster).createLargeStudy)
	c.openRound()
	c.blockLargeUploads()
	for value := range 3 {
		c.pollCommit(0, c.stagePublication(c.buildLargeModel(float32(value+1)), roaring.BitmapOf(0), 0, 1, 2))
	}
	publication := c.stagePublication(c.buildLargeModel(9), roaring.BitmapOf(0), 0, 1, 2)
	require.NotZero(t, c.pollCommit(0, publication).GetPosition(), "if it now waits, update revocations-wait-behind-archived-models.md")
	position := c.sendRevocation(1)
	end, err := c.scanArchive()
	require.NoError(t, err)
	require.Less(t, end.Position, position)
	require.False(t, c.getArchiveStatus().GetState().GetAttached())
}

func TestKnownBugModelThatTheLeaderLacksIsUploadedAfterItsCommit(t *testing.T) {
	c := startClusterWithArchive(t, time.Hour, (*testCluster).createLargeStudy)
	c.openRound()
	model, leaderIndex := c.buildLargeModel(1), c.findLeaderIndex()
	publication := c.stagePublication(model, roaring.BitmapOf(0), (leaderIndex+1)%replicaCount, (leaderIndex+2)%replicaCount)
	require.Nil(t, c.awaitCommit(leaderIndex, publication).GetRejection())
	c.requireArchivedModel(model)
	require.Zero(t, c.countCandidates(), "if the leader now fetches the candidate, update leader-without-candidate-delays-rounds.md")
}
