package generator

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
)

func TestPatientReachesAnotherSiteWithItsRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := siteLinks{"remote": slowlink.New(200*time.Millisecond, 0)}.wrapDialer(func(context.Context, string, string) (net.Conn, error) {
			local, server := net.Pipe()
			go func() { _, _ = io.Copy(server, server) }()
			return local, nil
		})
		measureCall := func(ctx context.Context, address string) time.Duration {
			start := time.Now()
			conn, err := dial(ctx, "tcp", address)
			require.NoError(t, err)
			_, err = conn.Write([]byte{1})
			require.NoError(t, err)
			_, err = conn.Read(make([]byte, 1))
			require.NoError(t, err)
			require.NoError(t, conn.Close())
			return time.Since(start)
		}
		require.Zero(t, measureCall(t.Context(), "local"))
		require.Equal(t, 400*time.Millisecond, measureCall(t.Context(), "remote"), "the handshake and the call take a round trip each")
		slowContext := context.WithValue(t.Context(), linkContextKey{}, slowlink.New(time.Second, 0))
		require.Equal(t, 2400*time.Millisecond, measureCall(slowContext, "remote"))
		time.Sleep(time.Minute) // Delivers the ends of the streams.
	})
}
