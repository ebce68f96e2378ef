package client_test

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestPacerKeepsTheAppointmentOfARefusal(t *testing.T) {
	for delayMs, expectedDialCount := range map[uint32]int{20_000: 1, 90_000: 2} {
		mock := startMockExchange(t)
		appointment := &protocol.Appointment{DelayMs: delayMs, WindowMs: 5000, RoundMs: 30_000, Aggregator: "aggregator-1", Proof: []byte("proof")}
		mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			body, _ := io.ReadAll(request.Body)
			checkIn, _ := protocol.ParseCheckInV2(body)
			writer.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(writer).Encode(protocol.Refusal{Code: protocol.CodeOverloaded, Message: "with " + string(checkIn.AppointmentProof), Appointment: appointment})
		})
		device := mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
		var pacer client.Pacer
		var attempts []client.Attempt
		startTime, delay := time.Now(), time.Duration(delayMs)*time.Millisecond
		_, err := pacer.CheckIn(t.Context(), device, mockStudy, 0, client.StartAt("aggregator-1"), recordAttempts(&attempts))
		requireRefusal(t, err, protocol.CodeOverloaded)
		require.WithinRange(t, pacer.GetCheckInTime(startTime), startTime.Add(delay), time.Now().Add(delay))
		_, err = pacer.CheckIn(t.Context(), device, mockStudy, 0, recordAttempts(&attempts))
		require.ErrorContains(t, err, "with proof")
		require.Len(t, attempts, 2)
		require.Equal(t, "aggregator-1", attempts[1].Server)
		require.EqualValues(t, expectedDialCount, mock.dialCount.Load())
		pacer.Disconnect()
		require.Zero(t, mock.openSocketCount.Load())
	}
}

func TestPacersSpreadOverOneRound(t *testing.T) {
	const round = 40 * time.Second
	now := time.Now()
	for name, schedule := range map[string]func(*client.Pacer){
		"start": func(pacer *client.Pacer) { pacer.ScheduleStart(now, 100_000, round) },
		"missed appointment": func(pacer *client.Pacer) {
			pacer.SetAppointment(protocol.Appointment{WindowMs: 1000, RoundMs: 40_000}, now.Add(-2*time.Second-rand.N(round)))
		},
	} {
		var quarterCounts [4]int
		for range 4000 {
			var pacer client.Pacer
			schedule(&pacer)
			quarterCounts[pacer.GetCheckInTime(now).Sub(now)/(round/4)]++
		}
		require.InDeltaSlice(t, []int{1000, 1000, 1000, 1000}, quarterCounts[:], 200, name)
	}
	var missed client.Pacer
	missed.SetAppointment(protocol.Appointment{WindowMs: 1000, RoundMs: 40_000}, now.Add(-83*time.Second))
	require.Equal(t, 37*time.Second, missed.GetCheckInTime(now).Sub(now))
	var first client.Pacer
	first.ScheduleStart(now, 0, round)
	require.WithinDuration(t, now, first.GetCheckInTime(now), 20*time.Millisecond)
}

func TestOfflineDeviceRepeatsItsStandbyUntilItsTurn(t *testing.T) {
	var pacer client.Pacer
	startTime := time.Now()
	pacer.SetAppointment(protocol.Appointment{RoundMs: 10_000, FallbackMs: 28_000}, startTime)
	now := startTime
	for _, expectedSeconds := range []float64{10, 20, 28, 38} {
		pacer.MissAppointment(now)
		now = pacer.GetCheckInTime(now)
		require.Equal(t, expectedSeconds, now.Sub(startTime).Seconds())
	}
}

func TestNewDeviceOfASmallStudyTriesInEveryQuarterRound(t *testing.T) {
	now := time.Now()
	for range 100 {
		var pacer client.Pacer
		pacer.ScheduleStart(now, 3000, 40*time.Second)
		require.WithinRange(t, pacer.GetCheckInTime(now), now, now.Add(10*time.Second))
		pacer.MissAppointment(now)
		require.WithinRange(t, pacer.GetCheckInTime(now), now, now.Add(10*time.Second))
	}
}

func TestStudiesOfOneDeviceShareAConnection(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	device := mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
	var selections []*client.Selection
	for study := range uint32(3) {
		selection, err := device.CheckIn(t.Context(), study+1, 0)
		require.NoError(t, err)
		selections = append(selections, selection)
	}
	for _, selection := range selections {
		upload := selection.NewUpload(1, make([]byte, 4))
		require.NoError(t, device.SignUpload(upload))
		require.NoError(t, selection.Upload(t.Context(), upload))
	}
	require.EqualValues(t, 1, mock.dialCount.Load())
	require.Zero(t, mock.openSocketCount.Load())
}

