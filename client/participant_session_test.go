package client_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// testPhone is a linked device of which each participant knows only the stored state.
type testPhone struct {
	t                     *testing.T
	mock                  *mockExchange
	portal                *client.Patient
	pairing               protocol.Pairing
	patientKey, deviceKey *protocol.PrivateKey
	directory             string
	clockOffset           time.Duration
	readCount             atomic.Int64
	recordedSpending      atomic.Uint64
}

func newTestPhone(t *testing.T) *testPhone {
	p := &testPhone{t: t, mock: startMockExchange(t), patientKey: generateKey(t), deviceKey: generateKey(t), directory: t.TempDir()}
	p.pairing = protocol.Pairing{Patient: protocol.NewID(), KeyFingerprint: p.patientKey.PublicKey().Fingerprint()}
	p.portal = p.mock.newClient(t, client.Options{}).NewPatient(p.pairing.Patient, p.patientKey)
	const procedure = fedfencev1connect.DeviceServiceListDeviceMandatesProcedure
	p.mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == procedure {
			next = connect.NewUnaryHandlerSimple(procedure, p.listMandates)
		}
		next.ServeHTTP(writer, request)
	})
	return p
}

func (p *testPhone) listMandates(context.Context, *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
	p.readCount.Add(1)
	response := &fedfencev1.ListDeviceMandatesResponse{PatientKey: p.patientKey.PublicKey()}
	for _, study := range p.portal.GetState().Studies {
		p.mock.runLocked(func() {
			if study.Grant != nil && p.mock.positions[study.Study] == study.Position {
				response.Mandates = append(response.Mandates, &fedfencev1.DeviceMandate{
					Grant: study.Grant, Position: study.Position, Spent: p.recordedSpending.Load(), SignedTerms: &fedfencev1.Terms{Document: p.mock.terms},
				})
			}
		})
	}
	return response, nil
}

func (p *testPhone) joinStudy(study uint32) {
	request, terms := newGrantRequest(p.deviceKey), newPrivateTerms()
	terms.Privacy.Budget *= 100
	request.Study, request.Terms.Document = study, p.mock.setRoundTerms(p.t, terms)
	_, err := p.portal.Grant(p.t.Context(), request)
	require.NoError(p.t, err)
}

func (p *testPhone) startProcess(train client.TrainerFunc[string]) (*client.LinkedPatient, *client.Participant[string]) {
	c := p.mock.newClient(p.t, client.Options{StateDirectory: p.directory, Now: func() time.Time { return time.Now().Add(p.clockOffset) }})
	linked := c.NewLinkedPatient(p.pairing, p.deviceKey)
	return linked, &client.Participant[string]{
		Patient: linked.Patient, Device: c.NewDevice(p.deviceKey), AllStudies: true, Trainer: train,
		CheckStudy: func(uint32, *protocol.Terms) error { return nil },
		ReadField:  func(string) (string, error) { return "", nil },
	}
}

// runSessionAfter moves the wall clock, and returns the delay until the next session.
func (p *testPhone) runSessionAfter(clockStep time.Duration, train client.TrainerFunc[string]) time.Duration {
	p.clockOffset += clockStep
	_, participant := p.startProcess(train)
	next, err := participant.RunSession(p.t.Context())
	require.NoError(p.t, err)
	return time.Until(next)
}

func (p *testPhone) requireCounts(expectedUploadCount, expectedReadCount int) {
	p.t.Helper()
	p.mock.runLocked(func() { require.Len(p.t, p.mock.uploads, expectedUploadCount) })
	require.EqualValues(p.t, expectedReadCount, p.readCount.Load())
}

func (p *testPhone) revokeOffline(study uint32) {
	ctx, cancel := context.WithCancel(p.t.Context())
	cancel()
	linked, _ := p.startProcess(nil)
	_, err := linked.RevokeMandates(ctx, study)
	assert.ErrorIs(p.t, err, context.Canceled)
}

func (p *testPhone) getStatePath() string {
	return filepath.Join(p.directory, p.deviceKey.PublicKey().Fingerprint().String())
}

func TestMandatesAreReadOftenOnlyAfterLinking(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	require.LessOrEqual(t, p.runSessionAfter(0, trainConstant), 30*time.Second)
	p.joinStudy(1)
	p.joinStudy(2)
	p.runSessionAfter(30*time.Second, trainConstant)
	p.requireCounts(2, 2)
	require.InDelta(t, 45, p.runSessionAfter(15*time.Minute, trainConstant).Minutes(), 5)
	for range 5 {
		p.runSessionAfter(time.Hour, trainConstant)
	}
	p.requireCounts(12, 3)
	p.runSessionAfter(time.Hour, trainConstant)
	p.requireCounts(14, 4)
	p.mock.runLocked(func() {
		require.Equal(t, receivedCheckIn{hasToken: true, resumed: true}, p.mock.checkIns[len(p.mock.checkIns)-1])
	})
	require.Zero(t, p.mock.openSocketCount.Load())
}

