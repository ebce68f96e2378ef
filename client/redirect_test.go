package client_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSessionFollowsOneRedirectAtOnce(t *testing.T) {
	mock, device := startMockDevice(t)
	mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if server != "aggregator-0" {
			next.ServeHTTP(writer, request)
			return
		}
		refusal := &protocol.Refusal{Code: protocol.CodeOverloaded, RetryAfterMs: 3_600_000, Aggregator: "aggregator-1"}
		writer.WriteHeader(refusal.HTTPStatus())
		_ = json.NewEncoder(writer).Encode(refusal)
	})
	s := newTestSession(t, device, 1, time.Time{})
	// A standby appointment allows no retry, and a redirect is none.
	s.SetAppointment(1, protocol.Appointment{Aggregator: "aggregator-0", RoundMs: 30_000, WindowMs: 30_000, FallbackMs: 60_000, StandbyToken: make([]byte, 16)}, time.Now())
	result := s.runDueCheckIn(t)[0]
	require.NoError(t, result.Err)
	require.Equal(t, "aggregator-1", result.Selection.Server)
	require.Len(t, result.Attempts, 2)
	mock.runLocked(func() { require.Equal(t, protocol.AllEncodings, mock.sessionCheckIns[0].Encodings) })
}
