package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

func TestSenderKeepsOneConnectionAfterSlowOrLostHandshakes(t *testing.T) {
	for name, link := range map[string]struct{ roundTrip, partitionDuration time.Duration }{
		"long round trip": {roundTrip: 1600 * time.Millisecond},
		"partition":       {roundTrip: time.Millisecond, partitionDuration: 13500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				var connectionCount atomic.Int64
				dialPeer := func(ctx context.Context, _ string) (net.Conn, error) {
					delay := 2 * link.roundTrip
					if time.Since(startTime) < link.partitionDuration {
						delay = time.Hour
					}
					if err := timeutil.Sleep(ctx, delay); err != nil {
						return nil, err
					}
					connectionCount.Add(1)
					local, remote := net.Pipe()
					go func() { _, _ = io.Copy(io.Discard, remote) }()
					go func() {
						for delay := link.roundTrip; timeutil.Sleep(t.Context(), delay) == nil; delay = keepaliveInterval {
							_, _ = remote.Write([]byte{0})
						}
					}()
					return local, nil
				}
				transport := New(dialPeer, func(timeout time.Duration) time.Duration { return timeout }, slog.New(slog.DiscardHandler))
				defer transport.Close()
				for _, elapsed := range []time.Duration{link.partitionDuration + 2*link.roundTrip + time.Second, time.Minute} {
					for time.Since(startTime) < elapsed {
						transport.SendEnvelope("peer", &peerv1.Envelope{})
						time.Sleep(redialInterval)
					}
					require.EqualValues(t, 1, connectionCount.Load(), "connections after %v", elapsed)
				}
			})
		})
	}
}
