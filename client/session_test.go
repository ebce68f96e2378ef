package client_test

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// testSession is a Session and its handler. Its studies count from 1.
type testSession struct {
	*client.Session
	schedule    client.Schedule
	memberships []client.Membership
	results     []client.CheckInResult
	readCount   int
}

func newTestSession(t *testing.T, device *client.Device, studyCount uint32, deadline time.Time) *testSession {
	s := new(testSession)
	for study := range studyCount {
		s.memberships = append(s.memberships, client.Membership{Study: study + 1, Position: 10, RoundMs: 40_000})
	}
	s.schedule.ScheduleMandateRead(time.Now().Add(1000 * time.Hour))
	s.Session = device.NewSession(client.SessionConfig{Schedule: &s.schedule, Handler: s, Deadline: deadline})
	t.Cleanup(s.Close)
	return s
}

func (s *testSession) ListMemberships() []client.Membership { return s.memberships }

func (s *testSession) ReadMandates(context.Context, ...client.CallOption) error {
	s.readCount++
	return nil
}

func (s *testSession) HandleResult(result client.CheckInResult) {
	s.results = append(s.results, result)
}

func (*testSession) HandleScheduleChange() {}

func (s *testSession) getNextDelay(now time.Time) time.Duration {
	next, _ := s.GetNextTime(now)
	return next.Sub(now)
}

func (s *testSession) runDueCheckIn(t *testing.T, options ...client.CallOption) []client.CheckInResult {
	s.results = nil
	s.RunDueCalls(t.Context(), options...)
	return s.results
}

func startMockDevice(t *testing.T) (*mockExchange, *client.Device) {
	mock := startMockExchange(t)
	return mock, mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
}

