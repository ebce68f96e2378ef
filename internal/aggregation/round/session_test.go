package round

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// sendSession returns the reply to the device of mandate 0, and its codes by study.
func (f *fixture) sendSession(stayMs uint32, studies ...protocol.StudyCheckIn) (*protocol.SessionReply, map[uint32]protocol.RefusalCode) {
	key := f.keys[0].PublicKey()
	token := f.macs.computeToken(key.Fingerprint())
	body, refusal := f.CheckInSession(context.Background(), &protocol.SessionCheckIn{Key: key, Proof: token[:], StayMs: stayMs, Studies: studies})
	require.Nil(f.t, refusal)
	reply, err := protocol.ParseSessionReply(slices.Concat(body.Parts...))
	require.NoError(f.t, err)
	codes := make(map[uint32]protocol.RefusalCode)
	for _, outcome := range reply.Outcomes {
		codes[outcome.Study] = outcome.Code
	}
	return reply, codes
}

// addStudy copies study 1, with a grant at position for the device of mandate 0.
func (f *fixture) addStudy(studyID uint32, position uint64) {
	study, device := proto.CloneOf(f.config.View.GetStudy(1)), f.keys[0].PublicKey().Fingerprint()
	study.Id, study.LastRound.StudyId = studyID, studyID
	f.applyNextMessage(&fedfencev1.FollowResponse{
		Studies: []*fedfencev1.Study{study}, Scopes: []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)},
		Granted: []*fedfencev1.ViewMandate{{StudyId: studyID, GrantPosition: position, ExpiryMs: 1 << 50, DeviceFingerprints: device[:]}},
	})
}

func TestSessionServesAllStudiesAndNamesTheLatestGrant(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.addStudy(2, 7)
	f.addStudy(3, 900)
	f.addStudy(4, 800)
	studies := []protocol.StudyCheckIn{{Study: 1, IsDue: true}, {Study: 2}, {Study: 4, IsDue: true}, {Study: 5, IsDue: true}}
	reply, codes := f.sendSession(protocol.AlwaysOn, studies...)
	require.Equal(t, map[uint32]protocol.RefusalCode{1: "", 2: "", 4: protocol.CodeNotCovered, 5: protocol.CodeUnknownStudy}, codes)
	require.EqualValues(t, 900, reply.GrantPosition, "a grant in a study that the device does not know")
	second := reply.Outcomes[slices.IndexFunc(reply.Outcomes, func(o protocol.StudyOutcome) bool { return o.Study == 2 })]
	require.Equal(t, f.macs.computeTicket(f.keys[0].PublicKey().Fingerprint(), 2, 1, 0, openTimeMs), second.Assignment.Ticket)

	_, codes = f.sendSession(protocol.AlwaysOn, studies[:2]...)
	require.Equal(t, map[uint32]protocol.RefusalCode{1: "", 2: ""}, codes, "the reply was lost")
	_, codes = f.sendSession(protocol.AlwaysOn, protocol.StudyCheckIn{Study: 2, AppointmentProof: second.Appointment.Proof}, protocol.StudyCheckIn{Study: 4})
	require.Empty(t, codes, "the device has had its turn")

	_, refusal := f.CheckInSession(t.Context(), &protocol.SessionCheckIn{Key: f.keys[1].PublicKey(), Proof: reply.Token[:]})
	requireRefusal(t, protocol.CodeBadToken, refusal)
}

func TestSessionIsRefusedIfTheViewBecomesStaleWhileItWaitsForQuota(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.quotaDelay = view.FreshnessBound
	key := f.keys[0].PublicKey()
	token := f.macs.computeToken(key.Fingerprint())
	_, refusal := f.CheckInSession(t.Context(), &protocol.SessionCheckIn{
		Key: key, Proof: token[:], StayMs: protocol.AlwaysOn, Studies: []protocol.StudyCheckIn{{Study: 1, IsDue: true}},
	})
	requireRefusal(t, protocol.CodeStaleView, refusal)
}

func TestSessionIsRefusedIfOnlyAnotherAggregatorCanServeIt(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.addStudy(2, 7)
	f.addStudy(3, 900)
	f.failingStudyID = 1
	key, failing := f.keys[0].PublicKey(), protocol.StudyCheckIn{Study: 1, IsDue: true}
	token := f.macs.computeToken(key.Fingerprint())
	_, refusal := f.CheckInSession(t.Context(), &protocol.SessionCheckIn{
		Key: key, Proof: token[:], StayMs: protocol.AlwaysOn, Studies: []protocol.StudyCheckIn{failing, {Study: 3}},
	})
	requireRefusal(t, protocol.CodeUnavailable, refusal)

	_, codes := f.sendSession(protocol.AlwaysOn, failing, protocol.StudyCheckIn{Study: 2})
	require.Equal(t, map[uint32]protocol.RefusalCode{1: protocol.CodeUnavailable, 2: ""}, codes)
	_, codes = f.sendSession(protocol.AlwaysOn, failing, protocol.StudyCheckIn{Study: 3, IsDue: true})
	require.Equal(t, map[uint32]protocol.RefusalCode{1: protocol.CodeUnavailable, 3: protocol.CodeNotCovered}, codes)
}

