package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRollbackToAnUnpublishedVersionStaysRejected(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	c.addParticipant()
	owner, request := c.connectAs(pki.RoleResearcher, 0), &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1, SourceVersion: 1}
	_, err := owner.RollBackStudy(c.ctx, request)
	requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")

	c.openRound()
	c.commitCommand(c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 0, 1, 2))
	accepted := &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1}
	_, err = owner.RollBackStudy(c.ctx, accepted)
	require.NoError(t, err)
	_, err = c.connectAs(pki.RoleResearcher, 1).RollBackStudy(c.ctx, request)
	requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")

	accepted.SourceVersion, request.RequestId = 9, newRequestID()
	_, err = owner.RollBackStudy(c.ctx, accepted)
	requireRejection(t, err, connect.CodeAlreadyExists, "ALREADY_EXISTS")
	_, err = owner.RollBackStudy(c.ctx, request)
	require.NoError(t, err)
}
