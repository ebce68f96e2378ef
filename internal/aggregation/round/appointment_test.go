package round

import (
	"math"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// openContendedRound advances to the start of a round whose cohort is a sixth of the patients, and opens it as a coordinator would.
func (f *fixture) openContendedRound(number int64) {
	previous, study := proto.CloneOf(f.config.View.GetStudy(1)), f.newStudy(uint64(number))
	round := study.GetLastRound()
	round.OpenTimeMs, round.CloseTimeMs, round.OpenPosition = openTimeMs+(number-1)*durationMs, openTimeMs+number*durationMs, f.position+1
	study.Config.CohortSize, study.Terms, study.Coordinator = 2, round.GetTerms(), "coordinator"
	previous.Config, previous.Terms = study.GetConfig(), study.GetTerms()
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{previous}})
	round.Plan = f.PlanRound(previous, round.GetOpenTimeMs())
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	f.advanceTime(time.UnixMilli(round.GetOpenTimeMs()).Sub(f.now))
}

// addTurns publishes turnCount versions that each select mandate.
func (f *fixture) addTurns(mandate uint32, turnCount int) {
	for range turnCount {
		update := f.config.View.NewTurnUpdate(f.config.View.GetStudy(1).GetLastRound(), roaring.BitmapOf(mandate), 0, 0)
		f.applyNextMessage(&fedfencev1.FollowResponse{TurnUpdates: []*fedfencev1.TurnUpdate{update}})
	}
}

func (f *fixture) advanceTo(timeMs int64) {
	f.openContendedRound((timeMs-openTimeMs)/durationMs + 1)
	f.advanceTime(time.UnixMilli(timeMs).Sub(f.now))
}

// requestAppointment returns the appointment of the reply, and its refusal code if it has one.
func (f *fixture) requestAppointment(mandate uint32, key *protocol.PrivateKey, proof []byte) (protocol.Appointment, protocol.RefusalCode) {
	request := f.newCheckIn(mandate, key)
	request.Studies[0].AppointmentProof = proof
	assignment, refusal := f.sendCheckIn(request)
	if refusal != nil {
		require.NotNil(f.t, refusal.Appointment, refusal.Message)
		return *refusal.Appointment, refusal.Code
	}
	return assignment.Appointment, ""
}

const waitingMandate = 1

func TestRegrantAndMoreDevicesGainNoTurn(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.addTurns(waitingMandate, 2)
	// The patient grants again, to two other devices.
	first, second := f.keys[0].PublicKey().Fingerprint(), f.keys[1].PublicKey().Fingerprint()
	f.applyNextMessage(&fedfencev1.FollowResponse{
		Scopes: []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)}, Ended: []*fedfencev1.MandateRef{{StudyId: 1, Index: waitingMandate}},
		Granted: []*fedfencev1.ViewMandate{{
			StudyId: 1, Index: mandateCount, FirstIndexOffset: mandateCount - waitingMandate,
			GrantPosition: f.position, ExpiryMs: 1 << 50, DeviceFingerprints: append(first[:], second[:]...),
		}},
	})
	f.advanceTo(openTimeMs + durationMs)
	for _, key := range f.keys[:2] {
		_, code := f.requestAppointment(mandateCount, key, nil)
		require.Equal(t, protocol.CodeNotDue, code)
	}
	_, code := f.requestAppointment(2, f.keys[2], nil)
	require.Empty(t, code, "a patient without turns")
}

func TestPatientWhoIsAheadGetsAVacancyTurnOnlyAfterTheWindowOfAShortage(t *testing.T) {
	for selectedCount, expectedCode := range map[uint32]protocol.RefusalCode{1: "", 2: protocol.CodeNotDue} {
		f := newSmallFixture(t)
		f.openContendedRound(1)
		f.addTurns(waitingMandate, 2)
		study := proto.CloneOf(f.config.View.GetStudy(1))
		study.LastRound.Arrivals = &fedfencev1.RoundArrivals{SelectedCount: selectedCount, SurplusCount: 9}
		f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
		f.openContendedRound(2)
		_, code := f.requestAppointment(waitingMandate, f.keys[waitingMandate], nil)
		require.Equal(t, protocol.CodeNotDue, code)
		f.advanceTime(durationMs / 4 * time.Millisecond)
		_, code = f.requestAppointment(waitingMandate, f.keys[waitingMandate], nil)
		require.Equal(t, expectedCode, code)
		response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 2})
		require.NoError(t, err)
		require.Equal(t, 2-selectedCount, response.GetVacancyTurnCount())
	}
}

