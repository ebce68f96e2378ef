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
func TestKnownBugDeviceDoesNotFailOverFromAProxyThatClosesTheConnection(t *testing.T) {
	var dialCount atomic.Int64
	device := newDialingDevice(t, startMockExchange(t), client.Options{AttemptTimeout: time.Minute, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) == 1 {
			return dialDecliningServer(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	s := newTestSession(t, device, 1, time.Time{})
	s.SetAppointment(1, protocol.Appointment{Aggregator: "aggregator-0", RoundMs: 600_000, StandbyToken: []byte("token")}, time.Now())
	err := s.runDueCheckIn(t)[0].Err
	require.Error(t, err, "if the device now fails over, update proxy-hides-stopped-aggregator.md")
	requireRefusal(t, err, protocol.CodeNotDue)
}
