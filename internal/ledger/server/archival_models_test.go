package server

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (c *testCluster) buildLargeModel(value float32) []byte {
	values := make([]float32, 1<<16)
	values[0] = value
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{uint64(len(values))}}}, values, nil)
	require.NoError(c.t, err)
	return model
}

// The bucket stores every object at once, except the model, whose upload outlasts the test.
func TestKnownBugRevocationWaitsBehindAModelUntilTheArchiveIsDetached(t *testing.T) {
	c := startClusterWithArchive(t, logarchive.DetachTimeout, func(c *testCluster) {
		request := c.newStudyRequest()
		request.InitialModel = c.buildLargeModel(0)
		study := callWithRetries(c, c.connectAs(pki.RoleResearcher, 0).CreateStudy, request).GetStudy()
		c.config = study.GetConfig()
		c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, study.GetPendingTerms().GetHash())
	})
	c.openRound()
	publication := c.stagePublication(c.buildLargeModel(1), roaring.BitmapOf(0), 0, 1, 2)
	publication.RequestId = newRequestID()
	var hasUpload atomic.Bool
	c.bucket.SetInterceptor(func(request *http.Request) int {
		if request.Method != http.MethodPut || !strings.Contains(request.URL.Path, "/models/") {
			return 0
		}
		hasUpload.Store(true)
		<-t.Context().Done()
		return http.StatusServiceUnavailable
	})
	aggregator := c.connectAs(pki.RoleAggregator, 0)
	go func() { _, _ = aggregator.Commit(c.ctx, &fedfencev1.CommitRequest{Command: publication}) }()
	c.waitUntil(hasUpload.Load)

	position := c.sendRevocation(1)
	end, err := c.scanArchive()
	require.NoError(t, err)
	require.Less(t, end.Position, position, "if the revocation now precedes the model, update revocations-wait-behind-archived-models.md")
	require.False(t, c.getArchiveStatus().GetState().GetAttached())
}
