package round

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// sendCheckInV2 returns the appointment of the reply, and its refusal code if it has one.
func (f *fixture) sendCheckInV2(mandate uint32, key *protocol.PrivateKey, proof []byte) (protocol.Appointment, protocol.RefusalCode) {
	request := f.newCheckIn(mandate, key)
	request.V2, request.AppointmentProof = true, proof
	selection, refusal := f.CheckInV2(context.Background(), request.Append(nil))
	if refusal != nil {
		require.NotNil(f.t, refusal.Appointment, refusal.Message)
		return *refusal.Appointment, refusal.Code
	}
	assignment, err := protocol.ParseAssignmentV2(append(selection.Prefix, selection.Task...))
	require.NoError(f.t, err)
	return assignment.Appointment, ""
}

const waitingMandate = 10

// newBookedFixture returns an aggregator at which the patients have checked in, and the appointment of waitingMandate.
func newBookedFixture(t *testing.T) (f *fixture, appointment protocol.Appointment) {
	f = newSmallFixture(t)
	f.cohortSize = 2
	f.openContendedRound(1)
	for mandate := range uint32(waitingMandate + 1) {
		appointment, _ = f.sendCheckInV2(mandate, f.keys[mandate], nil)
	}
	require.Greater(t, appointment.DelayMs, uint32(2*durationMs))
	return f, appointment
}

func TestNothingAdvancesAnAppointment(t *testing.T) {
	f, appointment := newBookedFixture(t)
	dueMs := openTimeMs + int64(appointment.DelayMs)
	// The patient grants again, to two other devices.
	first, second := f.keys[0].PublicKey().Fingerprint(), f.keys[1].PublicKey().Fingerprint()
	f.applyNextMessage(&fedfencev1.FollowResponse{
		Scopes: []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)}, Ended: []*fedfencev1.MandateRef{{StudyId: 1, Index: waitingMandate}},
		Granted: []*fedfencev1.ViewMandate{{
			StudyId: 1, Index: mandateCount, FirstIndexOffset: mandateCount - waitingMandate,
			GrantPosition: f.position, ExpiryMs: 1 << 50, DeviceFingerprints: append(first[:], second[:]...),
		}},
	})
	for _, timeMs := range []int64{openTimeMs + durationMs, dueMs - 2} {
		f.advanceTo(timeMs)
		for _, key := range f.keys[:2] {
			repeated, code := f.sendCheckInV2(mandateCount, key, nil)
			require.Equal(t, protocol.CodeNotDue, code)
			require.Equal(t, dueMs, timeMs+int64(repeated.DelayMs))
		}
		_, refusal := f.sendCheckIn(f.newCheckIn(mandateCount, f.keys[0]))
		requireRefusal(t, protocol.CodeCohortFull, refusal)
		require.Equal(t, dueMs, timeMs+refusal.RetryAfterMs, "version 1")
	}
	f.advanceTime(2 * time.Millisecond)
	_, refusal := f.sendCheckIn(f.newCheckIn(mandateCount, f.keys[0]))
	require.Nil(t, refusal)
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
		_, code := restarted.sendCheckInV2(test.mandate, restarted.keys[test.mandate], test.proof)
		require.Equal(t, test.isHonored, code == protocol.CodeNotDue, name)
	}
}

