package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestUnreadStreamEndsBesideOtherCallsOnItsConnection(t *testing.T) {
	t.Parallel()
	s, patient := startSingleReplica(t)
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	httpServer, err := s.newHTTPServer(t.Context(), s.node)
	require.NoError(t, err)
	go func() { _ = httpServer.ServeListener(listener) }()
	defer httpServer.Close()

	client := patient.c.NewHTTPClient(t, pki.RoleAuditor, pki.RoleLedger)
	client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	auditor := newServices(client, "https://"+listener.Addr().String())
	stream, err := auditor.ExportRecords(t.Context(), new(fedfencev1.ExportRecordsRequest))
	require.NoError(t, err)
	defer stream.Close()
	patient.c.waitUntil(func() bool { return s.activeCount.Load() == 1 })
	patient.c.waitUntil(func() bool {
		isEnded := s.activeCount.Load() == 0
		_, err := auditor.GetClusterInfo(t.Context(), new(fedfencev1.GetClusterInfoRequest))
		return isEnded && err == nil
	})
	require.False(t, stream.Receive())
	require.Error(t, stream.Err())
}
