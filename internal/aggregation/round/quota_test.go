package round

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestBlockThatArrivesAfterItsReturnIsVoid(t *testing.T) {
	f := newSmallFixture(t)
	_, r := f.getOpenRound(1)
	returned := f.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage()
	for _, returnCount := range []uint32{0, returned.GetReturnCount()} {
		r.addQuotaLocked(&fedfencev1.RequestQuotaResponse{SelectedLimit: 5, ReturnCount: &returnCount}, nil)
		require.Equal(t, map[bool]protocol.RefusalCode{true: codeAwaitsQuota}[returnCount == 0], r.trySelectMandateLocked(0))
	}
}

// stallingEnvironment opens round 2 while a check-in waits for the quota of round 1.
type stallingEnvironment struct{ *fixture }

func (e stallingEnvironment) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	e.getPlan(e.newStudy(2), openTimeMs+durationMs)
	return e.fixture.RequestQuota(ctx, request)
}

func TestCheckInThatStallsAcrossRoundsBypassesNoQuota(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.config.Environment = stallingEnvironment{f}
	appointment, code := f.requestAppointment(0, f.keys[0], nil)
	require.Empty(t, code)
	f.config.Environment, f.cohortSize = f, 0
	f.openContendedRound(2)
	_, code = f.requestAppointment(0, f.keys[0], appointment.Proof)
	require.NotEmpty(t, code, "round 2 has no quota")
}

func TestAggregatorWithoutSavedStateOrAViewReportsLostState(t *testing.T) {
	for _, hasSavedState := range []bool{false, true} {
		a := New(Config{Cluster: cluster, View: view.New(), HasSavedState: hasSavedState})
		usage := a.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage()
		require.Equal(t, !hasSavedState, usage.GetHasLostState())
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// distantEnvironment answers all calls for quota that are in progress after one roundTrip.
type distantEnvironment struct {
	*fixture
	roundTrip time.Duration
	tasks     []func(context.Context)
	// onWait, if not nil, runs at the start of each wait.
	onWait func()
}

func newDistantEnvironment(t *testing.T, roundTrip time.Duration) *distantEnvironment {
	e := &distantEnvironment{fixture: newSmallFixture(t), roundTrip: roundTrip}
	e.openContendedRound(1)
	e.addStudy(2, 7)
	e.config.Environment = e
	return e
}

func (e *distantEnvironment) StartTask(task func(context.Context)) { e.tasks = append(e.tasks, task) }

func (e *distantEnvironment) WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool {
	if e.onWait != nil {
		e.onWait()
	}
	if !isClosed(signal) {
		for e.advanceTime(min(timeout, e.roundTrip)); timeout >= e.roundTrip && len(e.tasks) > 0; e.tasks = e.tasks[1:] {
			e.tasks[0](context.Background())
		}
	}
	return isClosed(signal)
}

var dueStudies = []protocol.StudyCheckIn{{Study: 1, IsDue: true}, {Study: 2, IsDue: true}}

func TestCheckInWaitsForTheQuotaOfAllItsStudiesAtOnce(t *testing.T) {
	e := newDistantEnvironment(t, 200*time.Millisecond)
	startTime := e.now
	_, codes := e.sendSession(protocol.AlwaysOn, dueStudies...)
	require.Equal(t, map[uint32]protocol.RefusalCode{1: "", 2: ""}, codes)
	require.Equal(t, e.roundTrip, e.now.Sub(startTime))
}

func TestCheckInWithASelectionRepliesBeforeItsDeviceGivesUp(t *testing.T) {
	e := newDistantEnvironment(t, time.Second)
	e.sendSession(protocol.AlwaysOn, dueStudies[0])
	startTime := e.now
	_, codes := e.sendSession(protocol.AlwaysOn, dueStudies...)
	require.Equal(t, map[uint32]protocol.RefusalCode{1: "", 2: protocol.CodeUnavailable}, codes)
	require.Equal(t, maxQuotaWait, e.now.Sub(startTime))
}

func TestDeviceThatLeavesDuringItsWaitUsesNoQuota(t *testing.T) {
	e := newDistantEnvironment(t, 200*time.Millisecond)
	ctx, cancel := context.WithCancel(t.Context())
	e.onWait = cancel
	reply, _ := e.CheckInSession(ctx, e.newCheckIn(0, e.keys[0]))
	require.False(t, reply.HasAssignment)
	r := e.getRound(1)
	require.Equal(t, []uint32{0, mandateCount, 0}, []uint32{r.selectedCount, r.selectedLimit, r.waitingCount})
}

func TestQuotaOfWaitingCheckInsOutlastsOnlyTheRecountsOfItsCoordinator(t *testing.T) {
	for recountEpoch, expectedLimit := range map[uint64]uint32{1: 3, 2: 0} {
		f := newSmallFixture(t)
		f.openContendedRound(1)
		_, r := f.getOpenRound(1)
		recount := &fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1, Epoch: recountEpoch}
		f.ReturnQuota(recount)
		r.addQuotaLocked(&fedfencev1.RequestQuotaResponse{SelectedLimit: 5, ConfirmedLimit: 3, ReturnCount: new(uint32(0)), Epoch: 1}, nil)
		require.Equal(t, expectedLimit, r.selectedLimit, "the recount has overtaken the block")
		f.ReturnQuota(recount)
		require.Equal(t, expectedLimit, r.selectedLimit, "the recount precedes the selections")
	}
}