func newDialingDevice(t *testing.T, mock *mockExchange, options client.Options) *client.Device {
	c, err := client.New(mock.cluster, options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c.NewDevice(generateKey(t))
}

func uploadZeros(t *testing.T, device *client.Device, selection *client.Selection) {
	upload := selection.NewUpload(1, make([]byte, 4))
	require.NoError(t, device.SignUpload(upload))
	require.NoError(t, selection.Upload(t.Context(), upload))
}

func TestSessionKeepsTheAppointmentOfARefusal(t *testing.T) {
	for delayMs, expectedSocketCount := range map[uint32]int{20_000: 1, 90_000: 0} {
		mock, device := startMockDevice(t)
		mock.runLocked(func() {
			mock.refusalCode, mock.appointment = protocol.CodeOverloaded, protocol.Appointment{DelayMs: delayMs, WindowMs: 5000, RoundMs: 30_000}
		})
		s, startTime, delay := newTestSession(t, device, 1, time.Time{}), time.Now(), time.Duration(delayMs)*time.Millisecond
		s.SetAppointment(1, protocol.Appointment{Aggregator: "aggregator-1", Proof: []byte("proof")}, startTime)
		result := s.runDueCheckIn(t)[0]
		requireRefusal(t, result.Err, protocol.CodeOverloaded)
		require.Len(t, result.Attempts, 1)
		require.Equal(t, "aggregator-1", result.Attempts[0].Server)
		mock.runLocked(func() { require.Equal(t, "proof", string(mock.sessionCheckIns[0].Studies[0].AppointmentProof)) })
		require.WithinRange(t, startTime.Add(s.getNextDelay(startTime)), startTime.Add(delay), time.Now().Add(delay))
		require.EqualValues(t, expectedSocketCount, mock.openSocketCount.Load())
		s.Close()
		require.Zero(t, mock.openSocketCount.Load())
	}
}

func TestAlwaysOnDevicesSpreadOverOneRound(t *testing.T) {
	const round = 40 * time.Second
	_, device := startMockDevice(t)
	now, appointment := time.Now(), protocol.Appointment{WindowMs: 1000, RoundMs: 40_000}
	for name, prepare := range map[string]func(*testSession){
		"start":              func(s *testSession) { s.memberships[0].Mandate = 100_000 },
		"missed appointment": func(s *testSession) { s.SetAppointment(1, appointment, now.Add(-2*time.Second-rand.N(round))) },
	} {
		var quarterCounts [4]int
		for range 4000 {
			s := newTestSession(t, device, 1, time.Time{})
			prepare(s)
			quarterCounts[s.getNextDelay(now)/(round/4)]++
		}
		require.InDeltaSlice(t, []int{1000, 1000, 1000, 1000}, quarterCounts[:], 200, name)
	}
	missed := newTestSession(t, device, 1, time.Time{})
	missed.SetAppointment(1, appointment, now.Add(-83*time.Second))
	require.Equal(t, 37*time.Second, missed.getNextDelay(now))
	require.Less(t, newTestSession(t, device, 1, time.Time{}).getNextDelay(now), 20*time.Millisecond)
}

func TestDeviceWithAWindowComesEarlyInItIfATurnFits(t *testing.T) {
	mock, device := startMockDevice(t)
	now := time.Now()
	for window, expectedMaxSeconds := range map[time.Duration]float64{30 * time.Second: 0, time.Minute: 20, time.Hour: 40} {
		var maxDelay time.Duration
		for range 1000 {
			s := newTestSession(t, device, 1, now.Add(window))
			s.memberships[0].Mandate = 100_000
			maxDelay = max(maxDelay, s.getNextDelay(now))
		}
		require.InDelta(t, expectedMaxSeconds, maxDelay.Seconds(), expectedMaxSeconds/20)
	}
	s := newTestSession(t, device, 1, now.Add(time.Hour))
	for delay, expected := range map[time.Duration]bool{time.Minute: true, time.Hour - time.Second: false, 2 * time.Hour: false} {
		s.SetAppointment(1, protocol.Appointment{RoundMs: 40_000}, now.Add(delay))
		next, isInSession := s.GetNextTime(now)
		require.Equal(t, []any{delay, expected}, []any{next.Sub(now), isInSession})
	}
	s.SetAppointment(1, protocol.Appointment{WindowMs: 1000, RoundMs: 40_000}, now.Add(-time.Hour))
	s.getNextDelay(now)
	s.runDueCheckIn(t)[0].Selection.Disconnect()
	mock.runLocked(func() { require.InDelta(t, 3_300_000, mock.sessionCheckIns[0].StayMs, 300_000) })
}

func TestOneConnectionAndOneSignatureServeAllStudies(t *testing.T) {
	t.Parallel()
	mock, device := startMockDevice(t)
	s := newTestSession(t, device, 4, time.Now().Add(40*time.Second))
	s.SetAppointment(4, protocol.Appointment{DelayMs: 1_800_000, RoundMs: 1000}, time.Now())
	require.Len(t, s.runDueCheckIn(t), 3)
	s.SetAppointment(4, protocol.Appointment{RoundMs: 1000}, time.Now())
	for i := range 4 {
		uploadZeros(t, device, s.results[i].Selection)
	}
	require.Equal(t, "Upload", s.results[3].Attempts[0].Operation)
	mock.runLocked(func() {
		require.Len(t, mock.uploads, 4)
		require.Equal(t, []receivedCheckIn{{}, {hasToken: true}, {hasToken: true}, {hasToken: true}, {hasToken: true}}, mock.checkIns)
		require.Len(t, mock.sessionCheckIns[1].Studies, 1, "a study that is training is not named")
	})
	require.EqualValues(t, 1, mock.dialCount.Load())
	require.Zero(t, mock.openSocketCount.Load())
}

func TestOnlyANewerGrantPromptsAReadOfTheMandates(t *testing.T) {
	mock, device := startMockDevice(t)
	s := newTestSession(t, device, 1, time.Time{})
	for _, step := range []struct{ grantPosition, expectedReadCount uint64 }{{0, 0}, {10, 0}, {11, 1}, {11, 1}, {12, 2}} {
		mock.runLocked(func() { mock.refusalCode, mock.grantPosition = protocol.CodeNotCovered, step.grantPosition })
		s.SetAppointment(1, protocol.Appointment{}, time.Now())
		require.Len(t, s.runDueCheckIn(t), 1)
		require.Empty(t, s.runDueCheckIn(t))
		require.EqualValues(t, step.expectedReadCount, s.readCount)
	}
	s.memberships = nil
	require.InDelta(t, 6, s.getNextDelay(time.Now()).Hours(), 0.1)
}

func TestDeviceKeepsItsConnectionForAnotherStudysTurnWithinARound(t *testing.T) {
	type delays struct{ delayMs, fallbackMs uint32 }
	for next, expectedSocketCount := range map[delays]int{{110_000, 0}: 1, {140_000, 0}: 0, {50_000, 60_000}: 1, {50_000, 90_000}: 0} {
		mock, device := startMockDevice(t)
		s := newTestSession(t, device, 2, time.Time{})
		s.SetAppointment(1, protocol.Appointment{}, time.Now())
		s.SetAppointment(2, protocol.Appointment{DelayMs: next.delayMs, FallbackMs: next.fallbackMs, RoundMs: 120_000}, time.Now())
		uploadZeros(t, device, s.runDueCheckIn(t)[0].Selection)
		require.EqualValues(t, expectedSocketCount, mock.openSocketCount.Load())
		s.Close()
		require.Zero(t, mock.openSocketCount.Load())
	}
}

func TestDeclinedDeviceReturnsWithARandomToken(t *testing.T) {
	tokens := make(chan []byte, 100)
	dialServer := func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			defer remote.Close()
			clientHello := make([]byte, 4096)
			size, _ := remote.Read(clientHello)
			tokens <- protocol.FindStandbyToken(clientHello[:size])
		}()
		return local, nil
	}
	s := newTestSession(t, newDialingDevice(t, startMockExchange(t), client.Options{Dial: dialServer, AttemptTimeout: time.Minute}), 1, time.Time{})
	s.SetAppointment(1, protocol.Appointment{RoundMs: 1, StandbyToken: []byte("token")}, time.Now())
	requireRefusal(t, s.runDueCheckIn(t)[0].Err, protocol.CodeNotDue)
	for range 2 {
		time.Sleep(s.getNextDelay(time.Now()))
		requireRefusal(t, s.runDueCheckIn(t, client.MaxAttempts(1))[0].Err, protocol.CodeNotDue)
	}
	first, confirmation, second, third := <-tokens, <-tokens, <-tokens, <-tokens
	require.Equal(t, "token", string(first))
	require.Equal(t, first, confirmation)
	require.Len(t, second, protocol.StandbyTokenSize)
	require.NotEqual(t, second, third, "a repeated token would link two sessions")
}

