package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The first two connections are accepted and closed, as by TCP proxies whose aggregators have stopped. The third reaches a healthy one.
func TestKnownBugDeviceSkipsARoundBehindTwoProxiesOfStoppedAggregators(t *testing.T) {
	mock := startMockExchangeWithAggregators(t, 3)
	var dialCount atomic.Int64
	device := newDialingDevice(t, mock, client.Options{AttemptTimeout: time.Minute, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) <= 2 {
			return dialDecliningServer(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	s := newTestSession(t, device, 1, time.Time{})
	checkIn := func() client.CheckInResult {
		s.SetAppointment(1, protocol.Appointment{RoundMs: 600_000, StandbyToken: []byte("token")}, time.Now())
		return s.runDueCheckIn(t)[0]
	}
	result := checkIn()
	require.Error(t, result.Err, "if the device now reaches the third aggregator, update proxy-hides-stopped-aggregator.md")
	requireRefusal(t, result.Err, protocol.CodeNotDue)
	require.Len(t, result.Attempts, 2)

	result = checkIn()
	require.NoError(t, result.Err)
	result.Selection.Disconnect()
}
