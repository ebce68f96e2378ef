package round

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// openContendedRound advances to the start of a round whose cohort is a sixth of the patients.
func (f *fixture) openContendedRound(number int64) {
	study := f.newStudy(uint64(number))
	round := study.GetLastRound()
	round.OpenTimeMs, round.CloseTimeMs, round.OpenPosition = openTimeMs+(number-1)*durationMs, openTimeMs+number*durationMs, f.position+1
	study.Config.CohortSize, study.Terms, study.Coordinator = 2, round.GetTerms(), "coordinator"
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	f.advanceTime(time.UnixMilli(round.GetOpenTimeMs()).Sub(f.now))
}

func (f *fixture) advanceTo(timeMs int64) {
	f.openContendedRound((timeMs-openTimeMs)/durationMs + 1)
	f.advanceTime(time.UnixMilli(timeMs).Sub(f.now))
}

// requestAppointment returns the appointment of the reply, and its refusal code if it has one.
func (f *fixture) requestAppointment(mandate uint32, key *protocol.PrivateKey, proof []byte) (protocol.Appointment, protocol.RefusalCode) {
	request := f.newCheckIn(mandate, key)
	request.AppointmentProof = proof
	selection, refusal := f.CheckIn(context.Background(), request.Append(nil))
	if refusal != nil {
		require.NotNil(f.t, refusal.Appointment, refusal.Message)
		return *refusal.Appointment, refusal.Code
	}
	assignment, err := protocol.ParseAssignment(slices.Concat(selection.Parts...))
	require.NoError(f.t, err)
	return assignment.Appointment, ""
}

func (f *fixture) getSelectionCount(appointment protocol.Appointment) int {
	_, booking := schedule.ParseRecord(f.macs.applyKeystream(appointment.Proof[:schedule.RecordSize], protocol.MAC(appointment.Proof[schedule.RecordSize:])))
	return int(booking.SelectionCount)
}

const waitingMandate = 1

// newBookedFixture returns an aggregator at which the patients have checked in, and the appointment of waitingMandate.
func newBookedFixture(t *testing.T) (f *fixture, appointment protocol.Appointment) {
	f = newSmallFixture(t)
	f.cohortSize = 2
	f.openContendedRound(1)
	// The patient has a turn, and is then ahead of the others.
	appointment, code := f.requestAppointment(waitingMandate, f.keys[waitingMandate], nil)
	require.Empty(t, code)
	for mandate := range uint32(expiringMandate) {
		f.requestAppointment(mandate, f.keys[mandate], nil)
	}
	return f, appointment
}

func TestRegrantAndMoreDevicesGainNoTurn(t *testing.T) {
	f, appointment := newBookedFixture(t)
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
		repeated, code := f.requestAppointment(mandateCount, key, nil)
		require.Equal(t, protocol.CodeNotDue, code)
		require.Equal(t, f.getSelectionCount(appointment), f.getSelectionCount(repeated))
	}
}

func TestProofRestoresOnlyItsOwnAppointment(t *testing.T) {
	_, appointment := newBookedFixture(t)
	altered := append([]byte(nil), appointment.Proof...)
	altered[10]++
	for name, test := range map[string]struct {
		mandate   uint32
		proof     []byte
		isHonored bool
	}{
		"own":           {waitingMandate, appointment.Proof, true},
		"other patient": {0, appointment.Proof, false},
		"altered":       {waitingMandate, altered, false},
		"truncated":     {waitingMandate, appointment.Proof[:7], false},
	} {
		restarted := newSmallFixture(t)
		restarted.openContendedRound(2)
		repeated, code := restarted.requestAppointment(test.mandate, restarted.keys[test.mandate], test.proof)
		earlierCount := restarted.getSelectionCount(repeated)
		if code == "" {
			earlierCount--
		}
		require.Equal(t, test.isHonored, earlierCount == 1, name)
	}
}

func TestOnlyACongestedLinkDeclinesADeviceAtItsTurn(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	appointment := protocol.Appointment{DelayMs: durationMs}
	f.scheduleKey.Load().AddTokens(&appointment, 1, 0, schedule.Standby{}, openTimeMs)
	token := appointment.StandbyToken
	f.advanceTo(openTimeMs + int64(appointment.DelayMs))
	congestLink := func() {
		for range 3 {
			f.meter.AddSample(schedule.Sample{Interval: time.Second, AcceptedCount: 50, RoundTripCount: 50, LossCount: 20})
		}
		f.meter.AdmitsHandshake(f.now.UnixMilli())
		f.meter.RecordSelection(1<<30, 0)
	}
	congestLink()
	require.False(t, f.declinesToken(token), "the round lacks its minimum")
	f.meter = schedule.Meter{}
	_, code := f.requestAppointment(0, f.keys[0], nil)
	require.Empty(t, code)
	require.False(t, f.declinesToken(token), "the link is idle")
	congestLink()
	require.True(t, f.declinesToken(token))
	require.False(t, f.declinesToken(token[1:]))
	require.False(t, f.declinesToken(make([]byte, len(token))))
	f.advanceTime(durationMs / 2 * time.Millisecond)
	require.False(t, f.declinesToken(token), "the token is replayed")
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
	require.Equal(t, len(*r.task.Load())+r.format.GetPayloadSize(), plan.getDemand().TransferBytes)
}

// endRound publishes the round of openContendedRound at its close, and applies a SetStudyState.
func (f *fixture) endRound(state fedfencev1.StudyState, startTimeMs int64) {
	study := proto.CloneOf(f.config.View.GetStudy(1))
	study.State, study.StartTimeMs, study.LastRound.State = state, startTimeMs, fedfencev1.RoundState_ROUND_STATE_PUBLISHED
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	f.advanceTime(time.UnixMilli(study.GetLastRound().GetCloseTimeMs()).Sub(f.now))
}

func TestPostponedStudyBooksNoTurnAtItsStartTime(t *testing.T) {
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

func TestPausesDoNotLengthenThePredictedPeriod(t *testing.T) {
	f := newSmallFixture(t)
	for number := range int64(4) {
		study := f.newStudy(uint64(number + 1))
		study.LastRound.OpenTimeMs, study.LastRound.CloseTimeMs = f.now.UnixMilli(), f.now.UnixMilli()+durationMs
		f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
		_, plan := f.getPlan(study, f.now.UnixMilli())
		require.EqualValues(t, durationMs, plan.PeriodMs)
		f.endRound(fedfencev1.StudyState_STUDY_STATE_PAUSED, 0)
		f.getPlan(f.config.View.GetStudy(1), f.now.UnixMilli())
		f.advanceTime(durationMs / 2 * time.Millisecond)
	}
}
