package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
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