func TestDeclinedStandbyDeviceResumesItsSessionAtItsTurn(t *testing.T) {
	mock, isDeclined := startMockExchange(t), false
	device := newDialingDevice(t, mock, client.Options{AttemptTimeout: time.Minute, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isDeclined {
			return dialDecliningServer(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	s := newTestSession(t, device, 1, time.Time{})
	for _, fallbackMs := range []uint32{0, 600_000, 0} {
		s.SetAppointment(1, protocol.Appointment{RoundMs: 60_000, FallbackMs: fallbackMs, StandbyToken: []byte("token")}, time.Now())
		isDeclined = fallbackMs > 0
		if result := s.runDueCheckIn(t)[0]; isDeclined {
			requireRefusal(t, result.Err, protocol.CodeNotDue)
		} else {
			require.NoError(t, result.Err)
			result.Selection.Disconnect()
		}
	}
	mock.runLocked(func() { require.Equal(t, []receivedCheckIn{{}, {hasToken: true, resumed: true}}, mock.checkIns) })
}

func dialDecliningServer(context.Context, string, string) (net.Conn, error) {
	local, remote := net.Pipe()
	go func() {
		_, _ = remote.Read(make([]byte, 4096))
		_ = remote.Close()
	}()
	return local, nil
}

func TestRequestsAnnounceTheTimeUntilTheNextOne(t *testing.T) {
	mock, device := startMockDevice(t)
	idleTimes := make(chan time.Duration, 1)
	mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		idleTime, _ := time.ParseDuration(request.Header.Get(protocol.IdleHeader) + "ms") // An absent header gives 0.
		idleTimes <- idleTime.Round(time.Hour)
		next.ServeHTTP(writer, request)
	})
	s := newTestSession(t, device, 1, time.Time{})
	// Each step adds a selection, and the rounds last 24 hours.
	for _, step := range []struct{ checkInHours, expectedHours int }{{10, 6}, {10, 4}, {1, 1}} {
		s.SetAppointment(1, protocol.Appointment{RoundMs: 24 * 3_600_000}, time.Now().Add(time.Duration(step.checkInHours)*time.Hour))
		selection, err := device.CheckIn(t.Context(), mockStudy, 0)
		require.NoError(t, err)
		t.Cleanup(selection.Disconnect)
		require.Equal(t, time.Duration(step.expectedHours)*time.Hour, <-idleTimes)
	}
}

func TestUploadUsesBLAKE3OnlyIfTheAggregatorsOfferIt(t *testing.T) {
	_, device := startMockDevice(t)
	s := newTestSession(t, device, 1, time.Time{})
	s.SetAppointment(1, protocol.Appointment{}, time.Now())
	selection := s.runDueCheckIn(t)[0].Selection
	defer selection.Disconnect()
	selection.ParameterCount = 1 << 20
	for _, selection.Encodings = range []protocol.Encodings{0, protocol.AllEncodings} {
		require.Equal(t, selection.Encodings != 0, selection.NewUpload(1, nil).UsesBLAKE3)
	}
}
