package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

func TestAggregatorIsOutOfServiceWhileAnOperationIsBlocked(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	synctest.Test(t, func(t *testing.T) {
		s := newServer(config, nil, new(stateFiles))
		s.ledger.httpClient.Transport = slowPeer{response: &fedfencev1.HeartbeatResponse{
			Aggregators: []*fedfencev1.AggregatorPresence{{Name: config.Name, PeerAddress: config.PeerAddress}},
		}}
		require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1))}))
		go s.runHeartbeats(t.Context())
		ctx, cancel := context.WithCancel(t.Context())
		finish := s.watchUncanceledCall(ctx, "the call")
		time.Sleep(time.Minute)
		require.NoError(t, s.checkReadiness(), "a call that makes progress keeps its context")

		cancel()
		time.Sleep(operationTimeout + view.FreshnessBound + view.HeartbeatInterval)
		require.ErrorContains(t, s.checkReadiness(), "the call has been blocked")
		require.Nil(t, s.newHeartbeatRequest().GetPresence())
		_, refusal := s.aggregator.CheckAdmission()
		require.NotNil(t, refusal)

		finish()
		time.Sleep(2 * view.HeartbeatInterval)
		require.NoError(t, s.checkReadiness())
		require.NotNil(t, s.newHeartbeatRequest().GetPresence())
	})
}
