package poller

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestDownloadCountsOnlyAcknowledgedBytes(t *testing.T) {
	const byteCount = 32 << 20
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	client := dialAndSendByte(t, listener.Addr().String())
	var deliveredBytes, pendingBytes atomic.Int64
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: 1, StallTimeout: time.Hour, IdleTimeout: time.Hour,
			NewSession: func(conn *Conn) Session {
				return func() error {
					conn.TrackDownload(byteCount)
					_, writeErr := conn.Write(make([]byte, byteCount))
					_, readErr := io.Copy(io.Discard, conn)
					return errors.Join(writeErr, readErr, io.EOF)
				}
			},
			ReportLoad: func(load Load) {
				pendingBytes.Store(load.Downloads.PendingBytes)
				deliveredBytes.Add(load.Downloads.DeliveredBytes)
			},
		})
	}()
	require.Eventually(t, func() bool { return deliveredBytes.Load() > 0 && pendingBytes.Load() == 0 }, time.Minute, time.Millisecond,
		"a client that does not read must add no pending bytes")
	require.Less(t, deliveredBytes.Load(), int64(byteCount))
	_, err = io.CopyN(io.Discard, client, byteCount)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return deliveredBytes.Load() == byteCount }, time.Minute, time.Millisecond)
}
