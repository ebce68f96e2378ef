package server

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// findModelFile returns the path of a replica's file with the given content, or "".
func (c *testCluster) findModelFile(index int, model []byte) (found string) {
	root := filepath.Join(c.Ledgers[index].DataDirectory, "models")
	_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(path); err == nil && bytes.Equal(data, model) && filepath.Dir(path) != filepath.Join(root, "temporary") {
			found = path
		}
		return nil
	})
	return found
}

func (c *testCluster) getModel(index int, version *uint64) ([]byte, error) {
	response, err := c.connectAs(pki.RoleAggregator, index).GetModel(c.ctx, &fedfencev1.GetModelRequest{StudyId: 1, Version: version})
	return response.GetModel(), err
}

func TestCreateStudyValidatesAndIsIdempotent(t *testing.T) {
	runWithAndWithoutPrivacy(t, checkCreateStudyValidatesAndIsIdempotent)
}

func checkCreateStudyValidatesAndIsIdempotent(t *testing.T, c *testCluster, terms *protocol.Terms, expectedCount uint32) {
	researcher := c.connectAs(pki.RoleResearcher, 1)
	invalidName, invalidModel := c.newStudyRequest(), c.newStudyRequest()
	invalidName.Name, invalidModel.InitialModel = "../study", []byte("not safetensors")
	for _, request := range []*fedfencev1.CreateStudyRequest{invalidName, invalidModel} {
		_, err := researcher.CreateStudy(c.ctx, request)
		requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
		require.Empty(t, c.findModelFile(1, request.GetInitialModel()))
	}
	request := c.newStudyRequest()
	for range 2 {
		response, err := researcher.CreateStudy(c.ctx, request)
		require.NoError(t, err)
		require.EqualValues(t, 1, response.GetStudy().GetId())
	}
	_, err := researcher.CreateStudy(c.ctx, c.newStudyRequest())
	requireRejection(t, err, connect.CodeAlreadyExists, "ALREADY_EXISTS")

	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, request.GetTerms().GetHash())
	c.addParticipant()
	terms.Purpose = "marketing"
	amendment := &fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: request.GetTerms()}
	amendment.Terms.Version, amendment.Terms.Scope.Purpose = 2, terms.Purpose
	_, err = researcher.AmendTerms(c.ctx, amendment)
	require.ErrorContains(t, err, "differs from terms.document")
	amendment.Terms = c.encodeTerms(2, terms)
	for attempt, expectedVersion := range []uint32{1, 1, 2} {
		if amendment.DryRun = attempt == 0; expectedVersion == 2 {
			c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, amendment.GetTerms().GetHash())
		}
		response, err := researcher.AmendTerms(c.ctx, amendment)
		require.NoError(t, err)
		require.Equal(t, []uint32{expectedVersion, expectedCount, expectedCount}, []uint32{response.GetStudy().GetTerms().GetVersion(), response.GetCoveringCount(), response.GetUncoveredCount()})
	}
}

func TestRevocationBeforePublishRejectsCandidateThatStaysUnreadable(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	revoking := c.addParticipant()
	c.addParticipant()
	c.openRound()
	rejected, published := c.buildModel(1), c.buildModel(2)
	command := c.stagePublication(rejected, roaring.BitmapOf(0, 1), 0, 1, 2)
	receipt, err := c.sendWrite(2, revoking.signRevocation())
	require.NoError(t, err)
	rejection := c.commitCommand(command).GetRejection()
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_MANDATE_NOT_COVERING, rejection.GetReason())
	require.Equal(t, consent.MarshalBitmap(roaring.BitmapOf(0)), rejection.GetUncovered())
	for index := range replicaCount {
		_, err := c.getModel(index, new(uint64(1)))
		requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")
		_, err = c.connectAs(pki.RoleLedger, index).FetchModel(c.ctx, &fedfencev1.FetchModelRequest{StudyId: 1, Version: 1})
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	}

	rejection = c.commitCommand(c.stagePublication(published, roaring.BitmapOf(1), 0)).GetRejection()
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_MODEL_NOT_DURABLE, rejection.GetReason())
	require.Greater(t, c.commitCommand(c.stagePublication(published, roaring.BitmapOf(1), 0, 1)).GetPosition(), receipt.GetPosition())
	for index := range replicaCount {
		c.waitUntil(func() bool { return c.findModelFile(index, rejected) == "" && c.findModelFile(index, published) != "" })
		for _, round := range []uint64{1, 2} {
			_, err = c.connectAs(pki.RoleAggregator, index).StageModel(c.ctx, &fedfencev1.StageModelRequest{StudyId: 1, Round: round, Model: rejected})
			requireRejection(t, err, connect.CodeFailedPrecondition, "WRONG_ROUND")
		}
	}
}

