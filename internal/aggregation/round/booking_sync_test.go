package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// syncNetwork is keyed by the names of aggregators.
type syncNetwork map[string]*BookingSync

func (n syncNetwork) addAggregator(name string, f *fixture, processID uint64) {
	f.config.ProcessID = processID
	f.openContendedRound(1)
	presences := []*fedfencev1.AggregatorPresence{{Name: "coordinator"}, {Name: "other"}, {Name: "source"}}
	f.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: presences}, f.now, f.now)
	n[name] = f.NewBookingSync(name, func(*fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaLimit {
		return []*fedfencev1.QuotaLimit{{ProcessId: 9, SelectedLimit: 1}}
	})
}

// runCalls makes the calls that are due, until none is.
func (n syncNetwork) runCalls(t *testing.T) {
	for pass, isIdle := 0, false; !isIdle; pass++ {
		require.Less(t, pass, 10, "aggregators without changes must make no calls")
		isIdle = true
		for _, sender := range n {
			calls, _ := sender.StartCalls()
			for _, call := range calls {
				response, err := n[call.Peer.Name].ReceiveBookings(call.Request)
				require.NoError(t, err)
				sender.FinishCall(call, response)
				isIdle = false
			}
		}
	}
}

func TestBookingsAndLimitsReachRestartedAggregators(t *testing.T) {
	source, appointment := newBookedFixture(t)
	network := make(syncNetwork)
	network.addAggregator("source", source, 1)
	for restartCount := range uint64(2) {
		other := newSmallFixture(t)
		network.addAggregator("coordinator", newSmallFixture(t), 10+restartCount)
		network.addAggregator("other", other, 20+restartCount)
		network.runCalls(t)
		require.Len(t, other.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage().GetKnownLimits(), 1)
		other.openContendedRound(2)
		repeated, code := other.requestAppointment(waitingMandate, other.keys[waitingMandate], nil)
		require.Equal(t, protocol.CodeNotDue, code)
		require.Equal(t, source.getSelectionCount(appointment), other.getSelectionCount(repeated))
	}
}

// A successor that knew only a round's first limits would grant the used quota again if the other aggregators do not answer.
func TestLaterLimitsReachAnAggregatorThatRequestsNoQuota(t *testing.T) {
	network, other := make(syncNetwork), newSmallFixture(t)
	network.addAggregator("source", newSmallFixture(t), 1)
	network.addAggregator("coordinator", newSmallFixture(t), 2)
	network.addAggregator("other", other, 3)
	network.runCalls(t)
	network["coordinator"].listLimits = func(*fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaLimit {
		return []*fedfencev1.QuotaLimit{{ProcessId: 9, SelectedLimit: 42}}
	}
	network.runCalls(t)
	limits := other.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage().GetKnownLimits()
	require.EqualValues(t, 42, limits[0].GetSelectedLimit())
}

func TestPlanHasTheEndOfTheLatestOutage(t *testing.T) {
	f := newSmallFixture(t)
	bookingSync := f.NewBookingSync("a", nil)
	getOutageEndMs := func(delay time.Duration) int64 {
		f.advanceTime(delay)
		bookingSync.StartCalls()
		_, plan := f.getPlan(f.config.View.GetStudy(1), f.now.UnixMilli())
		return plan.OutageEndMs - openTimeMs
	}
	require.Zero(t, getOutageEndMs(0))
	require.Zero(t, getOutageEndMs(300*time.Millisecond))
	require.EqualValues(t, 2300, getOutageEndMs(2*time.Second))
	require.EqualValues(t, 2300, getOutageEndMs(300*time.Millisecond))
}

func TestEachOfManyPeersGetsTwoCallsPerSecond(t *testing.T) {
	f, network := newSmallFixture(t), make(syncNetwork)
	network.addAggregator("coordinator", f, 1)
	heartbeat, b := new(fedfencev1.HeartbeatResponse), network["coordinator"]
	for _, name := range "abcdefghijklmno" {
		heartbeat.Aggregators = append(heartbeat.Aggregators, &fedfencev1.AggregatorPresence{Name: string(name)})
	}
	f.config.View.ConfirmFreshness(heartbeat, f.now, f.now)
	callCount := 0
	for endTime := f.now.Add(time.Second); f.now.Before(endTime); {
		calls, intervalMs := b.StartCalls()
		for _, call := range calls {
			b.FinishCall(call, nil) // A failed call stays due.
		}
		callCount, f.now = callCount+len(calls), f.now.Add(time.Duration(intervalMs)*time.Millisecond)
	}
	require.Equal(t, 2*(len(f.config.View.GetPresence().Aggregators)-1), callCount)
}

func TestNewCoordinatorGetsAllBookings(t *testing.T) {
	source, _ := newBookedFixture(t)
	network := make(syncNetwork)
	network.addAggregator("source", source, 1)
	network.addAggregator("coordinator", newSmallFixture(t), 2)
	network.addAggregator("other", newSmallFixture(t), 3)
	network.runCalls(t)
	study := proto.CloneOf(source.config.View.GetStudy(1))
	study.Coordinator, study.Epoch = "other", study.GetEpoch()+1
	source.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	calls, _ := network["source"].StartCalls()
	require.Len(t, calls, 1)
	require.Equal(t, "other", calls[0].Peer.Name)
	require.NotEmpty(t, calls[0].Request.GetStudies()[0].GetRecords())
}

// Otherwise an interruption in every round would keep a study from ever learning that devices have left.
func TestBriefInterruptionOfALongRoundIsNoOutage(t *testing.T) {
	f := newSmallFixture(t)
	study, bookingSync := f.newStudy(1), f.NewBookingSync("a", nil)
	study.Config.DurationMs, study.Config.CohortSize = 600_000, 1000
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	bookingSync.StartCalls()
	f.advanceTime(2 * time.Second)
	f.config.Environment = unreachableCoordinator{f}
	_, refusal := f.sendCheckIn(f.newCheckIn(0, f.keys[0]))
	require.Equal(t, protocol.CodeUnavailable, refusal.Code)
	f.advanceTime(time.Second)
	_, plan := f.getPlan(f.config.View.GetStudy(1), f.now.UnixMilli())
	require.EqualValues(t, openTimeMs, plan.OutageEndMs)
}
