package rules

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func TestRestartExcusesOneTurnOfEachRecentlySelectedPatient(t *testing.T) {
	restart := []trace.Disruption{{Begin: time.Minute, End: time.Minute + time.Second, MaxGainedTurnCount: 1}}
	gained, first, second := gainedTurns{}, membership{new(patient), 1}, membership{new(patient), 1}
	assert.False(t, gained.excuseTurn(restart, first, 50*time.Second), "a saved booking")
	assert.False(t, gained.excuseTurn(restart, first, 70*time.Second), "a booking after the recovery")
	assert.True(t, gained.excuseTurn(restart, first, 58*time.Second))
	assert.False(t, gained.excuseTurn(restart, first, 59*time.Second), "a second turn")
	assert.True(t, gained.excuseTurn(restart, second, 59*time.Second))
}

// countLeadViolations checks one round for each of onlineCounts, in which that many of 100 patients check in.
// Patient 0 is selected in every round. The check-ins of all patients from answeredCount on get no reply.
func countLeadViolations(answeredCount int, onlineCounts ...int) int {
	s, key := &study{}, protocol.PublicKey{1}
	c := &checker{Trace: trace.New(), ledger: ledger{studies: map[uint32]*study{1: s}}, report: &Report{Rules: map[string]*Rule{}, Counts: map[string]int{}}}
	for range 100 {
		grant := &protocol.Grant{ExpiryMs: math.MaxInt64, DeviceKeys: []protocol.PublicKey{key}}
		s.mandates = append(s.mandates, &mandate{Grant: grant, patient: new(patient), endPosition: notEnded})
	}
	for roundIndex, onlineCount := range onlineCounts {
		openTime, number := time.Duration(roundIndex)*time.Second, uint64(roundIndex+1)
		openMs := c.Start.Add(openTime).UnixMilli()
		s.rounds = append(s.rounds, &v1.Round{Number: number, OpenPosition: number, OpenTimeMs: openMs, CloseTimeMs: openMs + 1000})
		for index := onlineCount - 1; index >= 0; index-- {
			checkIn := trace.CheckIn{Call: trace.Call{Start: openTime, Reply: openTime}, Study: 1, Mandate: uint32(index), Key: key}
			if index == 0 {
				checkIn.Outcome, checkIn.Task.Round = trace.Succeeded, number
			} else if index < answeredCount {
				checkIn.Outcome, checkIn.RefusalCode = trace.Refused, protocol.CodeCohortFull
			}
			c.CheckIns = append(c.CheckIns, checkIn)
		}
	}
	c.checkAppointments()
	return c.report.Rules["appointments/lead"].ViolationCount
}

func TestLeadIsExcusedOnlyWhileMostPatientsAreOffline(t *testing.T) {
	assert.Zero(t, countLeadViolations(100, 49, 49, 49, 49, 49, 49), "most patients are offline")
	assert.Equal(t, 3, countLeadViolations(100, 50, 50, 50, 50, 50, 50), "half of the patients are online")
	assert.Equal(t, 3, countLeadViolations(20, 90, 90, 90, 90, 90, 90), "the servers answer few patients")
	assert.Equal(t, 3, countLeadViolations(100, 49, 90, 90, 90, 90, 90, 90), "the patients return after the first round")
}
