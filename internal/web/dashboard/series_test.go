package dashboard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// mockStudyService serves a study with versions 0 to 3.
type mockStudyService struct {
	fedfencev1connect.UnimplementedStudyServiceHandler
	lostVersions   sync.Map
	skippedVersion *uint64
}

func (*mockStudyService) GetStudy(context.Context, *fedfencev1.GetStudyRequest) (*fedfencev1.GetStudyResponse, error) {
	return &fedfencev1.GetStudyResponse{Study: &fedfencev1.Study{Id: 1, HeadVersion: 3}}, nil
}

func (s *mockStudyService) GetModel(_ context.Context, request *fedfencev1.GetModelRequest) (*fedfencev1.GetModelResponse, error) {
	if _, isLost := s.lostVersions.Load(request.GetVersion()); isLost {
		return nil, connect.NewError(connect.CodeDataLoss, errors.New("model is missing"))
	}
	if s.skippedVersion != nil && *s.skippedVersion == request.GetVersion() {
		err := connect.NewError(connect.CodeNotFound, errors.New("a restore skipped the number"))
		detail, detailErr := connect.NewErrorDetail(&fedfencev1.Rejection{Reason: fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND})
		err.AddDetail(detail)
		return nil, cmp.Or[error](detailErr, err)
	}
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{1}}}, []float32{1}, nil)
	return &fedfencev1.GetModelResponse{Model: model, ModelHash: new(sha256.Sum256(model))[:]}, err
}

func (s *mockStudyService) startServer(t *testing.T) *client.Client {
	nodes, routes := nodetest.NewCluster(t, 1, 1), http.NewServeMux()
	routes.Handle(fedfencev1connect.NewStudyServiceHandler(s))
	routes.Handle(fedfencev1connect.NewProgressServiceHandler(s))
	listener, err := net.Listen("tcp", nodes.Ledgers[0].Address)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, TLS: nodes.Ledgers[0].NewServerTLSConfig(), Config: &http.Server{Handler: routes}}
	server.StartTLS()
	t.Cleanup(server.Close)
	reader, err := client.New(nodes.Description, client.Options{})
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return reader
}

func TestUnreadableModelBlocksNoOtherVersionAndIsRetried(t *testing.T) {
	testprogram.SkipIfShort(t)
	var service mockStudyService
	service.lostVersions.Store(uint64(1), true)
	service.lostVersions.Store(uint64(2), true)
	dashboard, err := New(service.startServer(t), 1, func(context.Context, []byte) (map[string]float64, error) {
		return map[string]float64{"loss": 1}, nil
	})
	require.NoError(t, err)
	// No read may retry until modelTimeout.
	ctx, cancel := context.WithTimeout(t.Context(), modelTimeout)
	defer cancel()
	evaluateUntilScored := func(version uint64) {
		for dashboard.series.points[version].Values == nil {
			require.NoError(t, ctx.Err(), "version %d was not evaluated", version)
			if !dashboard.evaluateNextVersion(ctx) {
				time.Sleep(headPollInterval)
			}
		}
	}
	evaluateUntilScored(0)
	require.Contains(t, dashboard.series.points[1].Error, "model is missing")

	service.lostVersions.Delete(uint64(1))
	evaluateUntilScored(1)
	require.Empty(t, dashboard.series.points[1].Error)
	require.Contains(t, dashboard.series.points[2].Error, "model is missing")
}
