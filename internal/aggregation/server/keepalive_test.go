package server

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

type trafficCounts struct{ connections, handlerCalls atomic.Int64 }

func startCountingServer(t *testing.T, config *node.Config) (address string, counts *trafficCounts) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	counts = new(trafficCounts)
	server := &http.Server{
		TLSConfig: config.NewServerTLSConfig(),
		Handler:   http.HandlerFunc(func(http.ResponseWriter, *http.Request) { counts.handlerCalls.Add(1) }),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				counts.connections.Add(1)
			}
		},
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String(), counts
}

func TestKeepalivesOpenTheConnectionsThatAPublicationUses(t *testing.T) {
	cluster := nodetest.NewCluster(t, 3, 2)
	replicaAddress, replicaCounts := startCountingServer(t, cluster.Ledgers[1])
	peerAddress, peerCounts := startCountingServer(t, cluster.Aggregators[1])
	s := newServer(cluster.Aggregators[0], nil, new(stateFiles))
	s.view.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
		Members:     []*fedfencev1.Member{{Address: replicaAddress, Voter: true}},
		Aggregators: []*fedfencev1.AggregatorPresence{{Name: cluster.Aggregators[1].Name, PeerAddress: peerAddress}},
	}, time.Now(), time.Now())
	requireCounts := func(expectedHandlerCalls int64) {
		t.Helper()
		for _, counts := range []*trafficCounts{replicaCounts, peerCounts} {
			require.EqualValues(t, 1, counts.connections.Load())
			require.Equal(t, expectedHandlerCalls, counts.handlerCalls.Load())
		}
	}

	s.sendKeepalives(t.Context())
	s.sendKeepalives(t.Context())
	requireCounts(0)

	// The servers' empty replies are irrelevant.
	_, _ = s.ledger.getReplica(replicaAddress).rounds.StageModel(t.Context(), new(fedfencev1.StageModelRequest))
	_, _ = s.peers.getClient(s.view.GetPresence().Aggregators[0]).Collect(t.Context(), new(fedfencev1.CollectRequest))
	requireCounts(1)
}
