package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// P9. All studies have the same patients, so each revocation is under every hold.
func TestRoundsWithOverlappingHoldsArePublishedByTheSecondAttempt(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	const studyCount, closeInterval, revocationInterval, duration = 10, 600 * time.Millisecond, 50 * time.Millisecond, 10 * time.Second
	e := newExchange(t, options{sites: threeSites, studyCount: studyCount, patientCount: 400, followsAppointments: true, longRoundDuration: duration})
	n := &wideAreaNetwork{exchange: e, getRoundTrip: func(_, _ string) time.Duration { return 400 * time.Millisecond }}
	n.connectSites()
	openTime, numbers := e.GetElapsedTime()+2*duration, make(map[uint32]uint64)
	e.onStep = func(_ *process, studyID uint32, s step) time.Duration {
		if s != stepOpenRound || numbers[studyID] != 0 {
			return 0
		}
		numbers[studyID] = e.getStudy(studyID).GetLastRound().GetNumber() + 1
		return max(openTime+time.Duration(studyID)*closeInterval-e.GetElapsedTime(), 0)
	}
	e.RunFor(openTime + duration - e.GetElapsedTime())
	for index, p := range e.patients {
		e.ScheduleAction(time.Duration(index)*revocationInterval, func() { p.revokeMandate(protocol.AllStudies) })
	}
	rounds := make(map[uint32]*fedfencev1.Round)
	e.waitUntil("every round has ended", func() bool {
		for studyID, number := range numbers {
			if round := e.getStudy(studyID).GetLastRound(); round.GetNumber() == number && round.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
				rounds[studyID] = round
			}
		}
		return len(rounds) == studyCount
	})
	e.Network.GetLinkDelay = nil
	for studyID := uint32(1); studyID <= studyCount; studyID++ {
		round := rounds[studyID]
		t.Logf("study %d ended after %d ms and %d attempts", studyID, round.GetEndTimeMs()-round.GetCloseTimeMs(), round.GetCounts().GetPublishAttempts())
		assert.Equal(t, fedfencev1.RoundState_ROUND_STATE_PUBLISHED, round.GetState(), "study %d: %s", studyID, round.GetAbortReason())
		assert.LessOrEqual(t, round.GetCounts().GetPublishAttempts(), uint32(2), "study %d", studyID)
		require.Positive(t, round.GetCounts().GetExcluded())
	}
}
