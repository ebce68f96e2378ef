package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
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
	for gatewayCount, expectedMs := range map[int]int64{1: 20, 2: 1500, 3: 1500, 4: 3500, 10: 3500} {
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

// newBusyGatewayDial returns the dial of a gateway that leaves every write pending. It answers a probe with the
// configuration or the error that answerProbe returns for the virtual time since the first dial.
func newBusyGatewayDial(answerProbe func(elapsed time.Duration, conn net.Conn) (*tls.Config, error)) func() (net.Conn, error) {
	getStartTime := sync.OnceValue(time.Now)
	return func() (net.Conn, error) {
		local, remote := net.Pipe()
		elapsed := time.Since(getStartTime())
		config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if slices.Equal(hello.SupportedProtos, []string{protocol.ProbeALPN}) {
				return answerProbe(elapsed, remote)
			}
			return waitForClose(remote)
		}}
		go func() { _ = tls.Server(remote, config).Handshake() }()
		return local, nil
	}
}

func waitForClose(conn net.Conn) (*tls.Config, error) {
	_, _ = io.Copy(io.Discard, conn)
	return nil, net.ErrClosed
}

func confirmLeader(time.Duration, net.Conn) (*tls.Config, error) {
	return nil, errors.New("the gateway reaches a leader")
}

func denyLeader(time.Duration, net.Conn) (*tls.Config, error) {
	return &tls.Config{NextProtos: []string{"http/1.1"}}, nil
}

func TestOverdueWriteStaysAtBusyGatewaysThatReachALeaderForNineProbes(t *testing.T) {
	dialTimes := listVoterDialTimes(t, 10, newBusyGatewayDial(confirmLeader), dialSilentServer)
	require.Len(t, dialTimes, 2)
	require.Equal(t, (750+8*2500+3500)*time.Millisecond, dialTimes[0])
}

func TestWriteStaysAtGatewaysThatShedConnectionsAndReachALeader(t *testing.T) {
	dialBusyGateway := newBusyGatewayDial(confirmLeader)
	dialTimes := listVoterDialTimes(t, 10, func() (net.Conn, error) {
		conn, err := dialBusyGateway()
		time.AfterFunc(600*time.Millisecond, func() { _ = conn.Close() })
		return conn, err
	}, dialSilentServer)
	require.Greater(t, dialTimes[0], 6*time.Second)
}

func TestWriteReachesTheVotersWithin3500MsOfTheLastConfirmedProbe(t *testing.T) {
	for name, answerLater := range map[string]func(time.Duration, net.Conn) (*tls.Config, error){
		"partitioned from the voters": denyLeader,
		"paused":                      func(_ time.Duration, conn net.Conn) (*tls.Config, error) { return waitForClose(conn) },
	} {
		// Probes start after 0.75 s, and then every 2.5 s.
		for failureTime, expectedMs := range map[time.Duration]int64{0: 3500, 11 * time.Second: 14250} {
			dialTimes := listVoterDialTimes(t, 10, newBusyGatewayDial(func(elapsed time.Duration, conn net.Conn) (*tls.Config, error) {
				if elapsed < failureTime {
					return confirmLeader(elapsed, conn)
				}
				return answerLater(elapsed, conn)
			}), dialSilentServer)
			require.Len(t, dialTimes, 2, "the gateways are %s from %v", name, failureTime)
			require.Equal(t, expectedMs, dialTimes[0].Milliseconds())
			// The second voter replaces the second gateway, whose attempt lasts 3.5 s, after a delay of at most 0.5 s.
			require.LessOrEqual(t, dialTimes[1]-dialTimes[0], 4*time.Second)
		}
	}
}

func TestWriteStopsDialingVotersOnceItsGatewayHasALeaderAgain(t *testing.T) {
	dialTimes := listVoterDialTimes(t, 10, newBusyGatewayDial(func(elapsed time.Duration, conn net.Conn) (*tls.Config, error) {
		if elapsed < 9*time.Second {
			return denyLeader(elapsed, conn)
		}
		return confirmLeader(elapsed, conn)
	}), dialStoppedServer)
	require.NotEmpty(t, dialTimes)
	require.False(t, slices.ContainsFunc(dialTimes, func(dialTime time.Duration) bool { return dialTime > 13*time.Second && dialTime < 24*time.Second }))
}
