package server

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// largeModelCluster has committed the publication of a large model, whose uploads fail until acceptsModels is set.
type largeModelCluster struct {
	*archivedCluster
	model         []byte
	acceptsModels atomic.Bool
	// commitResult receives the error of the Commit call.
	commitResult chan error
}

func (c *testCluster) buildLargeModel(value float32) []byte {
	values := make([]float32, 1<<16)
	values[0] = value
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{uint64(len(values))}}}, values, nil)
	require.NoError(c.t, err)
	return model
}

func startLargePublication(t *testing.T, archiveTimeout time.Duration) *largeModelCluster {
	c := &largeModelCluster{commitResult: make(chan error, 1), archivedCluster: startClusterWithArchive(t, archiveTimeout, func(c *testCluster) {
		request := c.newStudyRequest()
		request.InitialModel = c.buildLargeModel(0)
		study := callWithRetries(c, c.connectAs(pki.RoleResearcher, 0).CreateStudy, request).GetStudy()
		c.config = study.GetConfig()
		c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, study.GetPendingTerms().GetHash())
	})}
	c.openRound()
	c.model = c.buildLargeModel(1)
	publication := c.stagePublication(c.model, roaring.BitmapOf(0), 0, 1, 2)
	publication.RequestId = newRequestID()
	var hasUpload atomic.Bool
	c.bucket.SetInterceptor(func(request *http.Request) int {
		if request.Method != http.MethodPut || !strings.Contains(request.URL.Path, "/models/") || c.acceptsModels.Load() {
			return 0
		}
		hasUpload.Store(true)
		return http.StatusInsufficientStorage
	})
	go func() {
		_, err := c.connectAs(pki.RoleAggregator, 0).Commit(c.ctx, &fedfencev1.CommitRequest{Command: publication})
		c.commitResult <- err
	}()
	c.waitUntil(hasUpload.Load)
	return c
}

func (c *largeModelCluster) readArchivedModel() error {
	_, err := c.reader.ReadModel(c.ctx, sha256.Sum256(c.model))
	return err
}

func TestRevocationDoesNotWaitForALargeModelButItsReadersDo(t *testing.T) {
	c := startLargePublication(t, time.Hour)
	c.assertArchived(c.sendRevocation(1), "Write")
	require.ErrorIs(t, c.readArchivedModel(), logarchive.ErrLost)
	require.Empty(t, c.commitResult)

	// Only the archive's mark tells the next leader of the model.
	c.restartNodes(0, 1, 2)
	ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
	defer cancel()
	var readers sync.WaitGroup
	for index := range replicaCount {
		readers.Go(func() {
			var response *fedfencev1.GetModelResponse
			for response == nil && timeutil.Sleep(ctx, time.Millisecond) == nil {
				response, _ = c.connectAs(pki.RoleAggregator, index).GetModel(ctx, &fedfencev1.GetModelRequest{StudyId: 1})
			}
			assert.Equal(t, c.model, response.GetModel())
			assert.NoError(t, c.readArchivedModel())
		})
	}
	time.Sleep(500 * time.Millisecond) // A read that does not wait has this time to show.
	c.acceptsModels.Store(true)
	readers.Wait()
	c.waitUntil(func() bool {
		marks, err := c.reader.ListPendingModels(c.ctx, 0)
		return err == nil && len(marks) == 0
	})
}

func TestArchiveThatRefusesALargeModelIsDetachedUntilItHasIt(t *testing.T) {
	c := startLargePublication(t, logarchive.DetachTimeout)
	c.waitUntil(func() bool { return len(c.commitResult) > 0 })
	status := c.getArchiveStatus()
	require.False(t, status.GetState().GetAttached())
	require.Contains(t, status.GetError(), "/models/")
	c.acceptsModels.Store(true)
	c.waitUntilServing(0)
	c.waitForAttachment()
	require.NoError(t, c.readArchivedModel())
}