func TestScheduleSurvivesAClockStepAndADamagedFile(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(1000*time.Hour, trainConstant)
	p.runSessionAfter(20*time.Minute, trainConstant)
	p.requireCounts(1, 2)
	require.InDelta(t, 60, p.runSessionAfter(-5000*time.Hour, trainConstant).Minutes(), 5)
	p.requireCounts(2, 3)
	require.InDelta(t, 40, p.runSessionAfter(20*time.Minute, trainConstant).Minutes(), 5)
	p.requireCounts(2, 3)
	p.runSessionAfter(40*time.Minute, trainConstant)
	p.requireCounts(3, 3)
	require.NoError(t, os.WriteFile(p.getStatePath()+".session", []byte("{"), 0o600))
	p.runSessionAfter(0, trainConstant)
	p.requireCounts(4, 4)
}

func TestClockStepDoesNotRepeatARound(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.mock.runLocked(func() { p.mock.repeatsRound = true })
	p.runSessionAfter(0, trainConstant)
	p.runSessionAfter(20*time.Minute, trainConstant)
	spending := mustSucceed(os.ReadFile(p.getStatePath() + ".spent"))
	for _, clockStep := range []time.Duration{-time.Hour, 2 * time.Hour} {
		require.InDelta(t, 60, p.runSessionAfter(clockStep, trainConstant).Minutes(), 5)
	}
	p.mock.runLocked(func() { require.Len(t, p.mock.checkIns, 3) })
	p.requireCounts(1, 3)
	require.Equal(t, spending, mustSucceed(os.ReadFile(p.getStatePath()+".spent")))

	// A restored ledger reuses the round's number.
	p.mock.runLocked(func() { p.mock.task.CloseTimeMs++ })
	p.runSessionAfter(time.Hour, trainConstant)
	p.requireCounts(2, 3)
}

func TestDeviceWhoseClockResetsAtEachBootKeepsTraining(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	bootTime := time.Now()
	for bootCount := 1; bootCount <= 3; bootCount++ {
		// Each session starts a minute earlier after the boot, which exceeds any scheduling delay of this test.
		p.clockOffset = time.Until(bootTime) - time.Duration(bootCount)*time.Minute
		p.runSessionAfter(0, trainConstant)
		p.requireCounts(bootCount, bootCount)
	}
}

func TestSessionSendsAnOfflineRevocationOfMandatesThatTheDeviceNeverSaw(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.joinStudy(2)
	p.revokeOffline(protocol.AllStudies)
	p.runSessionAfter(7*time.Hour, trainConstant)
	response, _ := p.listMandates(t.Context(), nil)
	require.Empty(t, response.GetMandates())
	p.mock.runLocked(func() { require.Len(t, p.mock.uploads, 1) })
	linked, _ := p.startProcess(nil)
	require.False(t, linked.Patient.GetState().IsRevocationPending(protocol.AllStudies))
}

func TestBudgetIsStoredBeforeTrainingAndAnotherProcessCanRevoke(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	var spent uint64
	p.runSessionAfter(0, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
		assert.NoError(t, client.NewSpendingStore(p.getStatePath(), p.pairing.Patient)("1", func(s *client.Spending) { spent = s.Spent }))
		p.revokeOffline(1)
		return trainConstant(ctx, task)
	})
	require.Equal(t, newPrivateTerms().Privacy.Charge, spent)
	p.mock.runLocked(func() { require.Empty(t, p.mock.uploads) })
}

func TestBlockingCallDelaysNoPendingRevocation(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"check-in", "ReadField", "Trainer of Participate"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			p := newTestPhone(t)
			p.joinStudy(1)
			p.joinStudy(2)
			linked, participant := p.startProcess(trainConstant)
			mustSucceed(linked.SyncMandates(t.Context()))
			var isSent atomic.Bool
			blockUntilSent := sync.OnceFunc(func() {
				p.revokeOffline(2)
				isSent.Store(assert.Eventually(t, func() bool {
					return !linked.Patient.GetState().IsRevocationPending(protocol.AllStudies)
				}, 20*time.Second, 10*time.Millisecond))
			})
			participant.AllStudies, participant.Study = false, 1
			switch call {
			case "check-in":
				participant.CallOptions = []client.CallOption{client.Observe(func(client.Attempt) { blockUntilSent() })}
			case "ReadField":
				participant.ReadField = func(string) (string, error) { blockUntilSent(); return "", nil }
			default:
				participant.Trainer = client.TrainerFunc[string](func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
					blockUntilSent()
					return trainConstant(ctx, task)
				})
			}
			_, err := participant.Participate(t.Context())
			require.True(t, isSent.Load())
			require.NoError(t, err)
		})
	}
}

func TestRevocationIsSentAlthoughItCannotBeStored(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.directory = filepath.Join(p.directory, "file")
	require.NoError(t, os.WriteFile(p.directory, nil, 0o600))
	linked, _ := p.startProcess(nil)
	receipts, err := linked.RevokeMandates(t.Context(), 1)
	require.Len(t, receipts, 1)
	require.NoError(t, err)
}

