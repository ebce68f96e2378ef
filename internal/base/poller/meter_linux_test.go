package poller

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestStartDelayIncludesTheTimeInTheListenQueue(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	dialAndSendByte(t, listener.Addr().String())
	time.Sleep(200 * time.Millisecond)
	delays := make(chan time.Duration, 1)
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: 1, StallTimeout: time.Hour, Interactive: &Interactive{MaxPendingCount: 1},
			NewSession: func(*Conn) Session { return func() error { return io.EOF } },
			ReportLoad: func(load Load) {
				if load.StartDelay > 0 {
					delays <- load.StartDelay
				}
			},
		})
	}()
	require.Eventually(t, func() bool { return len(delays) > 0 }, time.Minute, time.Millisecond)
	require.Greater(t, <-delays, 100*time.Millisecond)
}
