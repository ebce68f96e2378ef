package schedule

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// During the outage, the polling devices fill every cohort, and raise the level to their own scores.
func TestPollingDevicesYieldToPatientsWhoReturnFromAnOutage(t *testing.T) {
	const honestCount, laterRoundCount = 90, 30
	for _, c := range []struct{ pollerCount, outageRound, outageRoundCount int }{{10, 11, 8}, {15, 11, 8}, {15, 11, 30}, {25, 11, 16}, {40, 11, 40}, {10, 1, 3}, {15, 1, 8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			returnRound, earlierCount := c.outageRound+c.outageRoundCount, 0.0
			s := scenario{patientCount: honestCount + c.pollerCount, cohortSize: 10, pollerCount: c.pollerCount, roundCount: returnRound + laterRoundCount, availability: 1}
			s.durationMs, s.maxLagMs, s.maxOpenDelayMs = 2000, 20, 30
			s.onOpen = func(e *exchange, round int) {
				e.hasOnlyPollers = round >= c.outageRound && round < returnRound
				e.addEvent(e.nowMs, func() { // The polling devices precede every appointment.
					for _, patient := range e.random.Perm(c.pollerCount) {
						e.sendCheckIn(uint32(patient), 0)
					}
				})
				if round == returnRound+1 {
					earlierCount = getMeanShare(e.devices[:c.pollerCount])
				}
			}
			pollerTurnCount := getMeanShare(runScenario(s, 1).devices[:c.pollerCount]) - earlierCount
			fairTurnCount := float64(laterRoundCount*s.cohortSize) / float64(s.patientCount)
			t.Logf("%.1f turns per polling device, against a fair %.1f", pollerTurnCount, fairTurnCount)
			assert.LessOrEqual(t, pollerTurnCount, fairTurnCount+2)
		})
	}
}
