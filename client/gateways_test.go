package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func addTenGateways(cluster protocol.Cluster) *protocol.Cluster {
	for index := range 10 {
		cluster.Gateways = append(cluster.Gateways, protocol.Server{Name: fmt.Sprint("gateway-", index), Address: fmt.Sprint("gateway.invalid:", 1+index)})
	}
	return &cluster
}

// handshakeOnlyConn discards everything after the ClientHello, so its request is never answered.
type handshakeOnlyConn struct {
	net.Conn
	hasWritten atomic.Bool
}

func (c *handshakeOnlyConn) Write(data []byte) (int, error) {
	if c.hasWritten.Swap(true) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestWriteReachesVotersBehindFailedGatewaysButNotBehindBusyOnes(t *testing.T) {
	t.Parallel()
	cluster := addTenGateways(*startMockExchange(t).cluster)
	for _, areBusy := range []bool{true, false} {
		ctx, cancel := context.WithCancel(t.Context())
		var mutex sync.Mutex
		var dialsVoter []bool
		c, err := client.New(cluster, client.Options{AttemptTimeout: 500 * time.Millisecond, Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if dialsVoter = append(dialsVoter, !strings.HasPrefix(address, "gateway")); len(dialsVoter) == 4 {
				cancel()
			}
			if !areBusy {
				return nil, syscall.ECONNREFUSED
			}
			conn, err := net.Dial("tcp", cluster.Ledgers[0].Address)
			return &handshakeOnlyConn{Conn: conn}, err
		}})
		require.NoError(t, err)
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
		cancel()
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, !areBusy, slices.Contains(dialsVoter, true))
	}
}

func TestWriteReachesVotersAfterBusyGatewaysFail(t *testing.T) {
	cluster := addTenGateways(*startMockExchange(t).cluster)
	// Three gateways shed a connection, and then all are stopped.
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		var hasDialedVoter atomic.Bool
		c, err := client.New(cluster, client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if !strings.HasPrefix(address, "gateway") {
				hasDialedVoter.Store(true)
			}
			if dialCount.Add(1) > 3 {
				return nil, syscall.ECONNREFUSED
			}
			local, remote := net.Pipe()
			time.AfterFunc(600*time.Millisecond, func() { _ = remote.Close() })
			return local, nil
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
		require.Error(t, err)
		require.True(t, hasDialedVoter.Load())
	})
}