func TestFullRoundDeclinesStandbyAndCountsItAsSurplus(t *testing.T) {
	f := newSmallFixture(t)
	f.cohortSize = 2
	f.openContendedRound(1)
	require.False(t, f.declinesToken(f.newToken(5, 1)), "the round has vacancies")
	for mandate, expectedCode := range []protocol.RefusalCode{"", "", protocol.CodeCohortFull} {
		_, code := f.requestAppointment(uint32(mandate), f.keys[mandate], nil)
		require.Equal(t, expectedCode, code)
	}
	require.True(t, f.declinesToken(f.newToken(3, 1)))
	require.False(t, f.declinesToken(f.newToken(4, 0)), "the device has no later appointment")
	f.advanceTime(durationMs / 2 * time.Millisecond)
	require.False(t, f.declinesToken(f.newToken(6, 1)), "the device may have come for the next round")
	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1})
	require.NoError(t, err)
	require.Equal(t, consent.MarshalBitmap(roaring.BitmapOf(2, 3)), response.GetSurplus())
}

// newToken returns the first token of an appointment at the current time.
func (f *fixture) newToken(mandate uint32, standbyCount int64) []byte {
	appointment := protocol.Appointment{RoundMs: uint32(rotation.Round{DurationMs: durationMs}.GetPeriodMs())}
	f.scheduleKey.Load().AddTokens(&appointment, 1, mandate, standbyCount, f.now.UnixMilli())
	return appointment.GetStandbyToken()
}

func (f *fixture) newTurnToken(mandate uint32) []byte { return f.newToken(mandate, 0) }

func (f *fixture) congestLink() {
	for range 3 {
		f.meter.AddSample(schedule.Sample{Interval: time.Second, AcceptedCount: 50, RoundTripCount: 50, LossCount: 20})
	}
	f.meter.AdmitsHandshake(f.now.UnixMilli())
	f.meter.RecordSelection(1<<30, 0)
}

func TestOnlyACongestedLinkDeclinesADeviceAtItsTurn(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	f.advanceTo(openTimeMs + durationMs)
	f.congestLink()
	require.False(t, f.declinesToken(f.newTurnToken(0)), "the round lacks its minimum")
	f.meter = schedule.Meter{}
	_, code := f.requestAppointment(0, f.keys[0], nil)
	require.Empty(t, code)
	require.False(t, f.declinesToken(f.newTurnToken(1)), "the link is idle")
	f.congestLink()
	require.True(t, f.declinesToken(f.newTurnToken(2)))
	token := f.newTurnToken(3)
	require.False(t, f.declinesToken(token[1:]))
	require.False(t, f.declinesToken(make([]byte, len(token))))
	f.advanceTime(21 * time.Second)
	f.congestLink()
	require.True(t, f.declinesToken(f.newTurnToken(4)))
	require.False(t, f.declinesToken(token), "the token has expired")
	for range 100 {
		require.False(t, f.DeclinesHandshake(nil, 400), "the connection may carry an upload")
	}
	require.True(t, f.DeclinesHandshake(token, 400), "the link has no capacity for a handshake")
	require.True(t, f.DeclinesHandshake(make([]byte, len(token)), 400))
}

func TestDemandFollowsTheSizeOfTheSentTask(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	_, code := f.requestAppointment(0, f.keys[0], nil)
	require.Empty(t, code)
	study, r := f.getOpenRound(1)
	timeMs, _ := f.CheckAdmission()
	_, plan := f.getPlan(study, timeMs+planLifetimeMs)
	require.Equal(t, len(*r.task.Load())+r.format.GetPayloadSize(), plan.demand.TransferBytes)
}

// endRound publishes the round of openContendedRound at its close, and applies a SetStudyState.
func (f *fixture) endRound(state fedfencev1.StudyState, startTimeMs int64) {
	study := proto.CloneOf(f.config.View.GetStudy(1))
	study.State, study.StartTimeMs, study.LastRound.State = state, startTimeMs, fedfencev1.RoundState_ROUND_STATE_PUBLISHED
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	f.advanceTime(time.UnixMilli(study.GetLastRound().GetCloseTimeMs()).Sub(f.now))
}

func TestPostponedStudyGivesNoAppointmentAtItsStartTime(t *testing.T) {
	for _, startTimeMs := range []int64{openTimeMs + 30*24*time.Hour.Milliseconds(), 2.1e18, math.MaxInt64} {
		f := newSmallFixture(t)
		f.openContendedRound(1)
		study := proto.CloneOf(f.config.View.GetStudy(1))
		study.StartTimeMs = startTimeMs
		f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
		duringRound, _ := f.requestAppointment(0, f.keys[0], nil)
		require.Less(t, duringRound.DelayMs, uint32(2*mandateCount*durationMs))

		f.endRound(fedfencev1.StudyState_STUDY_STATE_ACTIVE, startTimeMs-durationMs)
		afterRound, _ := f.requestAppointment(1, f.keys[1], nil)
		require.Less(t, afterRound.DelayMs, uint32(2*durationMs))
		require.Empty(t, afterRound.Proof)
	}
}
