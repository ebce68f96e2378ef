package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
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

// dialSilentServer is the dial of a paused process: the kernel accepts the connection, and no byte is answered.
func dialSilentServer() (net.Conn, error) {
	local, remote := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	return local, nil
}

func dialStoppedServer() (net.Conn, error) { return nil, syscall.ECONNREFUSED }

func dialSheddingServer() (net.Conn, error) {
	local, remote := net.Pipe()
	time.AfterFunc(600*time.Millisecond, func() { _ = remote.Close() })
	return local, nil
}

// listVoterDialTimes returns the virtual times at which a write dials a voter in its first 50 s.
func listVoterDialTimes(t *testing.T, gatewayCount int, dialGateway, dialVoter func() (net.Conn, error)) (dialTimes []time.Duration) {
	cluster := addTenGateways(*startMockExchange(t).cluster)
	cluster.Gateways = cluster.Gateways[:gatewayCount]
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		startTime := time.Now()
		c, err := client.New(cluster, client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "gateway") {
				return dialGateway()
			}
			mutex.Lock()
			defer mutex.Unlock()
			dialTimes = append(dialTimes, time.Since(startTime))
			return dialVoter()
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
		defer cancel()
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
		require.Error(t, err)
	})
	return dialTimes
}

func TestWriteReachesAMajorityOfTheVotersBehindSilentGateways(t *testing.T) {
	for gatewayCount, expectedMs := range map[int]int64{1: 750, 2: 1500, 3: 1500, 4: 3500, 10: 3500} {
		dialTimes := listVoterDialTimes(t, gatewayCount, dialSilentServer, dialSilentServer)
		require.Len(t, dialTimes, 2, "gatewayCount is %d", gatewayCount)
		require.Equal(t, expectedMs, dialTimes[0].Milliseconds())
		require.Less(t, dialTimes[1], 5*time.Second)
	}
}

func TestWriteReachesAVoterBehindGatewaysThatShedConnections(t *testing.T) {
	dialTimes := listVoterDialTimes(t, 10, dialSheddingServer, dialSilentServer)
	require.NotEmpty(t, dialTimes)
	require.Less(t, dialTimes[0], 3500*time.Millisecond)
}

func TestStoppedGatewaysDoNotDelayTheRetriesAtVoters(t *testing.T) {
	dialTimes := listVoterDialTimes(t, 10, dialStoppedServer, dialStoppedServer)
	require.Greater(t, len(dialTimes), 10)
	for i, previous := range dialTimes[:len(dialTimes)-1] {
		require.LessOrEqual(t, dialTimes[i+1]-previous, 4*time.Second)
	}
}
