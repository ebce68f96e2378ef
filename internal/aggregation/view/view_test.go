package view

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var (
	start = time.Unix(1000, 0)
	scope = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}
	round = consent.Round{Scope: scope, OpenPosition: 100}
)

func newGrantMessage(index uint32, devices ...protocol.ID) *fedfencev1.FollowResponse {
	mandate := &fedfencev1.ViewMandate{StudyId: 1, Index: index, GrantPosition: 5, ExpiryMs: 1 << 50}
	for _, device := range devices {
		mandate.DeviceFingerprints = append(mandate.DeviceFingerprints, device[:]...)
	}
	return &fedfencev1.FollowResponse{Scopes: []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)}, Granted: []*fedfencev1.ViewMandate{mandate}}
}

func advanceToPosition(t *testing.T, v *View, position uint64) {
	t.Helper()
	require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{Position: &position}))
}

func isFresh(v *View, now time.Time) bool {
	_, fresh := v.GetTime(now)
	return fresh
}

func TestFreshnessNeedsAReachedReadAndCountsFromItsRequest(t *testing.T) {
	v := New()
	advanceToPosition(t, v, 10)
	require.False(t, isFresh(v, start), "a live stream alone")

	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Position: 12}, start, start.Add(time.Second))
	require.False(t, isFresh(v, start.Add(time.Second)), "a read that the view has not reached")

	advanceToPosition(t, v, 12)
	require.True(t, isFresh(v, start.Add(2*time.Second-time.Millisecond)))
	advanceToPosition(t, v, 20)
	require.False(t, isFresh(v, start.Add(2*time.Second)))
}

func TestSnapshotReplacesTheViewOnlyWhenComplete(t *testing.T) {
	v := New()
	first, second := protocol.ID{1}, protocol.ID{2}
	require.NoError(t, v.ApplyMessage(newGrantMessage(0, first)))
	advanceToPosition(t, v, 10)
	snapshot := newGrantMessage(3, first, second)
	snapshot.SnapshotStart = true

	require.NoError(t, v.ApplyMessage(snapshot))
	require.EqualValues(t, 10, v.StartStream())
	advanceToPosition(t, v, 11)
	require.True(t, v.AuthorizesDevice(1, 0, first, round, 0), "after an interrupted snapshot")
	require.False(t, v.AuthorizesDevice(1, 3, first, round, 0))

	require.NoError(t, v.ApplyMessage(snapshot))
	advanceToPosition(t, v, 50)
	require.False(t, v.AuthorizesDevice(1, 0, first, round, 0), "a mandate that the snapshot lacks")
	require.True(t, v.AuthorizesDevice(1, 3, second, round, 0))
	require.False(t, v.AuthorizesDevice(1, 3, protocol.ID{3}, round, 0))

	require.NoError(t, v.ApplyMessage(snapshot))
	require.ErrorContains(t, v.ApplyMessage(&fedfencev1.FollowResponse{Position: new(uint64(49))}), "behind")
	require.EqualValues(t, 50, v.GetPosition())
}

func TestRoundIsHiddenUntilItsOpenPosition(t *testing.T) {
	v := New()
	study := &fedfencev1.Study{Id: 1, LastRound: &fedfencev1.Round{OpenPosition: 100}}
	require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}}))
	require.Nil(t, v.GetStudy(1))
	advanceToPosition(t, v, 100)
	require.Same(t, study, v.GetStudy(1))
}

func TestLedgerTimeSurvivesSlowAndUnconfirmedReplies(t *testing.T) {
	v := New()
	confirm := func(timeMs int64, confirmed bool, requestedMs, repliedMs int64) int64 {
		repliedAt := start.Add(time.Duration(repliedMs) * time.Millisecond)
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{TimeMs: timeMs, ClockConfirmed: confirmed}, start.Add(time.Duration(requestedMs)*time.Millisecond), repliedAt)
		estimateMs, _ := v.GetTime(repliedAt)
		return estimateMs
	}
	require.EqualValues(t, 5000, confirm(5000, true, 0, 0))
	require.EqualValues(t, 5900, confirm(5100, true, 100, 900), "slow reply")
	require.EqualValues(t, 7000, confirm(5900, false, 2000, 2000), "unconfirmed clock")
	require.EqualValues(t, 7801, confirm(7800, true, 3000, 3000), "leader with an earlier clock")
}

