package round

import (
	"context"
	"math"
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
		r.addQuota(&fedfencev1.RequestQuotaResponse{SelectedLimit: 5, ReturnCount: &returnCount})
		exhausted, refusal := r.trySelectMandate(0, openTimeMs)
		require.Nil(t, refusal)
		require.Equal(t, returnCount == 0, exhausted != nil)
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

type unreachableCoordinator struct{ *fixture }

func (unreachableCoordinator) RequestQuota(context.Context, *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	return nil, context.DeadlineExceeded
}

func TestUnreachableCoordinatorCountsAsAnOutage(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.config.Environment = unreachableCoordinator{f}
	f.advanceTime(time.Second)
	f.freshTimeMs.Store(math.MaxInt64)
	_, refusal := f.sendCheckIn(f.newCheckIn(0, f.keys[0]))
	require.Equal(t, protocol.CodeUnavailable, refusal.Code)
	f.openContendedRound(2)
	_, plan := f.getPlan(f.config.View.GetStudy(1), f.now.UnixMilli())
	require.EqualValues(t, openTimeMs+1000, plan.OutageEndMs)
}

func TestAggregatorWithoutSavedStateOrAViewReportsLostState(t *testing.T) {
	for _, hasSavedState := range []bool{false, true} {
		a := New(Config{Cluster: cluster, View: view.New(), HasSavedState: hasSavedState})
		usage := a.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage()
		require.Equal(t, !hasSavedState, usage.GetHasLostState())
	}
}
