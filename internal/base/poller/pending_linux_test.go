package poller

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
			for l.pending.hasBacklog = true; !l.pending.dropsRequests; l.admitConnections(0) {
				require.NoError(t, dial(net.Dialer{Timeout: time.Minute}))
			}
			require.Error(t, dial(net.Dialer{Timeout: 200 * time.Millisecond}))
			require.NoError(t, dial(net.Dialer{Timeout: time.Minute, Control: netconn.MarkPriority}))

			l.admitConnections(1000)
			require.NoError(t, dial(net.Dialer{Timeout: time.Minute}))
		})
	}
}