func listGrantedLimits(*fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaLimit {
	return []*fedfencev1.QuotaLimit{{ProcessId: 9, SelectedLimit: 1}}
}

func TestAggregatorLearnsTheLimitsBeforeItsFirstSelection(t *testing.T) {
	f, coordinator := newSmallFixture(t), newSmallFixture(t)
	f.openContendedRound(1)
	coordinator.openContendedRound(1)
	bookingSync := f.NewBookingSync("successor")
	for _, expectsLimits := range []bool{true, false} {
		f.advanceTime(syncIntervalMs * time.Millisecond)
		call := bookingSync.StartCalls()[0]
		response, err := coordinator.SyncBookings(call.Request, listGrantedLimits)
		require.NoError(t, err)
		require.Equal(t, expectsLimits, response.GetStudies()[0].GetQuota() != nil)
		require.NoError(t, bookingSync.FinishCall(call, response))
		require.Len(t, f.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage().GetKnownLimits(), 1)
	}
}

func TestBookingsReachEveryAggregatorThroughARestartedCoordinator(t *testing.T) {
	source, appointment := newBookedFixture(t)
	other := newSmallFixture(t)
	other.openContendedRound(1)
	syncs := map[*fixture]*BookingSync{source: source.NewBookingSync("source"), other: other.NewBookingSync("other")}
	exchangeBookings := func(f, coordinator *fixture) {
		f.advanceTime(syncIntervalMs * time.Millisecond)
		calls := syncs[f].StartCalls()
		require.Len(t, calls, 1)
		response, err := coordinator.SyncBookings(calls[0].Request, listGrantedLimits)
		require.NoError(t, err)
		require.NoError(t, syncs[f].FinishCall(calls[0], response))
	}
	var coordinator *fixture
	for processID := range uint64(2) {
		coordinator = newSmallFixture(t)
		coordinator.config.ProcessID = processID + 1
		exchangeBookings(source, coordinator)
		exchangeBookings(source, coordinator)
	}
	exchangeBookings(other, coordinator)
	other.openContendedRound(2)
	repeated, code := other.sendCheckInV2(waitingMandate, other.keys[waitingMandate], nil)
	require.Equal(t, protocol.CodeNotDue, code)
	require.Equal(t, appointment.DelayMs-durationMs, repeated.DelayMs)
}

func TestOnlyACongestedLinkDeclinesADeviceAtItsTurn(t *testing.T) {
	f := newSmallFixture(t)
	f.openContendedRound(1)
	appointment, _ := f.sendCheckInV2(0, f.keys[0], nil)
	require.Zero(t, appointment.FallbackMs)
	token := appointment.StandbyToken
	f.advanceTo(openTimeMs + int64(appointment.DelayMs))
	congestLink := func() {
		for range 3 {
			f.meter.AddSample(schedule.Sample{Interval: time.Second, AcceptedCount: 50, RoundTripCount: 50, LossCount: 20})
		}
		f.meter.AdmitsHandshake(f.now.UnixMilli())
		f.meter.RecordSelection(1 << 30)
	}
	congestLink()
	require.False(t, f.DeclinesToken(token), "the round lacks its minimum")
	f.meter = schedule.Meter{}
	_, code := f.sendCheckInV2(0, f.keys[0], nil)
	require.Empty(t, code)
	require.False(t, f.DeclinesToken(token), "the link is idle")
	congestLink()
	require.True(t, f.DeclinesToken(token))
	require.False(t, f.DeclinesToken(token[1:]))
	require.False(t, f.DeclinesToken(make([]byte, len(token))))
	f.advanceTime(durationMs / 2 * time.Millisecond)
	require.False(t, f.DeclinesToken(token), "the token is replayed")
}

func TestCohortOfAPausedStudyReturnsWithinTheRoundOfAQuery(t *testing.T) {
	const cohortSize, roundMs = 10_000, 20_000
	for rotationCount, minCount := range map[int]int{1: cohortSize, 5: cohortSize / 3} {
		p := &studyPlan{
			Plan:  schedule.Plan{Timing: schedule.Timing{DurationMs: roundMs, PeriodMs: roundMs}, CohortSize: cohortSize},
			study: &fedfencev1.Study{State: fedfencev1.StudyState_STUDY_STATE_PAUSED}, coveredCount: rotationCount * cohortSize,
		}
		// All devices have just checked in.
		returnCount := 0
		for range p.coveredCount {
			if p.newUnbookedAppointment(openTimeMs).DelayMs < roundMs*4/5 {
				returnCount++
			}
		}
		require.GreaterOrEqual(t, returnCount, minCount)
	}
}
