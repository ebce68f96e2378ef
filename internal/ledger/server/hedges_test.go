package server

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReplicaAcceptsOneHedgeForTenConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	countHandshakes := func(attemptCount int, protocols ...string) (count int) {
		for range attemptCount {
			// The test sends nothing, so it needs no authenticated server.
			if conn, err := tls.Dial("tcp", c.Ledgers[0].Address, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}); err == nil {
				count++
				_ = conn.Close()
			}
		}
		return count
	}
	require.Less(t, countHandshakes(101, "http/1.1", protocol.HedgeALPN), 101)
	require.Equal(t, 100, countHandshakes(100, "http/1.1"))
	// The replicas' own connections earn credit too.
	require.InDelta(t, 12, countHandshakes(50, "http/1.1", protocol.HedgeALPN), 2)
}