// changePlan replaces the plan of the open round of study 1.
func (f *fixture) changePlan(change func(*fedfencev1.RoundPlan)) {
	study := proto.CloneOf(f.config.View.GetStudy(1))
	change(study.GetLastRound().GetPlan())
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
}

func TestLongWindowLeavesRoomForDevicesThatAreRarelyAwake(t *testing.T) {
	for stayMs, expectedCount := range map[uint32]int{protocol.AlwaysOn: 0, durationMs: 1} {
		f := newSmallFixture(t)
		f.openContendedRound(1)
		f.changePlan(func(plan *fedfencev1.RoundPlan) { plan.HasLongWindow = true })
		_, codes := f.sendSession(stayMs, protocol.StudyCheckIn{Study: 1})
		require.Len(t, codes, expectedCount, "stayMs %d", stayMs)
		f.advanceTime(time.Second)
		_, codes = f.sendSession(stayMs, protocol.StudyCheckIn{Study: 1})
		require.Equal(t, map[uint32]protocol.RefusalCode{1: ""}, codes, "the round is behind its window")
	}
}

func TestPlanLimitsTheCohortBelowTheQuota(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.changePlan(func(plan *fedfencev1.RoundPlan) { plan.CohortSize = 1 })
	var codes []protocol.RefusalCode
	for _, mandate := range []uint32{0, 1, 0} {
		_, code := f.requestAppointment(mandate, f.keys[mandate], nil)
		codes = append(codes, code)
	}
	require.Equal(t, []protocol.RefusalCode{"", protocol.CodeCohortFull, ""}, codes)
}

func TestPhoneIsSelectedLateInARoundIfItCanFinish(t *testing.T) {
	for workMs, expected := range map[uint32]protocol.RefusalCode{0: "", durationMs / 20: "", durationMs / 5: protocol.CodeRoundClosed} {
		f := newSmallFixture(t)
		f.advanceTo(openTimeMs + durationMs*85/100)
		_, codes := f.sendSession(durationMs/4, protocol.StudyCheckIn{Study: 1, IsDue: true, WorkMs: workMs})
		require.Equal(t, map[uint32]protocol.RefusalCode{1: expected}, codes)
	}
}

func TestDrainWithoutASuccessorFinishesOnlyTheOpenRound(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.StartDrain(true)
	f.StartDrain(false)
	require.Nil(t, f.sendUpload(f.newUpload(0, 1, 5)))
	f.openContendedRound(2)
	_, refusal := f.sendCheckIn(f.newCheckIn(1, f.keys[1]))
	requireRefusal(t, protocol.CodeUnavailable, refusal)
}

func TestCohortOfAPausedStudyReachesAnyQuery(t *testing.T) {
	const cohortSize, roundMs = 3000, 30_000
	for presentCount, coveredCount := range map[int]int{cohortSize: cohortSize, 4000: 50_000, 17_000: 50_000, 50_000: 50_000} {
		s, p := new(studySchedule), &studyPlan{
			latest: rotation.Round{Plan: rotation.Plan{CoveredCount: uint32(coveredCount)}}, serverCount: 1,
			study: &fedfencev1.Study{State: fedfencev1.StudyState_STUDY_STATE_PAUSED, Config: &fedfencev1.RoundConfig{DurationMs: roundMs, CohortSize: cohortSize}},
		}
		// arrivals lists the devices by the second of their check-in.
		arrivals := make(map[int64][]int)
		for device := range presentCount {
			second := int64(device * roundMs / cohortSize / 1000)
			arrivals[second] = append(arrivals[second], device)
		}
		for second := range int64(15 * time.Minute / time.Second) {
			for _, device := range arrivals[second] {
				next := max(s.chooseIdleTime(p, true, 1000*second)/1000, second+1)
				arrivals[next] = append(arrivals[next], device)
			}
		}
		for _, openSecond := range []int64{60, 170, 800} {
			reached := make(map[int]bool)
			for second := range int64(roundMs * 3 / 4 / 1000) {
				for _, device := range arrivals[openSecond+second] {
					reached[device] = true
				}
			}
			require.GreaterOrEqual(t, len(reached), cohortSize, "%d devices after %d s", presentCount, openSecond)
		}
	}
}
