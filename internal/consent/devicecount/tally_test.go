package devicecount

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	stateNotEligible = fedfencev1.DeviceState_DEVICE_STATE_NOT_ELIGIBLE
	stateMissing     = fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING
)

func newReport(state fedfencev1.DeviceState, column string) *fedfencev1.DeviceReport {
	return &fedfencev1.DeviceReport{Status: &fedfencev1.DeviceStatus{State: state, Column: column}}
}

func addPatients(tally *Tally, count int, state fedfencev1.DeviceState, column string) {
	for range count {
		tally.AddPatient([]*fedfencev1.DeviceReport{newReport(state, column)})
	}
}

func TestCountsAreRoundedUpAndNameOnlyColumnsOfTheTerms(t *testing.T) {
	tally := NewTally([]string{"age", "qtc"})
	addPatients(tally, 11, stateMissing, "qtc")
	addPatients(tally, 1, stateMissing, "removed_column")
	tally.AddPatient([]*fedfencev1.DeviceReport{newReport(stateNotEligible, ""), newReport(stateReady, "")})
	require.EqualExportedValues(t, []*fedfencev1.DeviceCount{{Value: 10}, {State: stateMissing, Value: 10}, {State: stateMissing, Column: "qtc", Value: 20}},
		tally.ListRoundedCounts(14))
}
