package server

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestMirrorStreamOfASilentOriginTimesOut(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	s, tlsConfig := newServer(config, nil, new(stateFiles)), config.NewServerTLSConfig()
	origin := pki.Identity{Role: pki.RoleAggregator, Name: "aggregator-1"}
	defer config.WatchRevocation(origin, func() {})() // Creates the origin's shared context outside the bubble.
	synctest.Test(t, func(t *testing.T) {
		originSocket, socket := net.Pipe()
		defer originSocket.Close()
		go s.serveMirrorStream(tls.Server(socket, tlsConfig), origin)
		time.Sleep(netconn.StallTimeout)
		synctest.Wait()
		require.True(t, s.streams.serving.TryLock(), "serveMirrorStream has not returned")
	})
}
