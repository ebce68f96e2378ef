package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newWithheldFixture returns an aggregator of a study that withholds its counts, in which the last retiredCount patients have spent their budgets.
func newWithheldFixture(t *testing.T, cohortSize, retiredCount uint32, isPaused bool) *fixture {
	f := newSmallFixture(t)
	study := f.newStudy(1)
	study.LastRound.OpenTimeMs, study.LastRound.EstimatesCount = openTimeMs, true
	if study.Config.CohortSize, study.Terms = cohortSize, study.GetLastRound().GetTerms(); isPaused {
		study.State, study.LastRound.State = fedfencev1.StudyState_STUDY_STATE_PAUSED, fedfencev1.RoundState_ROUND_STATE_PUBLISHED
	}
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	for index := range retiredCount {
		f.revokeMandate(mandateCount - 1 - index)
	}
	f.advanceTime(time.Second)
	return f
}

func TestAppointmentsDoNotCountSpentBudgets(t *testing.T) {
	for name, test := range map[string]struct{ cohortSize, keyIndex uint32 }{
		"unknown key, all fit": {20, 1}, "unknown key, the remaining patients fit": {8, 1}, "unknown key, contended": {1, 1}, "own key, all fit": {20, 0},
	} {
		var appointments []protocol.Appointment
		for _, retiredCount := range []uint32{0, 9} {
			f := newWithheldFixture(t, test.cohortSize, retiredCount, false)
			appointment, _ := f.requestAppointment(0, f.keys[test.keyIndex], nil)
			appointments = append(appointments, appointment)
		}
		require.Equal(t, appointments[0], appointments[1], name)
	}
}

func TestUnknownKeyDoesNotSeeTheQueueOfAPausedStudy(t *testing.T) {
	const queueMs = (mandateCount - 1) * durationMs / idleCohortCount
	for _, retiredCount := range []uint32{0, 9} {
		f := newWithheldFixture(t, 1, retiredCount, true)
		appointment, _ := f.requestAppointment(0, f.keys[1], nil)
		require.InDelta(t, queueMs+minRetryMs+durationMs/4, appointment.DelayMs, durationMs/4+2)
	}
}
