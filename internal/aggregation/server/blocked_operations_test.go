package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// startBlockedServer returns a server with a healthy peer, and with a disk operation that blocks until finish.
func startBlockedServer(t *testing.T, config *node.Config) (s *server, finish func()) {
	s = newServer(config, nil, new(stateFiles))
	s.ledger.httpClient.Transport = slowPeer{response: &fedfencev1.HeartbeatResponse{
		Aggregators: []*fedfencev1.AggregatorPresence{{Name: config.Name, PeerAddress: config.PeerAddress}, {Name: "peer"}},
	}}
	require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1))}))
	go s.runHeartbeats(t.Context())
	finish = s.watchdog.StartOperation("the write")
	time.Sleep(time.Minute)
	return s, finish
}

func TestBlockedOperationFailsReadinessAndStopsNoOtherStudy(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	synctest.Test(t, func(t *testing.T) {
		s, finish := startBlockedServer(t, config)
		require.ErrorContains(t, s.checkReadiness(), "the write has been blocked")
		require.NotNil(t, s.newHeartbeatRequest().GetPresence())
		_, refusal := s.aggregator.CheckAdmission()
		require.Nil(t, refusal)

		finish()
		require.NoError(t, s.checkReadiness())
	})
}

func TestKnownBugAggregatorWithAStalledSpillFileKeepsItsStudies(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	synctest.Test(t, func(t *testing.T) {
		s, finish := startBlockedServer(t, config)
		defer finish()
		presence := s.newHeartbeatRequest().GetPresence()
		require.True(t, presence != nil && !presence.GetDeclinesCoordination(), "if its studies now move, update stalled-spill-file-stops-study.md")
	})
}
