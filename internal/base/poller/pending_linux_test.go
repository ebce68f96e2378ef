package poller

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestLongListenQueueAdmitsOnlyPriorityRequestsUntilItIsEmpty(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := netconn.ListenTCP(t.Context(), address)
			if err != nil {
				t.Skipf("no such loopback address: %v", err)
			}
			defer listener.Close()
			dial := func(dialer net.Dialer) error {
				conn, err := dialer.Dial("tcp", listener.Addr().String())
				if err == nil {
					t.Cleanup(func() { _ = conn.Close() })
					_, err = conn.Write([]byte{1})
				}
				return err
			}
			l := &loop{listener: netconn.GetDescriptor(listener), coreCount: 1, config: Config{
				Interactive: &Interactive{MaxPendingCount: 1000, ClaimsPriority: func([]byte) bool { return false }},
			}}
			defer l.pending.closeConnections()
			for l.pending.hasBacklog = true; l.readBacklog() <= shortBacklogPerCore+1; l.admitConnections(0) {
				require.NoError(t, dial(net.Dialer{Timeout: time.Minute, Control: netconn.MarkPriority}))
			}
			l.admitConnections(0)
			require.False(t, l.pending.dropsRequests, "marked requests exclude no others while the pending queue has room")

			descriptor, errno := l.acceptDescriptor()
			require.Zero(t, errno)
			l.queueConnection(pendingConnection{descriptor: descriptor, acceptTime: time.Now()})
			l.config.Interactive.MaxPendingCount = 1
			l.admitConnections(0)
			require.Error(t, dial(net.Dialer{Timeout: 200 * time.Millisecond}))
			require.NoError(t, dial(net.Dialer{Timeout: time.Minute, Control: netconn.MarkPriority}))

			l.config.Interactive.MaxPendingCount = 1000
			l.admitConnections(1000)
			require.NoError(t, dial(net.Dialer{Timeout: time.Minute}))
		})
	}
}

func TestFullPendingQueueClosesTheOldestAndServesTheNewest(t *testing.T) {
	// Each session holds the only slot until the test releases it, so none is evicted.
	release := make(chan struct{})
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address, accepted := listener.Addr().String(), make(chan struct{}, 4)
	defer close(release)
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: 1, StallTimeout: time.Hour,
			Interactive: &Interactive{MaxPendingCount: 2, ClaimsPriority: func([]byte) bool { accepted <- struct{}{}; return false }},
			NewSession: func(conn *Conn) Session {
				_, _ = conn.Write([]byte{1})
				_ = conn.Flush()
				return func() error { <-release; return io.EOF }
			},
		})
	}()
	require.NoError(t, readByte(dialAndSendByte(t, address), time.Minute))
	pending := make([]net.Conn, cap(accepted))
	for i := range pending {
		pending[i] = dialAndSendByte(t, address)
		<-accepted
	}
	require.ErrorIs(t, readByte(pending[0], time.Minute), syscall.ECONNRESET)
	require.ErrorIs(t, readByte(pending[1], time.Minute), syscall.ECONNRESET)
	for _, conn := range slices.Backward(pending[2:]) {
		release <- struct{}{}
		require.NoError(t, readByte(conn, time.Minute))
	}
}

func TestCongestedLinkKeepsConnectionsPendingAndFreesAbandonedOnes(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	l := &loop{listener: netconn.GetDescriptor(listener), coreCount: 1, config: Config{MaxConnectionCount: 100, Interactive: &Interactive{
		MaxPendingCount: 2, ClaimsPriority: func([]byte) bool { return false }, GetQueueDelay: func() time.Duration { return time.Second },
	}}}
	defer l.pending.closeConnections()
	// Slots are free, but the pacer has no tokens for the duration of the test.
	l.pending.pacer.RefillTokens(time.Now(), 0)
	l.pending.pacer.TakeTokens(1 << 40)
	first := dialAndSendByte(t, address)
	dialAndSendByte(t, address)
	require.Eventually(t, func() bool {
		l.pending.hasBacklog = true
		return l.admitConnections(10) == 0 && l.pending.countConnections() == 2
	}, time.Minute, time.Millisecond)
	require.False(t, l.pending.dropsRequests, "only an accepted connection can get a retry delay")

	require.NoError(t, first.Close())
	require.Eventually(t, func() bool {
		l.pending.ordinary.closeAbandonedConnections()
		return l.admitConnections(10) == 0 && l.pending.countConnections() == 1
	}, time.Minute, time.Millisecond)
}

func TestLaggingServerDefersReads(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: 10, StallTimeout: time.Hour,
			Interactive: &Interactive{
				MaxPendingCount: 10, ClaimsPriority: func([]byte) bool { return false }, IsLagging: func() bool { return true },
				GetClass: func([]byte) admission.Class { return admission.Read },
			},
			NewSession: func(conn *Conn) Session {
				return func() error {
					_, err := conn.Write([]byte{1})
					return errors.Join(err, conn.Flush(), io.EOF)
				}
			},
		})
	}()
	startTime := time.Now()
	require.NoError(t, readByte(dialAndSendByte(t, listener.Addr().String()), time.Minute))
	require.GreaterOrEqual(t, time.Since(startTime), maxLagDelay)
}

func TestServerWithABacklogStartsConnectionsAtItsMinimumRate(t *testing.T) {
	const connectionCount = 40
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var clients []net.Conn
	for range connectionCount {
		clients = append(clients, dialAndSendByte(t, listener.Addr().String()))
	}
	startTime := time.Now()
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: connectionCount, StallTimeout: time.Hour,
			Interactive: &Interactive{MaxPendingCount: connectionCount, ClaimsPriority: func([]byte) bool { return false }, HasBacklog: func() bool { return true }},
			NewSession: func(conn *Conn) Session {
				return func() error {
					_, err := conn.Write([]byte{1})
					return errors.Join(err, conn.Flush(), io.EOF)
				}
			},
		})
	}()
	for _, client := range clients {
		require.NoError(t, readByte(client, time.Minute))
	}
	require.GreaterOrEqual(t, time.Since(startTime), (connectionCount-1)*backlogAdmissionInterval)
}
