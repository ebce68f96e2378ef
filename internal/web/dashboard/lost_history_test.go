package dashboard

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

// mockRoundCount rounds have ended. The segment with round 1 is lost.
const mockRoundCount = 100

func (*mockStudyService) GetRoundProgress(context.Context, *fedfencev1.GetRoundProgressRequest) (*fedfencev1.GetRoundProgressResponse, error) {
	return &fedfencev1.GetRoundProgressResponse{Study: &fedfencev1.Study{Id: 1, LastRound: &fedfencev1.Round{Number: mockRoundCount}}}, nil
}

func (*mockStudyService) ListVersions(context.Context, *fedfencev1.ListVersionsRequest) (*fedfencev1.ListVersionsResponse, error) {
	return new(fedfencev1.ListVersionsResponse), nil
}

func (*mockStudyService) ListRounds(_ context.Context, request *fedfencev1.ListRoundsRequest) (*fedfencev1.ListRoundsResponse, error) {
	if request.GetFirstNumber() == 1 {
		return nil, connect.NewError(connect.CodeDataLoss, errors.New("segment is lost"))
	}
	return &fedfencev1.ListRoundsResponse{Rounds: []*fedfencev1.Round{{Number: mockRoundCount, AbortReason: "latest round"}}}, nil
}

func TestLostHistoryLeavesTheRestOfTheDashboardAvailable(t *testing.T) {
	testprogram.SkipIfShort(t)
	var service mockStudyService
	service.lostVersions.Store(uint64(1), true)
	dashboard, err := New(service.startServer(t), 1, nil)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), modelTimeout)
	defer cancel()

	response := httptest.NewRecorder()
	require.NoError(t, dashboard.serveState(ctx, response, httptest.NewRequest(http.MethodGet, "/api/state", nil)))
	require.Contains(t, response.Body.String(), "latest round")
	require.Contains(t, response.Body.String(), "the ledger has lost some of the study's rounds")

	_, _, err = dashboard.fetchResult(ctx, 1)
	require.ErrorContains(t, err, "model is missing")
	require.NoError(t, ctx.Err(), "a read retried until modelTimeout")
}

func TestVersionNumberThatARestoreSkippedIsNoEvaluationError(t *testing.T) {
	testprogram.SkipIfShort(t)
	service := mockStudyService{skippedVersion: new(uint64(2))}
	dashboard, err := New(service.startServer(t), 1, func(context.Context, []byte) (map[string]float64, error) {
		return map[string]float64{"loss": 1}, nil
	})
	require.NoError(t, err)
	for range 4 {
		require.True(t, dashboard.evaluateNextVersion(t.Context()))
	}
	require.Equal(t, metricPoint{Version: 2}, dashboard.series.points[2])
}