func TestHeldRevocationIsOrderedAfterPublish(t *testing.T) {
	const holdTimeoutMs = 1000
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	c.openRound()
	command := c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 0, 1, 2)
	revocation, startTime := patient.signRevocation(), time.Now()
	hold, err := c.connectAs(pki.RoleAggregator, 1).Hold(c.ctx, &fedfencev1.HoldRequest{
		StudyId: 1, Epoch: 1, Round: 1, Manifest: command.GetPublish().GetManifest(), TimeoutMs: holdTimeoutMs,
	})
	require.NoError(t, err)
	require.Nil(t, hold.GetRejection())
	receipts := make(chan *fedfencev1.Receipt, 1)
	go func() {
		receipt, err := c.sendWrite(2, revocation)
		assert.NoError(t, err)
		receipts <- receipt
	}()
	time.Sleep(100 * time.Millisecond)
	publication := c.commitCommand(command)
	if publication.GetRejection() != nil {
		require.GreaterOrEqual(t, time.Since(startTime).Milliseconds(), int64(holdTimeoutMs), "only an expired hold may let the revocation pass")
	}
	require.Greater(t, (<-receipts).GetPosition(), publication.GetPosition())
}

func TestModelsAreRepairedAfterCorruptionDeletionAndWipe(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	model := c.buildModel(0)
	for index := range replicaCount {
		c.waitUntil(func() bool { return c.findModelFile(index, model) != "" })
	}
	require.NoError(t, os.WriteFile(c.findModelFile(0, model), c.buildModel(9), 0o600))
	served, err := c.getModel(0, nil)
	require.NoError(t, err)
	require.Equal(t, model, served)

	require.NoError(t, os.Remove(c.findModelFile(1, model)))
	c.waitUntil(func() bool { return c.findModelFile(1, model) != "" })

	c.stopFuncs[2]()
	require.NoError(t, os.RemoveAll(c.Ledgers[2].DataDirectory))
	c.startNode(2, c.LoadNode(t, c.Ledgers[2].Name))
	c.waitUntil(func() bool {
		response, _ := c.connectAs(pki.RoleOperator, 2).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
		return response.GetStatus().GetServing() && response.GetStatus().GetMember().GetVoter()
	})
	require.NotEmpty(t, c.findModelFile(2, model), "a learner must hold the models before its promotion")
}

func TestFollowDeliversChangesAndEndsOnDrain(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	// A grant that applies during the snapshot can also follow it as a change, so the replica first catches up.
	c.waitUntilServing(1)
	stream, err := c.connectAs(pki.RoleAggregator, 1).Follow(c.ctx, &fedfencev1.FollowRequest{})
	require.NoError(t, err)
	defer stream.Close()
	activeCount, coordinator := 0, ""
	receiveChanges := func() {
		for position := c.getPosition(); stream.Msg().GetPosition() < position; {
			require.True(t, stream.Receive(), stream.Err())
			activeCount += len(stream.Msg().GetGranted()) - len(stream.Msg().GetEnded())
			for _, study := range stream.Msg().GetStudies() {
				coordinator = study.GetCoordinator()
			}
		}
	}
	receiveChanges()
	require.Equal(t, 1, activeCount)
	c.openRound()
	_, err = c.sendWrite(0, patient.signRevocation())
	require.NoError(t, err)
	receiveChanges()
	require.Zero(t, activeCount)
	require.Equal(t, c.Aggregators[0].Name, coordinator, "the credential, not the request, names the actor")

	c.stopFuncs[1]()
	for stream.Receive() {
		require.Empty(t, stream.Msg().GetGranted())
	}
	require.ErrorContains(t, stream.Err(), "shutting down")
}

func TestCandidateWithRevokedUpdateIsDeletedWhileItsRoundIsOpen(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	revoking := c.addParticipant()
	c.addParticipant()
	c.openRound()
	// Without an update that equals the mean, the model is the same.
	obsolete, unchanged := c.buildModel(1), c.buildModel(2)
	c.stagePublication(unchanged, roaring.BitmapOf(0, 1), 0, 1)
	command := c.stagePublication(unchanged, roaring.BitmapOf(1), 0, 1, 2)
	c.stagePublication(unchanged, roaring.BitmapOf(0, 1), 2)
	c.stagePublication(obsolete, roaring.BitmapOf(0, 1), 0, 1, 2)
	_, err := c.sendWrite(2, revoking.signRevocation())
	require.NoError(t, err)
	for index := range replicaCount {
		c.waitUntil(func() bool { return c.findModelFile(index, obsolete) == "" })
		require.NotEmpty(t, c.findModelFile(index, unchanged))
	}
	require.Nil(t, c.commitCommand(command).GetRejection())
}
