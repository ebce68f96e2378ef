package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// blockedReadPhone has one mandate and an appointment every 10 ms.
// Once isBlocked is set, its reads of the mandates wait until unblocked is closed.
type blockedReadPhone struct {
	*testPhone
	study            uint32
	blocksFirstRead  bool
	isBlocked        atomic.Bool
	blockedReadCount atomic.Int64
	unblocked        chan struct{}
}

func newBlockedReadPhone(t *testing.T) *blockedReadPhone {
	p := &blockedReadPhone{testPhone: newTestPhone(t), unblocked: make(chan struct{})}
	request, terms := newGrantRequest(p.deviceKey), newPrivateTerms()
	terms.Privacy = protocol.Privacy{}
	request.Terms.Document = p.mock.setRoundTerms(t, terms)
	_, err := p.portal.Grant(t.Context(), request)
	require.NoError(t, err)
	p.mock.runLocked(func() { p.mock.appointment.DelayMs = 10 })
	serveRequest := *p.mock.middleware.Load()
	p.mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == fedfencev1connect.DeviceServiceListDeviceMandatesProcedure && p.isBlocked.Load() {
			p.blockedReadCount.Add(1)
			select {
			case <-p.unblocked:
			case <-t.Context().Done():
			}
		}
		serveRequest(server, writer, request, next)
	})
	return p
}

// startParticipant stores the mandate, and calls Run until the test ends.
func (p *blockedReadPhone) startParticipant(readInterval time.Duration, train client.TrainerFunc[string]) {
	linked, participant := p.startProcess(train)
	_, err := linked.SyncMandates(p.t.Context())
	require.NoError(p.t, err)
	p.isBlocked.Store(p.blocksFirstRead)
	participant.LinkingReadInterval, participant.Study, participant.AllStudies = readInterval, p.study, p.study == protocol.AllStudies
	result := make(chan error)
	go func() { result <- participant.Run(p.t.Context()) }()
	p.t.Cleanup(func() { require.ErrorIs(p.t, <-result, context.Canceled) })
}

func (p *blockedReadPhone) waitUntil(description string, condition func() bool) {
	p.t.Helper()
	require.Eventually(p.t, condition, 30*time.Second, 5*time.Millisecond, description)
}

func (p *blockedReadPhone) waitForBlockedRead() {
	p.waitUntil("a read is blocked", func() bool { return p.blockedReadCount.Load() > 0 })
}

func (p *blockedReadPhone) countUploads() (count int) {
	p.mock.runLocked(func() { count = len(p.mock.uploads) })
	return count
}

func (p *blockedReadPhone) waitForMoreUploads(count int) {
	expectedCount := p.countUploads() + count
	p.waitUntil("the device uploads", func() bool { return p.countUploads() >= expectedCount })
}

func TestPeriodicMandateReadDelaysNoCheckIn(t *testing.T) {
	t.Parallel()
	p := newBlockedReadPhone(t)
	p.startParticipant(10*time.Millisecond, trainConstant)
	p.waitForMoreUploads(1)
	p.isBlocked.Store(true)
	p.waitForBlockedRead()
	p.waitForMoreUploads(15)
	require.EqualValues(t, 1, p.blockedReadCount.Load())

	expectedReadCount := p.readCount.Load() + 3
	close(p.unblocked)
	p.waitUntil("periodic reads continue", func() bool { return p.readCount.Load() >= expectedReadCount })
}

func TestPeriodicMandateReadCancelsTheTurnOfARevokedMandate(t *testing.T) {
	t.Parallel()
	p := newBlockedReadPhone(t)
	var isTraining atomic.Bool
	p.startParticipant(10*time.Millisecond, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
		if p.blockedReadCount.Load() > 0 {
			isTraining.Store(true)
			defer isTraining.Store(false)
			<-ctx.Done()
		}
		return trainConstant(ctx, task)
	})
	p.waitForMoreUploads(1)
	p.isBlocked.Store(true)
	p.waitUntil("a turn starts during the read", isTraining.Load)
	uploadCount := p.countUploads()
	_, err := p.portal.Revoke(t.Context(), mockStudy)
	require.NoError(t, err)
	close(p.unblocked)
	p.waitUntil("the turn is canceled", func() bool { return !isTraining.Load() })
	require.Never(t, func() bool { return p.countUploads() > uploadCount }, 500*time.Millisecond, 10*time.Millisecond)
}

func TestMandateReadForANewerGrantDelaysNoCheckIn(t *testing.T) {
	t.Parallel()
	for _, study := range []uint32{protocol.AllStudies, mockStudy} {
		p := newBlockedReadPhone(t)
		p.study = study
		p.startParticipant(time.Hour, trainConstant)
		p.waitForMoreUploads(1)
		p.isBlocked.Store(true)
		p.mock.runLocked(func() { p.mock.grantPosition = 100 })
		p.waitForBlockedRead()
		p.waitForMoreUploads(3)
		require.EqualValues(t, 1, p.blockedReadCount.Load())
	}
}

func TestFirstMandateReadDelaysNoCheckIn(t *testing.T) {
	t.Parallel()
	p := newBlockedReadPhone(t)
	p.blocksFirstRead = true
	p.startParticipant(time.Hour, trainConstant)
	p.waitForBlockedRead()
	p.waitForMoreUploads(3)
	require.EqualValues(t, 1, p.readCount.Load())
}

func TestParticipantOfOneStudyReadsANewGrantAtTheStartOfRun(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	runParticipant := func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, participant := p.startProcess(trainConstant)
		participant.AllStudies, participant.Study = false, mockStudy
		participant.OnOutcome = func(client.Outcome, error) { cancel() }
		return participant.Run(ctx)
	}
	require.ErrorIs(t, runParticipant(), client.ErrNoMandate)
	// The linking period ends, so the next periodic read is 6 hours away.
	p.clockOffset += time.Hour
	require.ErrorIs(t, runParticipant(), client.ErrNoMandate)
	p.joinStudy(mockStudy)
	require.ErrorIs(t, runParticipant(), context.Canceled)
	p.requireCounts(1, 3)
}

func TestSessionOfOneStudyReadsDueMandatesBeforeItStops(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	runSession := func(clockStep time.Duration) error {
		p.clockOffset += clockStep
		_, participant := p.startProcess(trainConstant)
		participant.AllStudies, participant.Study = false, mockStudy
		_, err := participant.RunSession(t.Context())
		return err
	}
	require.ErrorIs(t, runSession(0), client.ErrNoMandate)
	p.requireCounts(0, 1)
	p.joinStudy(mockStudy)
	require.NoError(t, runSession(client.MandateReadInterval))
	p.requireCounts(1, 2)
}
