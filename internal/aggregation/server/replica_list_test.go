package server

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

func TestAggregatorFindsReplacedAndMovedReplicas(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	directory := filepath.Dir(config.KnownMembersPath)
	// With an ended context, runReplicaList makes one pass.
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	s := newServer(config, nil, new(stateFiles))
	requireReplica := func(address string) {
		s.runReplicaList(ended)
		require.True(t, slices.ContainsFunc(s.ledger.replicas, func(r *replica) bool { return r.address == address }), address)
	}
	require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{Position: new(uint64)}))
	s.view.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Members: []*fedfencev1.Member{{Name: "ledger-3", Address: "127.0.0.1:1"}}}, time.Now().Add(time.Hour), time.Now())
	s.runReplicaList(ended)

	config, err := node.LoadConfig(directory)
	require.NoError(t, err)
	s = newServer(config, nil, new(stateFiles))
	requireReplica("127.0.0.1:1")

	config.Cluster.Ledgers[0].Address = "127.0.0.1:2"
	require.NoError(t, jsonfile.WriteValue(filepath.Join(directory, node.ClusterFileName), config.Cluster, 0o600))
	requireReplica("127.0.0.1:2")
}
