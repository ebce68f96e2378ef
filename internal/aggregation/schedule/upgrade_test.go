package schedule

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// getLongestWait returns the longest time between two turns of any device that ends after startMs, in rounds.
func (e *exchange) getLongestWait(startMs int64) (roundCount int64) {
	for _, d := range e.devices {
		previousMs := startMs
		for _, timeMs := range append(d.selectionTimesMs, e.nowMs) {
			roundCount, previousMs = max(roundCount, (timeMs-previousMs)/e.plan.DurationMs), max(timeMs, startMs)
		}
	}
	return roundCount
}

// Half of the devices have their turns at an aggregator of an earlier release, which shares no bookings, until round 20.
func TestNoDeviceWaitsForTurnsThatAnEarlierReleaseGaveToOthers(t *testing.T) {
	for _, patientCount := range []int{8, 400} {
		for seed := range uint64(10) {
			var upgradeEndMs int64
			e := runScenario(scenario{patientCount: patientCount, cohortSize: patientCount / 2, roundCount: 40, availability: 1, onOpen: func(e *exchange, round int) {
				switch round {
				case 1:
					e.offlineCount, e.plan.HasUncountedTurns = patientCount/2, true
				case 20:
					e.offlineCount, e.plan.HasUncountedTurns, upgradeEndMs = 0, false, e.nowMs
				}
			}}, seed)
			require.LessOrEqual(t, e.getLongestWait(upgradeEndMs), int64(6), "three rotations of %d patients with seed %d", patientCount, seed)
		}
	}
}

func TestAggregatorWithOldBookingsGivesNoDistantAppointment(t *testing.T) {
	const patientCount, cohortSize = 400, 100
	takeRecords := func(s *Schedule) []byte { return s.TakeRecords(s.ListPatients(), math.MaxInt) }
	var savedRecords []byte
	e := runScenario(scenario{patientCount: patientCount, cohortSize: cohortSize, roundCount: 100, availability: 1, onOpen: func(e *exchange, round int) {
		if round == 10 {
			savedRecords = takeRecords(e.schedules[0])
		}
	}}, 1)
	for name, pushedRecords := range map[string][]byte{"after a push": takeRecords(e.schedules[0]), "before a push": nil} {
		s := New(e.schedules[0].coverage)
		require.NoError(t, s.MergeRecords(savedRecords, RecordSize, false))
		s.SetPlan(e.plan, e.nowMs)
		require.NoError(t, s.MergeRecords(pushedRecords, RecordSize, false))
		for patient := range uint32(patientCount) {
			if proof := e.devices[patient].proof; e.plan.findSlot(proof.TimeMs) == 0 {
				visit := Visit{patient, e.plan.Round, e.key.ComputeDraw(getDeviceID(patient), e.plan.Round), protocol.AlwaysOn, neverMs, 0}
				booking := s.BookNext(visit, s.CheckVisit(visit, proof, e.nowMs) == Admit, e.nowMs)
				require.LessOrEqual(t, e.plan.findSlot(booking.TimeMs), 3*patientCount/cohortSize, "patient %d %s", patient, name)
			}
		}
	}
}
