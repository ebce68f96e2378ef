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

// The first connection is accepted and closed, as by a TCP proxy whose aggregator has stopped. Any later one would succeed.
func TestDeviceFailsOverFromAProxyThatClosesTheConnection(t *testing.T) {
	var dialCount atomic.Int64
	device := newDialingDevice(t, startMockExchange(t), client.Options{AttemptTimeout: time.Minute, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) == 1 {
			return dialDecliningServer(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	s := newTestSession(t, device, 1, time.Time{})
	s.SetAppointment(1, protocol.Appointment{Aggregator: "aggregator-0", RoundMs: 600_000, StandbyToken: []byte("token")}, time.Now())
	result := s.runDueCheckIn(t)[0]
	require.NoError(t, result.Err)
	defer result.Selection.Disconnect()
	require.NotEqual(t, "aggregator-0", result.Selection.Server)
}

func TestOnlyTheFirstDeclineAfterAnAppointmentIsConfirmed(t *testing.T) {
	s := newTestSession(t, newDialingDevice(t, startMockExchange(t), client.Options{AttemptTimeout: time.Minute, Dial: dialDecliningServer}), 1, time.Time{})
	requireAttemptCount := func(expectedCount int) {
		t.Helper()
		result := s.runDueCheckIn(t)[0]
		requireRefusal(t, result.Err, protocol.CodeNotDue)
		require.Len(t, result.Attempts, expectedCount)
	}
	for range 2 {
		s.SetAppointment(1, protocol.Appointment{RoundMs: 1, StandbyToken: []byte("token")}, time.Now())
		requireAttemptCount(2)
		time.Sleep(s.getNextDelay(time.Now()))
		requireAttemptCount(1)
	}
	s.SetAppointment(1, protocol.Appointment{RoundMs: 60_000, FallbackMs: 600_000, StandbyToken: []byte("token")}, time.Now())
	requireAttemptCount(1)
}
