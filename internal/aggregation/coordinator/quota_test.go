package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// quotaEnvironment answers ReturnQuota for the aggregators in usages.
type quotaEnvironment struct {
	Environment
	now    time.Time
	usages map[string]*fedfencev1.QuotaUsage
	// afterReturn, if not nil, runs once between the aggregators' answers and their arrival.
	afterReturn func()
}

func (e *quotaEnvironment) ReadClock() time.Time { return e.now }

func (e *quotaEnvironment) ReturnQuota(_ context.Context, peers []view.Peer, _ *fedfencev1.ReturnQuotaRequest) (usages []*fedfencev1.QuotaUsage) {
	for _, peer := range peers {
		if usage := e.usages[peer.Name]; usage != nil {
			usages = append(usages, usage)
		}
	}
	if run := e.afterReturn; run != nil {
		e.afterReturn = nil
		run()
	}
	return usages
}

// newOversubscribedCoordinator returns the aggregator "successor", which coordinates round 1 of study 1, beside the silent "opener".
func newOversubscribedCoordinator(t *testing.T, environment Environment, cohortSize uint32) *Coordinator {
	message := &fedfencev1.FollowResponse{Position: new(uint64(9)), Scopes: []*fedfencev1.Scope{{}}, Studies: []*fedfencev1.Study{{
		Id: 1, Coordinator: "successor", Config: &fedfencev1.RoundConfig{CohortSize: cohortSize},
		LastRound: &fedfencev1.Round{Number: 1, OpenPosition: 9},
	}}}
	for index := range cohortSize + 1 {
		message.Granted = append(message.Granted, &fedfencev1.ViewMandate{
			StudyId: 1, Index: index, GrantPosition: 1, ExpiryMs: 1 << 40, DeviceFingerprints: []byte("0123456789abcdef"),
		})
	}
	v, presences := view.New(), []*fedfencev1.AggregatorPresence{{Name: "opener", AgeMs: 1500}, {Name: "successor"}}
	require.NoError(t, v.ApplyMessage(message))
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: presences}, time.Time{}, time.Time{})
	return New(Config{Name: "successor", View: v, Environment: environment})
}

func TestQuotaThatARecountReclaimsIsGrantedOnlyOnce(t *testing.T) {
	const cohortSize, slowProcess, fastProcess = 160, 1, 2
	returned := &fedfencev1.QuotaUsage{ProcessId: slowProcess, SelectedCount: 1, ReturnCount: 1}
	environment := &quotaEnvironment{usages: map[string]*fedfencev1.QuotaUsage{"successor": returned}}
	c := newOversubscribedCoordinator(t, environment, cohortSize)
	c.startQuota(c.config.View.GetStudy(1), 1)
	limits := make(map[uint64]uint32)
	requestQuota := func(usage *fedfencev1.QuotaUsage) (isFull bool) {
		response, err := c.GrantQuota(t.Context(), &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: usage})
		require.NoError(t, err)
		limits[usage.GetProcessId()] = response.GetSelectedLimit()
		return response.GetCohortFull()
	}
	requestQuota(&fedfencev1.QuotaUsage{ProcessId: slowProcess})
	// A device reaches the slow process just after that has returned its block.
	environment.afterReturn = func() { requestQuota(returned) }
	for isFull := false; !isFull; {
		isFull = requestQuota(&fedfencev1.QuotaUsage{ProcessId: fastProcess, SelectedCount: limits[fastProcess]})
	}
	require.EqualValues(t, cohortSize, limits[slowProcess]+limits[fastProcess])
}

func TestSuccessorWaitsForASilentOpenersQuota(t *testing.T) {
	for _, openerReturns := range []bool{true, false} {
		environment := &quotaEnvironment{usages: map[string]*fedfencev1.QuotaUsage{"successor": {ProcessId: 2}}}
		c := newOversubscribedCoordinator(t, environment, 2)
		request := &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: environment.usages["successor"]}
		_, err := c.GrantQuota(t.Context(), request)
		require.ErrorIs(t, err, errUsageUnknown)

		if environment.now = environment.now.Add(inheritTimeout); openerReturns {
			environment.usages["opener"] = &fedfencev1.QuotaUsage{ProcessId: 1}
		}
		response, err := c.GrantQuota(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, !openerReturns, response.GetCohortFull())
	}
}

func TestRoundFillsIfItsOpenerStopsBeforeItReportsAnyQuota(t *testing.T) {
	const cohortSize = 160
	usage := &fedfencev1.QuotaUsage{ProcessId: 2}
	c := newOversubscribedCoordinator(t, &quotaEnvironment{usages: map[string]*fedfencev1.QuotaUsage{"successor": usage, "other": {ProcessId: 3}}}, cohortSize)
	presences := []*fedfencev1.AggregatorPresence{{Name: "opener", AgeMs: 1500}, {Name: "other"}, {Name: "successor"}}
	c.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: presences}, time.Unix(1, 0), time.Unix(1, 0))
	for isFull := false; !isFull; {
		response, err := c.GrantQuota(t.Context(), &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: usage})
		require.NoError(t, err)
		usage.SelectedCount, isFull = response.GetSelectedLimit(), response.GetCohortFull()
	}
	require.EqualValues(t, cohortSize, usage.GetSelectedCount())
}

