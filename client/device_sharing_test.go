package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

func TestRequestWaitsForABusyConnectionOnlyAsLongAsAHandshakeTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var device Device
		device.link.SetRoundTrip(time.Second)
		busy, other := new(transport.Server), new(transport.Server)
		busy.Name = "busy"
		measureWait := func(target *transport.Server, busyTime time.Duration) time.Duration {
			first, startTime := device.startRequest(&transport.AttemptContext{Context: t.Context(), Server: busy, Link: &device.link}), time.Now()
			require.Equal(t, "busy", device.findConnectedServer())
			time.AfterFunc(busyTime, func() { device.finishRequest(first) })
			device.finishRequest(device.startRequest(&transport.AttemptContext{Context: t.Context(), Server: target, Link: &device.link}))
			return time.Since(startTime)
		}
		require.Equal(t, time.Second, measureWait(busy, time.Second))
		require.Equal(t, 2*time.Second+serverDelay, measureWait(busy, time.Minute))
		require.Zero(t, measureWait(other, time.Second))
		require.Empty(t, device.findConnectedServer())
	})
}
