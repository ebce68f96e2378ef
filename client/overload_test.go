package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// dialOverloadedServer returns a connection on which an overload notice follows the ClientHello after 600 ms.
func dialOverloadedServer(retryDelay time.Duration) (net.Conn, error) {
	local, remote := net.Pipe()
	go func() { _, _ = remote.Read(make([]byte, 4096)) }()
	time.AfterFunc(600*time.Millisecond, func() {
		_, _ = remote.Write(protocol.FormatOverloadNotice(retryDelay))
		_ = remote.Close()
	})
	return local, nil
}

func TestWriteReturnsAtTheTimeOfAnOverloadNotice(t *testing.T) {
	dialTimes := listDialTimes(t, 20*time.Second, func(context.Context) (net.Conn, error) { return dialOverloadedServer(4 * time.Second) })
	const hedgeTime, period = 20 * time.Millisecond, 4600 * time.Millisecond
	require.Equal(t, []time.Duration{0, hedgeTime, hedgeTime + period, hedgeTime + 2*period, hedgeTime + 3*period, hedgeTime + 4*period}, dialTimes)
}

func TestOverloadNoticesDelayAWriteByAtMostItsAgePlusAMinute(t *testing.T) {
	dialTimes := listDialTimes(t, 10*time.Minute, func(context.Context) (net.Conn, error) { return dialOverloadedServer(24 * time.Hour) })
	require.InDelta(t, 5, len(dialTimes), 1)
	for i, previous := range dialTimes[:len(dialTimes)-1] {
		require.LessOrEqual(t, dialTimes[i+1], 2*(previous+600*time.Millisecond)+time.Minute)
	}
}

func TestOneOverloadNoticeDelaysAWriteByAtMostItsAgePlusFiveSeconds(t *testing.T) {
	var dialCount atomic.Int64
	dialTimes := listDialTimes(t, 20*time.Second, func(context.Context) (net.Conn, error) {
		if dialCount.Add(1) == 1 {
			return dialOverloadedServer(24 * time.Hour)
		}
		return dialStoppedServer()
	})
	require.Greater(t, len(dialTimes), 10)
	for i, previous := range dialTimes[:len(dialTimes)-1] {
		// The notice arrives at an age of 600 ms, and its delay starts then.
		require.LessOrEqual(t, dialTimes[i+1]-previous, 2*600*time.Millisecond+5*time.Second)
	}
}

func TestQueueNoticePostponesTheSecondConnection(t *testing.T) {
	for closeDelay, expected := range map[time.Duration][2]float64{time.Hour: {8, 8.1}, 5 * time.Second: {5, 9}} {
		dialTimes := listDialTimes(t, 40*time.Second, func(context.Context) (net.Conn, error) {
			local, remote := net.Pipe()
			go func() {
				_, _ = remote.Read(make([]byte, 4096))
				_, _ = remote.Write(protocol.FormatQueueNotice(20 * time.Second))
			}()
			time.AfterFunc(closeDelay, func() { _ = remote.Close() })
			return local, nil
		})
		require.GreaterOrEqual(t, dialTimes[1].Seconds(), expected[0])
		require.LessOrEqual(t, dialTimes[1].Seconds(), expected[1])
	}
}

func TestDialTimeoutsSlowAWriteOnlyWhileSomeDialsAreAnsweredLate(t *testing.T) {
	listTimes := func(isAnswered func(dialCount int64) bool) []time.Duration {
		var dialCount atomic.Int64
		return listDialTimes(t, 10*time.Minute, func(ctx context.Context) (net.Conn, error) {
			if isAnswered(dialCount.Add(1)) {
				time.Sleep(time.Second)
				return dialStoppedServer()
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
	}
	require.Less(t, len(listTimes(func(dialCount int64) bool { return dialCount%3 == 1 })), 60, "a link that loses most packets")
	for _, answerCount := range []int64{0, 1} {
		dialTimes := listTimes(func(dialCount int64) bool { return dialCount <= answerCount })
		require.Greater(t, len(dialTimes), 100)
		for i, previous := range dialTimes[:len(dialTimes)-1] {
			require.LessOrEqual(t, dialTimes[i+1]-previous, 5*time.Second, "an outage after %d late answers", answerCount)
		}
	}
}

func TestWriteLeavesASilentReplicaAfterAnOverloadNotice(t *testing.T) {
	var dialCount atomic.Int64
	dialTimes := listDialTimes(t, 50*time.Second, func(context.Context) (net.Conn, error) {
		if dialCount.Add(1) <= 2 {
			return dialOverloadedServer(3 * time.Second)
		}
		return dialSilentServer()
	})
	require.Equal(t, []time.Duration{3620 * time.Millisecond, 6620 * time.Millisecond}, dialTimes[2:])
}

func TestHandshakeContinuesAfterAQueueNotice(t *testing.T) {
	c := startMockExchange(t).newClient(t, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return prefixedConn{conn, io.MultiReader(bytes.NewReader(protocol.FormatQueueNotice(time.Minute)), conn)}, err
	}})
	_, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, client.MaxAttempts(1))
	require.NoError(t, err)
}

type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func TestHandshakeNamesThePurposeOfACall(t *testing.T) {
	cluster := startMockExchange(t).cluster
	for expectedALPN, call := range map[string]func(context.Context, *client.Patient){
		protocol.RevocationALPN: func(ctx context.Context, p *client.Patient) { _, _ = p.Revoke(ctx, mockStudy, client.MaxAttempts(1)) },
		protocol.ReadALPN:       func(ctx context.Context, p *client.Patient) { _, _ = p.GetAudit(ctx, client.MaxAttempts(1)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			clientHello := make([]byte, 4096)
			c := mustSucceed(client.New(cluster, client.Options{Dial: func(context.Context, string, string) (net.Conn, error) {
				local, remote := net.Pipe()
				go func() {
					_, _ = remote.Read(clientHello)
					_ = remote.Close()
				}()
				return local, nil
			}}))
			call(t.Context(), c.NewPatient(protocol.NewID(), generateKey(t)))
			for _, name := range []string{protocol.RevocationALPN, protocol.ReadALPN} {
				require.Equal(t, name == expectedALPN, bytes.Contains(clientHello, []byte(name)), name)
			}
		})
	}
}
