package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestWaitsForABusyConnectionOnlyAsLongAsAHandshakeTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var device Device
		device.link.roundTrip.Store(int64(time.Second))
		busy, other := new(server), new(server)
		busy.Name = "busy"
		measureWait := func(target *server, busyTime time.Duration) time.Duration {
			first, startTime := device.startRequest(&attemptContext{Context: t.Context(), server: busy, link: &device.link}), time.Now()
			require.Equal(t, "busy", device.findConnectedServer())
			time.AfterFunc(busyTime, func() { device.finishRequest(first) })
			device.finishRequest(device.startRequest(&attemptContext{Context: t.Context(), server: target, link: &device.link}))
			return time.Since(startTime)
		}
		require.Equal(t, time.Second, measureWait(busy, time.Second))
		require.Equal(t, 2*time.Second+serverDelay, measureWait(busy, time.Minute))
		require.Zero(t, measureWait(other, time.Second))
		require.Empty(t, device.findConnectedServer())
	})
}
