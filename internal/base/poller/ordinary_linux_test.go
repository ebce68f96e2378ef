package poller

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestRevocationsPassNewerReadsWhichKeepAShare(t *testing.T) {
	var q ordinaryQueue
	for _, class := range []admission.Class{admission.Revocation, admission.ConsentWrite, admission.Read} {
		for range 100 {
			q.addConnection(class, pendingConnection{descriptor: int(class), acceptTime: time.Now()})
		}
	}
	var admittedCounts [admission.ClassCount]int
	for range 44 {
		q.admitNewest(1, time.Now(), func(class int) int { admittedCounts[class]++; return 1 })
	}
	require.Equal(t, [admission.ClassCount]int{admission.Revocation: 32, admission.ConsentWrite: 8, admission.Read: 4}, admittedCounts)
	require.Equal(t, 300-44, q.countConnections())
}

func TestLagDefersNoWrite(t *testing.T) {
	var q ordinaryQueue
	now := time.Now()
	for _, class := range []admission.Class{admission.Revocation, admission.ConsentWrite, admission.Read} {
		q.addConnection(class, pendingConnection{descriptor: int(class), acceptTime: now})
	}
	var admitted []admission.Class
	q.admitNewest(3, now.Add(-maxLagDelay), func(class int) int { admitted = append(admitted, admission.Class(class)); return 1 })
	require.Equal(t, []admission.Class{admission.Revocation, admission.ConsentWrite}, admitted)
}

func TestFullQueueRefusesAReadBeforeAnOlderRevocationAndNamesADelay(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var class admission.Class
	l := &loop{listener: netconn.GetDescriptor(listener), coreCount: 1, config: Config{MaxConnectionCount: 1, Interactive: &Interactive{
		MaxPendingCount: 10, ClaimsPriority: func([]byte) bool { return false }, GetClass: func([]byte) admission.Class { return class },
		FormatRefusal: func(retryDelay time.Duration) []byte { return []byte(retryDelay.String()) },
	}}}
	defer l.pending.closeConnections()
	var clients []net.Conn
	for _, class = range []admission.Class{admission.Revocation, admission.Read, admission.Read} {
		clients = append(clients, dialAndSendByte(t, listener.Addr().String()))
		require.Eventually(t, func() bool {
			l.pending.hasBacklog = true
			l.acceptPendingConnections(1, 0)
			return l.pending.countConnections() == len(clients)
		}, time.Minute, time.Millisecond)
	}
	l.pending.pacer.RefillTokens(time.Now(), 0)
	now := time.Now().Add(minPendingTime)
	for i, expected := range []string{"1.0005s", "1.001s"} {
		require.True(t, l.refuseOldest(now))
		refusal, err := io.ReadAll(clients[1+i])
		require.NoError(t, err)
		require.Equal(t, expected, string(refusal))
	}
	require.Len(t, l.pending.ordinary.classes[admission.Revocation].connections, 1)
}

func TestQueueNoticesFollowOnlyABacklogThatOtherServersShare(t *testing.T) {
	for isShared, expectedNoticeCount := range map[bool]int{true: sampleStride - 1, false: 0} {
		var q ordinaryQueue
		listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		addConnections := func(acceptTime time.Time, isAbandoned bool) {
			for range sampleStride {
				client := dialAndSendByte(t, listener.Addr().String())
				accepted, err := listener.AcceptTCP()
				require.NoError(t, err)
				t.Cleanup(func() { _ = accepted.Close() })
				if isAbandoned {
					require.NoError(t, client.Close())
					_, _ = io.Copy(io.Discard, accepted)
				}
				q.addConnection(admission.Revocation, pendingConnection{descriptor: netconn.GetDescriptor(accepted), acceptTime: acceptTime})
			}
		}
		now := time.Now()
		addConnections(now.Add(-sampleDelay), !isShared)
		addConnections(now.Add(-noticeDelay), false)
		noticeCount := 0
		for range 2 {
			q.sendQueueNotices(now, func(holdDelay time.Duration) []byte {
				require.Equal(t, 2*sampleStride*time.Second/minRetriesPerSecond, holdDelay)
				noticeCount++
				return []byte{1}
			})
		}
		require.Equal(t, expectedNoticeCount, noticeCount)
	}
}

func TestOnlySmallOutputHasALimitOnRetransmissions(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address, timeoutsMs := listener.Addr().String(), make(chan int, 2)
	// A connection inherits the limit only once the loop has configured the listener.
	isServing := make(chan struct{})
	reportServing := sync.OnceFunc(func() { close(isServing) })
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: 1, StallTimeout: time.Hour, Interactive: &Interactive{MaxPendingCount: 1, ClaimsPriority: func([]byte) bool { return false }},
			ReportLoad: func(Load) { reportServing() },
			NewSession: func(conn *Conn) Session {
				return func() error {
					for range cap(timeoutsMs) {
						_ = conn.sendBytes(make([]byte, maxSmallOutputBytes))
						timeoutMs, _ := unix.GetsockoptInt(conn.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
						timeoutsMs <- timeoutMs
					}
					return io.EOF
				}
			},
		})
	}()
	<-isServing
	dialAndSendByte(t, address)
	require.Equal(t, 6000, <-timeoutsMs)
	require.Zero(t, <-timeoutsMs)
}