func TestNewLeaderDoesNotMakeAggregatorsUnready(t *testing.T) {
	v := New()
	listReady := func(tenureMs uint64, names ...string) (ready []string) {
		reply := &fedfencev1.HeartbeatResponse{LeaderTenureMs: tenureMs}
		for _, name := range names {
			reply.Aggregators = append(reply.Aggregators, &fedfencev1.AggregatorPresence{Name: name})
		}
		v.ConfirmFreshness(reply, start, start)
		for _, peer := range v.GetPresence().ListReady() {
			ready = append(ready, peer.Name)
		}
		return ready
	}
	require.Equal(t, []string{"a", "b"}, listReady(9000, "b", "a"))
	require.Equal(t, []string{"a", "b"}, listReady(100, "b"))
	require.Equal(t, []string{"b"}, listReady(1000, "b"))
	require.Len(t, v.GetPresence().Aggregators, 2)
}

// FuzzApply requires that no stream message moves the view back, or authorizes a device that it does not name.
func FuzzApply(f *testing.F) {
	valid := newGrantMessage(0, protocol.ID{1})
	valid.Position = new(uint64(9))
	data, err := proto.Marshal(valid)
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		message, device := new(fedfencev1.FollowResponse), protocol.ID{0xfe}
		// Mandate indexes are dense and come from a trusted replica, so the view allocates up to any index.
		hasLargeIndex := func(mandate *fedfencev1.ViewMandate) bool { return mandate.GetIndex() > 1<<16 }
		if proto.Unmarshal(data, message) != nil || slices.ContainsFunc(message.GetGranted(), hasLargeIndex) || len(message.GetMandateBlocks())+len(message.GetGrantCounts()) > 0 || bytes.Contains(data, device[:]) {
			return
		}
		v := New()
		advanceToPosition(t, v, 5)
		_ = v.ApplyMessage(message)
		require.GreaterOrEqual(t, v.StartStream(), uint64(5))
		for _, mandate := range message.GetGranted() {
			require.False(t, v.AuthorizesDevice(mandate.GetStudyId(), mandate.GetIndex(), device, consent.Round{OpenPosition: 1 << 62}, 0))
		}
	})
}

func TestPublicationIsDueAroundTheCloseOfAnOpenRound(t *testing.T) {
	v := New()
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{TimeMs: 1000}, start, start)
	setRound := func(studyID uint32, state fedfencev1.RoundState, closeTimeMs int64) {
		study := &fedfencev1.Study{Id: studyID, LastRound: &fedfencev1.Round{State: state, CloseTimeMs: closeTimeMs}}
		require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}}))
	}
	isDue := func(timeMs int64) bool {
		return v.IsPublicationDue(start.Add(time.Duration(timeMs-1000) * time.Millisecond))
	}
	require.False(t, isDue(2000))
	setRound(1, fedfencev1.RoundState_ROUND_STATE_OPEN, 3000)
	setRound(2, fedfencev1.RoundState_ROUND_STATE_OPEN, 2000)
	for _, closeTimeMs := range []int64{2000, 3000} {
		require.False(t, isDue(closeTimeMs-publicationLeadMs-1))
		require.True(t, isDue(closeTimeMs-publicationLeadMs))
		require.True(t, isDue(closeTimeMs+maxPublicationDueMs))
		require.False(t, isDue(closeTimeMs+maxPublicationDueMs+1))
	}
	setRound(2, fedfencev1.RoundState_ROUND_STATE_PUBLISHED, 2000)
	require.False(t, isDue(2000))
	require.True(t, isDue(3000))
}

func TestStudyWatcherIgnoresOtherStudies(t *testing.T) {
	isClosed := func(changed <-chan struct{}) bool {
		select {
		case <-changed:
			return true
		default:
			return false
		}
	}
	v := New()
	first, second, all := v.WatchStudy(1), v.WatchStudy(2), v.WatchChanges()
	require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{{Id: 1}}}))
	require.False(t, isClosed(first), "the change has no position yet")
	advanceToPosition(t, v, 10)
	require.Equal(t, []bool{true, false, true}, []bool{isClosed(first), isClosed(second), isClosed(all)})
	confirmed := v.WatchConfirmations()
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{}, start, start)
	require.Equal(t, []bool{true, false}, []bool{isClosed(confirmed), isClosed(second)})
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{{Name: "a"}}}, start, start)
	require.True(t, isClosed(second))
}
