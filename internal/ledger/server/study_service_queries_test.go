package server

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// One function enforces the limits of the header and of the file, and the header's needs a smaller model.
func TestQueryWhoseResultExceedsAModelLimitIsRefused(t *testing.T) {
	c := startCluster(t)
	owner, creation := c.connectAs(pki.RoleResearcher, 0), c.newStudyRequest()
	var err error
	creation.InitialModel, err = tensor.UpdateMetadata(creation.GetInitialModel(), map[string]string{"notes": strings.Repeat("a", 4<<20-4096)})
	require.NoError(t, err)
	created, err := owner.CreateStudy(c.ctx, creation)
	require.NoError(t, err)
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, created.GetStudy().GetPendingTerms().GetHash())
	requestQuery := func(valueCount uint32) error {
		_, err := owner.RequestQuery(c.ctx, &fedfencev1.RequestQueryRequest{
			RequestId: newRequestID(), StudyId: 1, Query: &fedfencev1.Query{Kind: "sum/1", Definition: []byte("{}"), ValueCount: valueCount},
		})
		return err
	}
	require.Contains(t, requireRejection(t, requestQuery(1000), connect.CodeInvalidArgument, "INVALID_ARGUMENT").GetMessage(), "above the limit")
	require.NoError(t, requestQuery(10))
}

func TestOversizedQueryRequestStaysRejectedAfterARollback(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	c.addParticipant()
	owner, query := c.connectAs(pki.RoleResearcher, 0), &fedfencev1.Query{Kind: "sum/1", Definition: []byte("{}"), ValueCount: 1000}
	c.openRound()
	publishLargeHeader(t, c)
	request := &fedfencev1.RequestQueryRequest{RequestId: newRequestID(), StudyId: 1, Query: query}
	_, err := owner.RequestQuery(c.ctx, request)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")

	_, err = owner.RollBackStudy(c.ctx, &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: 1})
	require.NoError(t, err)
	_, err = c.connectAs(pki.RoleResearcher, 1).RequestQuery(c.ctx, request)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	request.RequestId = newRequestID()
	_, err = owner.RequestQuery(c.ctx, request)
	require.NoError(t, err)
}

func TestAcceptedQueryRequestStaysAcceptedAfterTheModelGrows(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	c.addParticipant()
	c.openRound()
	owner, query := c.connectAs(pki.RoleResearcher, 0), &fedfencev1.Query{Kind: "sum/1", Definition: []byte("{}"), ValueCount: 1000}
	request := &fedfencev1.RequestQueryRequest{RequestId: newRequestID(), StudyId: 1, Query: query}
	first, err := owner.RequestQuery(c.ctx, request)
	require.NoError(t, err)
	publishLargeHeader(t, c)
	second, err := owner.RequestQuery(c.ctx, request)
	require.NoError(t, err)
	require.Equal(t, first.GetPosition(), second.GetPosition())
}

func publishLargeHeader(t *testing.T, c *testCluster) {
	model, err := tensor.UpdateMetadata(c.buildModel(1), map[string]string{"notes": strings.Repeat("a", 4<<20-4096)})
	require.NoError(t, err)
	c.commitCommand(c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2))
}
