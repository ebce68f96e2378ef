package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
)

func TestWatchRoundsResumesAfterSilenceEndAndFailure(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	mock.serveHandler(connect.NewServerStreamHandlerSimple(fedfencev1connect.StudyServiceWatchRoundsProcedure,
		func(ctx context.Context, request *fedfencev1.WatchRoundsRequest, stream *connect.ServerStream[fedfencev1.WatchRoundsResponse]) error {
			position := request.GetAfterPosition() + 1
			if err := errors.Join(
				stream.Send(&fedfencev1.WatchRoundsResponse{Rounds: []*fedfencev1.Round{{OpenPosition: position}}, Position: position}),
				stream.Send(&fedfencev1.WatchRoundsResponse{Position: 1}),
			); err != nil {
				return err
			}
			switch position {
			case 12:
				return nil
			case 13:
				return connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
			default:
				<-ctx.Done()
				return ctx.Err()
			}
		}))
	var positions []uint64
	errDone := errors.New("done")
	err := mock.newClient(t, client.Options{AttemptTimeout: time.Second}).WatchRounds(t.Context(), 10, func(round *fedfencev1.Round) error {
		if positions = append(positions, round.GetOpenPosition()); len(positions) == 4 {
			return errDone
		}
		return nil
	})
	require.Equal(t, errDone, err)
	require.Equal(t, []uint64{11, 12, 13, 14}, positions)
}

func TestExportRecordsResumesAndDetectsAGap(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	mock.serveHandler(connect.NewServerStreamHandlerSimple(fedfencev1connect.AuditorServiceExportRecordsProcedure,
		func(_ context.Context, request *fedfencev1.ExportRecordsRequest, stream *connect.ServerStream[fedfencev1.ExportRecordsResponse]) error {
			after := request.GetAfterPosition()
			second := after + 2
			if after == 100 {
				second++
			}
			leaves := [][]byte{mustSucceed(proto.Marshal(&fedfencev1.Record{Position: after + 1})), mustSucceed(proto.Marshal(&fedfencev1.Record{Position: second}))}
			if err := stream.Send(&fedfencev1.ExportRecordsResponse{Records: leaves}); err != nil || after > 0 {
				return err
			}
			return connect.NewError(connect.CodeUnavailable, errors.New("draining"))
		}))
	c := mock.newClient(t, client.Options{})
	var positions []uint64
	collectPosition := func(record *fedfencev1.Record) error {
		positions = append(positions, record.GetPosition())
		return nil
	}
	require.NoError(t, c.ExportRecords(t.Context(), 0, collectPosition))
	require.Equal(t, []uint64{1, 2, 3, 4}, positions)
	require.ErrorContains(t, c.ExportRecords(t.Context(), 100, collectPosition), "exported position 103, expected 102")
}

func TestGetModelSkipsACorruptCopy(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	var requestCount atomic.Int64
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.StudyServiceGetModelProcedure,
		func(context.Context, *fedfencev1.GetModelRequest) (*fedfencev1.GetModelResponse, error) {
			hash, model := sha256.Sum256([]byte("intact")), "intact"
			if requestCount.Add(1) == 1 {
				model = "corrupt"
			}
			return &fedfencev1.GetModelResponse{ModelHash: hash[:], Model: []byte(model)}, nil
		}))
	response, err := mock.newClient(t, client.Options{}).GetModel(t.Context(), mockStudy, client.HeadVersion)
	require.NoError(t, err)
	require.Equal(t, "intact", string(response.GetModel()))
}

func TestListVersionsReadsAllPages(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	const headNumber = 2004
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.StudyServiceListVersionsProcedure,
		func(_ context.Context, request *fedfencev1.ListVersionsRequest) (*fedfencev1.ListVersionsResponse, error) {
			response := new(fedfencev1.ListVersionsResponse)
			for number := request.GetFirstNumber(); number <= headNumber && len(response.Versions) < int(request.GetLimit()); number++ {
				response.Versions = append(response.Versions, &fedfencev1.Version{Number: number})
			}
			return response, nil
		}))
	versions, err := mock.newClient(t, client.Options{}).ListVersions(t.Context(), mockStudy, 5)
	require.NoError(t, err)
	require.Len(t, versions, 2000)
	for i, version := range versions {
		require.EqualValues(t, 5+i, version.GetNumber())
	}
}

func TestRetriedCommandKeepsItsRequestID(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	requestIDs := make(chan []byte, 2)
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.StudyServiceCreateStudyProcedure,
		func(_ context.Context, request *fedfencev1.CreateStudyRequest) (*fedfencev1.CreateStudyResponse, error) {
			requestIDs <- request.GetRequestId()
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("outcome unknown"))
		}))
	request := &fedfencev1.CreateStudyRequest{Name: "study", Validity: &fedfencev1.Validity{ClusterVersion: 3}}
	_, err := mock.newClient(t, client.Options{}).CreateStudy(t.Context(), request, client.MaxAttempts(2))
	require.Error(t, err)
	first := <-requestIDs
	require.Len(t, first, 16)
	require.Equal(t, first, <-requestIDs)
	require.Empty(t, request.GetRequestId(), "the caller's request is unchanged")
}