func TestTrainingDeadlineIsWithinTheExecutionWindow(t *testing.T) {
	t.Parallel()
	var trainingDeadline time.Time
	p, _ := newPrivateParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
		trainingDeadline = task.Deadline
		return trainConstant(ctx, task)
	})
	p.mock.runLocked(func() { p.mock.task.CloseTimeMs = mockTimeMs + 3_000_000 })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	next, err := p.RunSession(ctx)
	require.NoError(t, err)
	require.InDelta(t, 18, time.Until(trainingDeadline).Minutes(), 1.5)
	require.InDelta(t, 60, time.Until(next).Minutes(), 5)
}

func TestUncoveredDeviceAtItsBudgetAsksTheLedgerOnce(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.runSessionAfter(20*time.Minute, trainConstant)
	require.NoError(t, client.NewSpendingStore(p.getStatePath(), p.pairing.Patient)("1", func(s *client.Spending) { s.Spent *= 1000 }))
	p.mock.runLocked(func() { p.mock.refusalCode = protocol.CodeNotCovered })
	for range 3 {
		p.runSessionAfter(time.Hour, trainConstant)
	}
	p.requireCounts(1, 3)
}

// A model can train slowly on certain records only, and a round's counts have no noise.
func TestPrivateCheckInsDoNotDependOnTrainingTime(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	p, _ := newPrivateParticipant(t, func(ctx context.Context, _ *client.TrainingTask[string]) (client.Update, error) {
		<-ctx.Done()
		return client.Update{}, ctx.Err()
	})
	p.mock.runLocked(func() { p.mock.appointment.DelayMs = 0 })
	checkInCount := 0
	for _, window := range []time.Duration{10 * time.Second, 9500 * time.Millisecond} {
		ctx, cancel := context.WithTimeout(t.Context(), window)
		_, err := p.RunSession(ctx)
		cancel()
		require.NoError(t, err)
		previousCount := checkInCount
		p.mock.runLocked(func() { checkInCount = len(p.mock.checkIns) })
		require.Greater(t, checkInCount, previousCount, "check-ins after the window of %v", window)
	}
}

func TestDeviceFindsItsBudgetSpentInAStudyThatOpensNoRound(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.recordedSpending.Store(1000 * newPrivateTerms().Privacy.Charge)
	require.NoError(t, client.NewSpendingStore(p.getStatePath(), p.pairing.Patient)("1", func(s *client.Spending) { s.Spent *= 1000 }))
	p.mock.runLocked(func() { p.mock.refusalCode = protocol.CodeNoOpenRound })
	p.clockOffset += time.Hour
	_, participant := p.startProcess(trainConstant)
	participant.AllStudies, participant.Study = false, 1
	_, err := participant.RunSession(t.Context())
	require.ErrorIs(t, err, client.ErrBudgetExhausted)
}

func TestNextSessionIsSoonAfterARefusedRevocation(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.runSessionAfter(20*time.Minute, trainConstant)
	p.revokeOffline(1)
	p.mock.serveHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writeConnectError(writer, request, connect.CodeResourceExhausted)
	}))
	require.LessOrEqual(t, p.runSessionAfter(0, trainConstant), 15*time.Second)
}

func TestSkippedStudyKeepsItsAppointment(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.clockOffset += time.Hour
	_, participant := p.startProcess(trainConstant)
	participant.SkipsStudy = func(uint32) bool { return true }
	mustSucceed(participant.RunSession(t.Context()))
	p.requireCounts(1, 2)
	p.runSessionAfter(0, trainConstant)
	p.mock.runLocked(func() { require.Equal(t, "proof", string(p.mock.sessionCheckIns[1].Studies[0].AppointmentProof)) })
}

func TestNextProcessKnowsTheRoundTripOfASlowLink(t *testing.T) {
	t.Parallel()
	const roundTrip = 500 * time.Millisecond
	p := newTestPhone(t)
	p.joinStudy(1)
	p.mock.runLocked(func() { p.mock.appointment.RoundMs = 8000 })
	var attemptCount int
	for _, attemptTimeout := range []time.Duration{time.Minute, roundTrip / 2} {
		p.clockOffset += time.Hour
		_, participant := p.startProcess(trainConstant)
		participant.OnOutcome = func(outcome client.Outcome, _ error) { attemptCount = len(outcome.CheckInAttempts) }
		participant.Device = mustSucceed(client.New(p.mock.cluster, client.Options{
			AttemptTimeout: attemptTimeout, Now: func() time.Time { return time.Now().Add(p.clockOffset) },
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if err := timeutil.Sleep(ctx, roundTrip); !assert.NoError(t, err, "the timeout is below the round trip") {
					return nil, err
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		})).NewDevice(p.deviceKey)
		mustSucceed(participant.RunSession(t.Context()))
		require.Positive(t, attemptCount)
		attemptCount = 0
	}
}
