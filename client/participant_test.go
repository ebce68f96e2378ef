package client_test

import (
	"context"
	"encoding/binary"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type testParticipant struct {
	client.Participant[string]
	mock       *mockExchange
	grant      client.GrantRequest
	readFields []string
	// readMutex orders the reads of a session after those of a turn that an earlier session has abandoned.
	readMutex sync.Mutex
}

func (p *testParticipant) recordRead(name string) {
	p.readMutex.Lock()
	defer p.readMutex.Unlock()
	p.readFields = append(p.readFields, name)
}

// newTestParticipant grants mockScope and one more field.
func newTestParticipant(t *testing.T, train client.TrainerFunc[string]) *testParticipant {
	mock, deviceKey := startMockExchange(t), generateKey(t)
	c := mock.newClient(t, client.Options{})
	p := &testParticipant{mock: mock, grant: newGrantRequest(deviceKey)}
	p.grant.Scope.Fields = []string{"ecg", "labels", "steps"}
	p.Participant = client.Participant[string]{
		Patient: c.NewPatient(protocol.NewID(), generateKey(t)), Device: c.NewDevice(deviceKey), Study: mockStudy, Trainer: train,
		ReadField: func(name string) (string, error) {
			p.recordRead(name)
			return "values of " + name, nil
		},
	}
	_, err := p.Patient.Grant(t.Context(), p.grant)
	require.NoError(t, err)
	return p
}

func (p *testParticipant) requireNoUpload(t *testing.T) {
	t.Helper()
	p.mock.runLocked(func() { require.Empty(t, p.mock.uploads) })
}

func trainConstant(context.Context, *client.TrainingTask[string]) (client.Update, error) {
	return client.Update{Delta: []float32{30, -40}, Weight: 1000}, nil
}

func TestParticipateExposesOnlyRequestedFieldsAndClips(t *testing.T) {
	t.Parallel()
	p := newTestParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
		require.Equal(t, map[string]string{"ecg": "values of ecg", "labels": "values of labels"}, task.Data)
		require.Equal(t, []float32{1, 2}, task.Parameters)
		return trainConstant(ctx, task)
	})
	outcome, err := p.Participate(t.Context())
	require.NoError(t, err)
	require.True(t, outcome.Uploaded)
	require.EqualValues(t, 7, outcome.Round)
	require.Equal(t, []string{"ecg", "labels"}, p.readFields)
	// The mock servers authenticate no connection, so they get a signed copy.
	require.NoError(t, p.Device.SignUpload(outcome.Upload))
	p.mock.runLocked(func() {
		require.Equal(t, []protocol.Upload{*outcome.Upload}, p.mock.uploads)
	})
	require.EqualValues(t, 101, outcome.Upload.Mandate)
	require.EqualValues(t, mockMaxWeight, outcome.Upload.Weight)
	require.InDelta(t, 0.6*math.MaxInt16, int16(binary.LittleEndian.Uint16(outcome.Upload.Payload)), 2)
	require.InDelta(t, -0.8*math.MaxInt16, int16(binary.LittleEndian.Uint16(outcome.Upload.Payload[2:])), 2)
}

func TestParticipateReadsNothingForAnAssignmentOutsideTheMandate(t *testing.T) {
	for name, change := range map[string]func(*protocol.Scope){
		"other purpose":      func(scope *protocol.Scope) { scope.Purpose = "advertising" },
		"additional field":   func(scope *protocol.Scope) { scope.Fields = []string{"ecg", "location"} },
		"lower compensation": func(scope *protocol.Scope) { scope.Compensation-- },
		"other currency":     func(scope *protocol.Scope) { scope.Currency = "VND" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newTestParticipant(t, trainConstant)
			p.mock.runLocked(func() { change(&p.mock.task.Scope) })
			_, err := p.Participate(t.Context())
			require.ErrorIs(t, err, client.ErrNotPermitted)
			require.Empty(t, p.readFields)
			p.requireNoUpload(t)
		})
	}
}

func TestMandateExpiresByLedgerTime(t *testing.T) {
	for name, remainingMs := range map[string]int64{"before the assignment": 250, "during training": 300} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newTestParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
				<-ctx.Done()
				return trainConstant(ctx, task)
			})
			p.grant.ExpiryMs = mockTimeMs + remainingMs
			_, err := p.Patient.Grant(t.Context(), p.grant)
			require.NoError(t, err)
			require.ErrorIs(t, p.Run(t.Context()), client.ErrMandateExpired)
			p.requireNoUpload(t)
		})
	}
}

func TestDeviceThatTheMandateDoesNotNameDoesNotCheckIn(t *testing.T) {
	t.Parallel()
	p := newTestParticipant(t, trainConstant)
	p.Device = p.mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNoMandate)
	p.mock.runLocked(func() { require.Empty(t, p.mock.checkIns) })
}

func TestLocalRevocationStopsTrainingBeforeItIsSent(t *testing.T) {
	t.Parallel()
	var p *testParticipant
	p = newTestParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
		_, err := p.Patient.SignRevocation(mockStudy + 1)
		require.NoError(t, err)
		require.NoError(t, ctx.Err(), "another study's revocation has no effect")
		_, err = p.Patient.SignRevocation(protocol.AllStudies)
		require.NoError(t, err)
		require.Error(t, ctx.Err())
		return trainConstant(ctx, task)
	})
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNoMandate)
	require.NotEmpty(t, p.readFields)
	p.requireNoUpload(t)
}

func TestRunHonorsRetryTimesAndFollowsANewMandate(t *testing.T) {
	t.Parallel()
	const retryAfter = 700 * time.Millisecond
	p := newTestParticipant(t, trainConstant)
	var requestCount atomic.Int64
	p.mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if code, ok := map[int64]protocol.RefusalCode{1: protocol.CodeNoOpenRound, 2: protocol.CodeCohortFull}[requestCount.Add(1)]; ok {
			writeRefusal(writer, request, code, retryAfter.Milliseconds())
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	var attempts []client.Attempt
	var mandateIndexes []uint32
	p.CallOptions = []client.CallOption{recordAttempts(&attempts)}
	p.OnOutcome = func(outcome client.Outcome, err error) {
		if !outcome.Uploaded {
			requireRefusal(t, err, protocol.CodeCohortFull)
			return
		}
		if mandateIndexes = append(mandateIndexes, outcome.Upload.Mandate); len(mandateIndexes) == 1 {
			_, err = p.Patient.Grant(t.Context(), p.grant)
		} else {
			_, err = p.Patient.Revoke(t.Context(), mockStudy)
		}
		require.NoError(t, err)
	}
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNoMandate)
	require.Equal(t, []uint32{101, 102}, mandateIndexes)
	for i := range 2 {
		require.GreaterOrEqual(t, attempts[i+1].SendTime.Sub(attempts[i].ReplyTime), retryAfter)
	}
}

func TestInvalidTrainerResultIsNotUploaded(t *testing.T) {
	for expected, delta := range map[string][]float32{"delta of 1 values, expected 2": {1}, "NaN": {1, float32(math.NaN())}} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			p := newTestParticipant(t, func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
				return client.Update{Delta: delta}, nil
			})
			_, err := p.Participate(t.Context())
			require.ErrorContains(t, err, expected)
			p.requireNoUpload(t)
		})
	}
}
