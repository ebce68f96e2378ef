package client_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCongestionBoundsTheConnectionsOfADevicePerRound(t *testing.T) {
	const round, roundCount, deviceCount = 40 * time.Second, 10, 20
	mock := startMockExchange(t)
	for name, test := range map[string]struct {
		studyCount, mandateIndex uint32
		closeDelay               time.Duration
		maxDialsPerRound         float64
	}{
		"one small study":     {1, 0, time.Hour, 2},
		"ten small studies":   {10, 0, time.Hour, 3},
		"one large study":     {1, 200_000, time.Hour, 0.7},
		"shedding aggregator": {10, 0, 400 * time.Millisecond, 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dialCount := 0.0
				options := client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
					if address != mock.cluster.Aggregators[0].Address && address != mock.cluster.Aggregators[1].Address {
						return nil, net.ErrClosed
					}
					dialCount++
					local, remote := net.Pipe()
					time.AfterFunc(test.closeDelay, func() { _ = remote.Close() })
					return local, nil
				}}
				for range deviceCount {
					s := newTestSession(t, newDialingDevice(t, mock, options), test.studyCount, time.Time{})
					for i := range s.memberships {
						s.memberships[i].Mandate = test.mandateIndex
					}
					for endTime := time.Now().Add(roundCount * round); time.Now().Before(endTime); time.Sleep(s.getNextDelay(time.Now())) {
						s.RunDueCalls(t.Context())
					}
				}
				t.Logf("%.2f connections per device and round", dialCount/deviceCount/roundCount)
				require.LessOrEqual(t, dialCount/deviceCount/roundCount, test.maxDialsPerRound)
				require.GreaterOrEqual(t, dialCount/deviceCount, 4.0, "each device returns")
			})
		})
	}
}

func TestCheckInLeavesASilentAggregatorAndWaitsForASlowOne(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 250 * time.Millisecond
	mock := startMockExchange(t)
	mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if server == "aggregator-0" {
			stallRequest(request)
			return
		}
		time.Sleep(6 * attemptTimeout)
		next.ServeHTTP(writer, request)
	})
	s := newTestSession(t, mock.newClient(t, client.Options{AttemptTimeout: attemptTimeout}).NewDevice(generateKey(t)), 1, time.Time{})
	s.SetAppointment(1, protocol.Appointment{Aggregator: "aggregator-0", RoundMs: 40_000}, time.Now())
	result := s.runDueCheckIn(t)[0]
	require.NoError(t, result.Err)
	result.Selection.Disconnect()
	require.Len(t, result.Attempts, 2)
}
