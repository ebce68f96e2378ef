package server

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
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

func TestAggregatorThatIsNotReadyIsProbedWhileItAnswers(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	synctest.Test(t, func(t *testing.T) {
		s := newServer(cluster.Aggregators[0], nil, new(stateFiles))
		startTime := time.Now()
		runProbes := func(keepaliveTime time.Duration) (silence time.Duration) {
			s.peers.httpClient.Transport = syncingReplica{keepaliveTime: keepaliveTime}
			for range 10 {
				time.Sleep(view.HeartbeatInterval)
				s.view.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{
					{Name: "peer", PeerAddress: "peer", AgeMs: uint32((time.Since(startTime) + 2*time.Second).Milliseconds())},
				}}, time.Now(), time.Now())
				s.sendKeepalives(t.Context())
			}
			return time.Since(s.links.GetActivityTime("peer"))
		}
		for range 5 {
			require.Zero(t, runProbes(0))
		}
		require.Greater(t, runProbes(time.Hour), coordinator.HolderSilenceTimeout)
		require.Greater(t, runProbes(0), coordinator.HolderSilenceTimeout)
	})
}

func TestProbesOfHealthyNodesDoNotGrowWithTheirNumber(t *testing.T) {
	const nodeCount, failedName, healthyProbeCount = 50, "7", 2
	var schedule probeSchedule
	runInterval := func() (names []string) {
		var targets []probeTarget
		for index := range nodeCount {
			targets = append(targets, probeTarget{name: strconv.Itoa(index)})
		}
		for _, target := range schedule.selectTargets(targets) {
			if names = append(names, target.name); target.name != failedName {
				schedule.recordAnswer(target.name)
			}
		}
		return names
	}
	require.Len(t, runInterval(), nodeCount)
	probedNames := make(map[string]bool)
	for range nodeCount / healthyProbeCount {
		names := runInterval()
		require.Len(t, names, healthyProbeCount+1)
		require.Contains(t, names, failedName)
		for _, name := range names {
			probedNames[name] = true
		}
	}
	require.Len(t, probedNames, nodeCount)
	schedule.recordCall("49", context.DeadlineExceeded)
	require.Contains(t, runInterval(), "49")
}

// causeContext reports the cause of its cancellation as its error.
type causeContext struct{ context.Context }

func (c causeContext) Err() error { return context.Cause(c.Context) }

func TestUnansweredProbeClosesItsConnection(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	address, counts := startCountingServer(t, cluster.Aggregators[1])
	s := newServer(cluster.Aggregators[0], nil, new(stateFiles))
	target := probeTarget{s.peers.httpClient, "peer", address}
	s.probeNode(t.Context(), target)
	// The deadline passes once the probe has its connection.
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	s.probeNode(httptrace.WithClientTrace(causeContext{ctx}, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cancel(context.DeadlineExceeded) }}), target)
	require.Eventually(t, func() bool {
		return sendKeepalive(t.Context(), target.client, address) == nil && counts.connections.Load() == 2
	}, time.Minute, 10*time.Millisecond)
}
