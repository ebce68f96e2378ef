package server

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRecoveringReplicaUsesPositionOfAggregator(t *testing.T) {
	c := startCluster(t)
	position := c.getPosition()
	for _, stopNode := range c.stopFuncs {
		stopNode()
	}
	restartUntil := func(index int, expectedState string) {
		c.restartNode(index)
		c.waitUntil(func() bool {
			response, err := c.connectAs(pki.RoleOperator, index).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
			return err == nil && strings.Contains(response.GetStatus().GetRecoveryState(), expectedState)
		})
	}
	restartUntil(0, "waiting for a majority")
	_, err := c.connectAs(pki.RoleAggregator, 0).Heartbeat(c.ctx, &fedfencev1.HeartbeatRequest{KnownPosition: position + 100})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
	restartUntil(1, "an aggregator has seen entries beyond every reachable log")
}

func TestStoppedReplicaDetectsWhetherTheOthersAreAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	hasMajority := func() bool {
		return detectOtherMajority(c.Ledgers[0], []string{c.Ledgers[1].Address, c.Ledgers[2].Address})
	}
	c.stopFuncs[0]()
	c.waitUntil(hasMajority)
	c.stopFuncs[1]()
	require.False(t, hasMajority())
}