func TestDeviceKeepsItsConnectionForAnotherStudysNearAppointment(t *testing.T) {
	for delayMs, expectedDialCount := range map[uint32]int{50_000: 1, 110_000: 2} {
		mock := startMockExchange(t)
		device := mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
		var other client.Pacer
		other.SetAppointment(protocol.Appointment{DelayMs: delayMs, RoundMs: 120_000}, time.Now())
		other.AttachDevice(device)
		selection, err := device.CheckIn(t.Context(), mockStudy, 0)
		require.NoError(t, err)
		upload := selection.NewUpload(1, make([]byte, 4))
		require.NoError(t, device.SignUpload(upload))
		require.NoError(t, selection.Upload(t.Context(), upload))
		selection, err = other.CheckIn(t.Context(), device, mockStudy+1, 0)
		require.NoError(t, err)
		require.EqualValues(t, expectedDialCount, mock.dialCount.Load())
		selection.Disconnect()
		other.Disconnect()
		require.Zero(t, mock.openSocketCount.Load())
	}
}

func TestRepeatedTimeoutsBackOffOverRounds(t *testing.T) {
	const round = time.Minute
	silentDial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	c, err := client.New(startMockExchange(t).cluster, client.Options{AttemptTimeout: time.Microsecond, Dial: silentDial})
	require.NoError(t, err)
	defer c.Close()
	device := c.NewDevice(generateKey(t))
	// The appointment was six rounds ahead, which bounds the wait.
	var maxRoundCounts [3]time.Duration
	for range 100 {
		var pacer client.Pacer
		now := time.Now()
		pacer.SetAppointment(protocol.Appointment{DelayMs: 6 * 60_000, RoundMs: 60_000}, now.Add(-6*round))
		for i := range maxRoundCounts {
			_, err := pacer.CheckIn(t.Context(), device, mockStudy, 0, client.MaxAttempts(1))
			require.Error(t, err)
			maxRoundCounts[i] = max(maxRoundCounts[i], pacer.GetCheckInTime(now).Sub(now)/round)
		}
	}
	require.Equal(t, [3]time.Duration{1, 4, 6}, maxRoundCounts)
}

func TestDeclinedDeviceReturnsWithinThreeRoundsWithoutItsToken(t *testing.T) {
	c, err := client.New(startMockExchange(t).cluster, client.Options{Dial: dialDecliningServer})
	require.NoError(t, err)
	defer c.Close()
	device, delays := c.NewDevice(generateKey(t)), make(map[time.Duration]bool)
	for range 100 {
		var pacer client.Pacer
		now := time.Now()
		pacer.SetAppointment(protocol.Appointment{RoundMs: 60_000, StandbyToken: []byte("token")}, now)
		_, err := pacer.CheckIn(t.Context(), device, mockStudy, 0)
		requireRefusal(t, err, protocol.CodeNotDue)
		delays[pacer.GetCheckInTime(now).Sub(now)] = true
		_, err = pacer.CheckIn(t.Context(), device, mockStudy, 0, client.MaxAttempts(1))
		require.ErrorAs(t, err, new(*client.UnavailableError))
	}
	require.Equal(t, map[time.Duration]bool{time.Minute: true, 2 * time.Minute: true, 3 * time.Minute: true}, delays)
}

func TestDeclinedStandbyDeviceResumesItsSessionAtItsTurn(t *testing.T) {
	mock, isDeclined := startMockExchange(t), false
	c, err := client.New(mock.cluster, client.Options{AttemptTimeout: time.Minute, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isDeclined {
			return dialDecliningServer(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	require.NoError(t, err)
	defer c.Close()
	device := c.NewDevice(generateKey(t))
	for _, fallbackMs := range []uint32{0, 600_000, 0} {
		var pacer client.Pacer
		pacer.SetAppointment(protocol.Appointment{RoundMs: 60_000, FallbackMs: fallbackMs, StandbyToken: []byte("token")}, time.Now())
		isDeclined = fallbackMs > 0
		if selection, err := pacer.CheckIn(t.Context(), device, mockStudy, 0); isDeclined {
			requireRefusal(t, err, protocol.CodeNotDue)
		} else {
			require.NoError(t, err)
			selection.Disconnect()
		}
		pacer.Disconnect()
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
	mock, idleTimes := startMockExchange(t), make(chan time.Duration, 1)
	mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		idleTime, _ := time.ParseDuration(request.Header.Get(protocol.IdleHeader) + "ms") // An absent header gives 0.
		idleTimes <- idleTime.Round(time.Hour)
		next.ServeHTTP(writer, request)
	})
	device := mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
	var other client.Pacer
	other.AttachDevice(device)
	defer other.Disconnect()
	// Each step adds a selection, and the rounds last 24 hours.
	for _, step := range []struct{ checkInHours, expectedHours int }{{10, 6}, {10, 4}, {1, 1}} {
		other.SetAppointment(protocol.Appointment{RoundMs: 24 * 3_600_000}, time.Now().Add(time.Duration(step.checkInHours)*time.Hour))
		selection, err := device.CheckIn(t.Context(), mockStudy, 0)
		require.NoError(t, err)
		t.Cleanup(selection.Disconnect)
		require.Equal(t, time.Duration(step.expectedHours)*time.Hour, <-idleTimes)
	}
}
