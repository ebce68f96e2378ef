package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// slowPeer answers every call with response, at one byte per byteInterval.
type slowPeer struct {
	response     proto.Message
	byteInterval time.Duration
}

type slowReader struct {
	io.Reader
	ctx          context.Context
	byteInterval time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if err := timeutil.Sleep(r.ctx, r.byteInterval); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer[:1])
}

func (p slowPeer) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := proto.Marshal(p.response)
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}},
		Body: io.NopCloser(slowReader{bytes.NewReader(body), request.Context(), p.byteInterval}),
	}, err
}

func TestCollectionEndsOnlyWithoutProgressOrAtItsDeadline(t *testing.T) {
	s := newServer(nodetest.NewCluster(t, 1, 1).Aggregators[0], nil, new(stateFiles))
	share := &fedfencev1.CollectResponse{PackedSum: make([]byte, 97)}
	for byteInterval, expected := range map[time.Duration]struct {
		duration    time.Duration
		isCollected bool
	}{100 * time.Millisecond: {10 * time.Second, true}, 700 * time.Millisecond: {25 * time.Second, false}, time.Hour: {time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			s.peers.httpClient.Transport = slowPeer{share, byteInterval}
			startTime := time.Now()
			responses := s.environment.CollectShares(t.Context(), []coordinator.CollectCall{{
				Peer: view.Peer{Name: "peer", PeerAddress: "peer"}, Request: new(fedfencev1.CollectRequest), Timeout: time.Second, MaxDuration: 25 * time.Second,
			}})
			require.Equal(t, expected.isCollected, responses[0] != nil)
			require.Equal(t, expected.duration, time.Since(startTime))
		})
	}
}

// subtractingPeer subtracts two updates per second until stallTime, and answers Collect after 10 s.
type subtractingPeer struct {
	startTime time.Time
	stallTime time.Duration
}

func (p subtractingPeer) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/GetProgress") {
		subtractionCount := 2 * min(time.Since(p.startTime), p.stallTime).Seconds()
		return slowPeer{response: &fedfencev1.GetProgressResponse{SubtractionCount: uint64(subtractionCount)}}.RoundTrip(request)
	}
	if err := timeutil.Sleep(request.Context(), 10*time.Second); err != nil {
		return nil, err
	}
	return slowPeer{response: &fedfencev1.CollectResponse{TotalWeight: 1}}.RoundTrip(request)
}

func TestCollectionWaitsWhileAPeerSubtractsUpdates(t *testing.T) {
	s := newServer(nodetest.NewCluster(t, 1, 1).Aggregators[0], nil, new(stateFiles))
	for stallTime, isCollected := range map[time.Duration]bool{time.Hour: true, 5 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			s.peers.httpClient.Transport = subtractingPeer{time.Now(), stallTime}
			responses := s.environment.CollectShares(t.Context(), []coordinator.CollectCall{{
				Peer: view.Peer{Name: "peer", PeerAddress: "peer"}, Request: new(fedfencev1.CollectRequest), Timeout: time.Second, MaxDuration: 25 * time.Second,
			}})
			require.Equal(t, isCollected, responses[0] != nil, "stall after %v", stallTime)
		})
	}
}

// syncingReplica answers StageModel after syncTime, and a keepalive after keepaliveTime.
type syncingReplica struct{ syncTime, keepaliveTime time.Duration }

func (r syncingReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	delay := r.syncTime
	if request.Method == http.MethodOptions {
		delay = r.keepaliveTime
	}
	if err := timeutil.Sleep(request.Context(), delay); err != nil {
		return nil, err
	}
	return slowPeer{response: &fedfencev1.StageModelResponse{Holder: new(fedfencev1.ModelHolder)}}.RoundTrip(request)
}

func TestStagingWaitsForASlowDiskButNotForASilentReplica(t *testing.T) {
	s := newServer(nodetest.NewCluster(t, 1, 1).Aggregators[0], nil, new(stateFiles))
	for replica, maxDuration := range map[syncingReplica]time.Duration{
		{6 * time.Second, 0}: 6 * time.Second, {time.Hour, 0}: 10 * time.Second, {time.Hour, time.Hour}: 2 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			s.ledger.httpClient.Transport = replica
			startTime := time.Now()
			_, err := s.ledger.stageModel(t.Context(), []*fedfencev1.Member{{Address: "replica", Voter: true}}, node.Timeouts{}, new(fedfencev1.StageModelRequest))
			require.Equal(t, replica.syncTime == time.Hour, err != nil, "%+v: %v", replica, err)
			require.LessOrEqual(t, time.Since(startTime), maxDuration)
		})
	}
}