func TestCohortIsNotFullWhileADuplicatesQuotaIsInTransit(t *testing.T) {
	for _, isQuotaUsed := range []bool{true, false} {
		duplicate := consent.MarshalBitmap(roaring.BitmapOf(0))
		environment := &quotaEnvironment{usages: map[string]*fedfencev1.QuotaUsage{
			"successor": {ProcessId: 1, SelectedCount: 1, Selected: duplicate, ReturnCount: 1},
			"other":     {ProcessId: 2, ReturnCount: 1},
		}}
		if isQuotaUsed {
			environment.afterReturn = func() {
				environment.usages["other"] = &fedfencev1.QuotaUsage{ProcessId: 2, SelectedCount: 1, Selected: duplicate, ReturnCount: 2}
			}
		}
		c := newOversubscribedCoordinator(t, environment, 2)
		presences := []*fedfencev1.AggregatorPresence{{Name: "other"}, {Name: "successor"}}
		c.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: presences}, time.Unix(1, 0), time.Unix(1, 0))
		c.startQuota(c.config.View.GetStudy(1), 1)
		requestQuota := func(usage *fedfencev1.QuotaUsage) *fedfencev1.RequestQuotaResponse {
			response, err := c.GrantQuota(t.Context(), &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: usage})
			require.NoError(t, err)
			return response
		}
		response := requestQuota(&fedfencev1.QuotaUsage{ProcessId: 1})
		requestQuota(&fedfencev1.QuotaUsage{ProcessId: 2})
		for requestCount := 0; response.GetSelectedLimit() == 1 && !response.GetCohortFull(); requestCount++ {
			require.Less(t, requestCount, 20, "quota that is never used must not cause recounts forever")
			response = requestQuota(environment.usages["successor"])
		}
		require.Equal(t, !isQuotaUsed, response.GetCohortFull())
	}
}

func TestRestartedCoordinatorGrantsNoQuotaBeforeItsFirstHeartbeat(t *testing.T) {
	const cohortSize = 100
	for name, usage := range map[string]*fedfencev1.QuotaUsage{
		"empty disk":   {ProcessId: 2, HasLostState: true},
		"saved limits": {ProcessId: 2, KnownLimits: []*fedfencev1.QuotaLimit{{ProcessId: 1, SelectedLimit: cohortSize}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newOversubscribedCoordinator(t, &quotaEnvironment{usages: map[string]*fedfencev1.QuotaUsage{"successor": usage}}, cohortSize)
			// This LeaderTenureMs empties the presence, which is its state before the first heartbeat.
			heartbeat := &fedfencev1.HeartbeatResponse{LeaderTenureMs: 3_600_000}
			c.config.View.ConfirmFreshness(heartbeat, time.Time{}, time.Time{})
			request := &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: &fedfencev1.QuotaUsage{ProcessId: 3}}
			_, err := c.GrantQuota(t.Context(), request)
			require.ErrorIs(t, err, ErrNotCoordinating)

			heartbeat.Aggregators = []*fedfencev1.AggregatorPresence{{Name: "successor"}}
			c.config.View.ConfirmFreshness(heartbeat, time.Time{}, time.Time{})
			response, err := c.GrantQuota(t.Context(), request)
			require.NoError(t, err)
			require.Zero(t, response.GetSelectedLimit())
			require.True(t, response.GetCohortFull())
		})
	}
}

func TestBlockOfASmallCohortHasAUnitForEachWaitingCheckIn(t *testing.T) {
	const cohortSize = 16
	for waitingCount, expectedLimit := range map[uint32]uint32{1: 2, 7: 7, 40: cohortSize} {
		c := newOversubscribedCoordinator(t, new(quotaEnvironment), cohortSize)
		c.startQuota(c.config.View.GetStudy(1), 1)
		response, err := c.GrantQuota(t.Context(), &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: &fedfencev1.QuotaUsage{ProcessId: 1}, WaitingCount: waitingCount})
		require.NoError(t, err)
		require.Equal(t, expectedLimit, response.GetSelectedLimit())
	}
}

func TestCoordinatorGrantsQuotaBeforeItsViewShowsTheRound(t *testing.T) {
	const cohortSize, nextRound = 160, 2
	c := newOversubscribedCoordinator(t, new(quotaEnvironment), cohortSize)
	requestQuota := func(processID uint64) (*fedfencev1.RequestQuotaResponse, error) {
		usage := &fedfencev1.QuotaUsage{ProcessId: processID}
		return c.GrantQuota(t.Context(), &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: nextRound, Usage: usage, WaitingCount: cohortSize / 2})
	}
	_, err := requestQuota(1)
	require.ErrorIs(t, err, ErrNotCoordinating, "this coordinator has not proposed the round")

	for _, processID := range []uint64{1, 2} {
		// The second call repeats a proposal whose outcome is unknown.
		c.startQuota(c.config.View.GetStudy(1), nextRound)
		response, err := requestQuota(processID)
		require.NoError(t, err)
		require.EqualValues(t, cohortSize/2, response.GetSelectedLimit())
	}
	_, err = requestQuota(3)
	require.ErrorIs(t, err, ErrNotCoordinating, "the cohort is granted, and a recount needs the round in the view")
}
