package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestPooledWriteDoesNotWaitForOneServerWhileAnotherHasAFreeConnection(t *testing.T) {
	cluster := addTenGateways(*startMockExchange(t).cluster)
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		c, err := client.New(cluster, client.Options{
			Connections: client.Pooled, MaxPooledConnections: 1,
			Dial: func(context.Context, string, string) (net.Conn, error) { dialCount.Add(1); return dialSilentServer() },
		})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var writes sync.WaitGroup
		defer writes.Wait()
		defer cancel()
		startWrite := func(options ...client.CallOption) {
			patient := c.NewPatient(protocol.NewID(), generateKey(t))
			writes.Go(func() { _, _ = patient.Revoke(ctx, mockStudy, options...) })
			synctest.Wait()
		}
		startWrite(client.OnlyAt("gateway-0"))
		startWrite(client.StartAt("gateway-0"))
		require.EqualValues(t, 1, dialCount.Load())
		time.Sleep(time.Second)
		require.EqualValues(t, 2, dialCount.Load(), "a queued write tries another server after 0.75 s")

		for range 8 {
			startWrite()
		}
		require.EqualValues(t, 10, dialCount.Load(), "each new write takes a free connection")

		var servers []string
		auditContext, cancelAudit := context.WithTimeout(ctx, 5*time.Second)
		defer cancelAudit()
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).GetAudit(auditContext, client.Observe(func(a client.Attempt) { servers = append(servers, a.Server) }))
		require.Error(t, err)
		require.Contains(t, servers[len(servers)-1], "ledger", "a read leaves the queues of saturated gateways")
	})
}
