package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const distantRoundCount = 40

// runDistantCoordinator adds roundTripTime to the links between the coordinator and the other aggregators. Of distantRoundCount
// rounds after detectionTime, it counts the aborted ones, and the published ones that selected fewer devices than the cohort size.
// If routesToCoordinator is set, devices call only the current coordinator, as real ones do when no other aggregator gets quota.
func runDistantCoordinator(t *testing.T, roundTripTime time.Duration, routesToCoordinator bool) (abortedCount, shortCohortCount int) {
	e := newRunningExchange(t, options{patientCount: 150, cohortSize: 24})
	coordinatorName, _ := e.getCoordinatorAndPeer()
	e.linkDelays = make(map[[2]string]time.Duration)
	for _, p := range e.processes {
		if p.name != coordinatorName {
			e.linkDelays[[2]string{p.name, coordinatorName}] = roundTripTime / 2
			e.linkDelays[[2]string{coordinatorName, p.name}] = roundTripTime / 2
		}
	}
	if routesToCoordinator {
		e.chooseAggregator = func() int { return slices.Index(e.processes[:], e.findProcess(e.getStudy(1).GetCoordinator())) }
	}
	e.RunFor(detectionTime)
	firstNumber := e.getRoundNumber() + 1
	for i := range uint64(distantRoundCount) {
		round := e.waitForRoundEnd(firstNumber + i)
		if round.GetState() == fedfencev1.RoundState_ROUND_STATE_ABORTED {
			abortedCount++
		} else if int(round.GetCounts().GetSelected()) < e.cohortSize {
			shortCohortCount++
		}
	}
	return abortedCount, shortCohortCount
}

func TestCoordinatorWithARoundTripOf100MsFillsEveryCohort(t *testing.T) {
	abortedCount, shortCohortCount := runDistantCoordinator(t, 100*time.Millisecond, false)
	require.Zero(t, abortedCount)
	require.Zero(t, shortCohortCount)
}

func TestStudyLeavesACoordinatorBeyondTheSupportedRoundTrip(t *testing.T) {
	for roundTripTime, routesToCoordinator := range map[time.Duration]bool{700 * time.Millisecond: false, 1100 * time.Millisecond: true} {
		t.Run(roundTripTime.String(), func(t *testing.T) {
			abortedCount, shortCohortCount := runDistantCoordinator(t, roundTripTime, routesToCoordinator)
			require.Zero(t, abortedCount)
			require.Zero(t, shortCohortCount)
		})
	}
}
