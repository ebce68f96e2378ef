package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

var testCluster = &protocol.Cluster{Aggregators: []protocol.Server{{Name: "a"}}}

func TestFirstAppointmentsLeadToTheFirstBookings(t *testing.T) {
	for _, patientCount := range []int{800, 5000} {
		first := NewFirstAppointments(testCluster, 1, 1000, testDurationMs, patientCount, testStartMs)
		e := &exchange{devices: make([]device, patientCount), plan: Plan{Timing: first.plan.Timing, CohortSize: 1000, Capacity: Unlimited}}
		e.restartSchedules(nil)
		var devices []protocol.ID
		for patient := range uint32(patientCount) {
			devices = append(devices, getDeviceID(patient))
		}
		first.AddBookings(e.schedules[1], devices)
		for patient, device := range devices {
			turnMs, appointment := e.schedules[1].entries[patient].TimeMs, first.Get(uint32(patient), device)
			standbyCount := max(len(appointment.StandbyToken)/protocol.StandbyTokenSize, 1)
			require.InDelta(t, turnMs-testStartMs, int(appointment.DelayMs)+standbyCount*int(appointment.FallbackMs), float64(standbyCount))
		}
	}
}

func TestAlignedStudiesHaveFewerDevicesOnFirstStandby(t *testing.T) {
	// Each study asks for 700 check-ins per second.
	for studyCount, expectedFraction := range map[int]float64{1: 2.2, 4: 0.6, 20: spareFraction} {
		demands := slices.Repeat([]Demand{newDemand(3000, 0)}, studyCount)
		first := NewFirstAppointments(testCluster, 1, 3000, 10_000, 60_000, testStartMs)
		first.AssumedLoad = AllocateCapacity(demands[0], 0, ComputeLoad(demands[0], demands), make([]Server, 1)).AssumedLoad
		count := 0
		for index := range uint32(60_000) {
			if appointment := first.Get(index, getDeviceID(index)); appointment.FallbackMs > 0 && appointment.DelayMs < 10_000 {
				count++
			}
		}
		require.InEpsilon(t, expectedFraction*3000, count, 0.03)
	}
}
