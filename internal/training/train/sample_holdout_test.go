package train

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRowsFromSamplesAreHeldOutByPatient(t *testing.T) {
	task := &Task{Terms: &protocol.Terms{Samples: protocol.SampleTable{Sources: make([]protocol.SampleSource, 1)}}}
	var heldOutCount int
	for patient := range 200 {
		device, rowCounts := Device{HoldoutSalt: []byte{byte(patient)}}, map[[2]int]bool{}
		for dayIndex := range 3 {
			table := GenerateBeats(uint64(dayIndex), 0, 1, 12)
			rowCounts[[2]int{device.selectHoldout(table, task, 0.25, false).CountRows(), device.selectHoldout(table, task, 0.25, true).CountRows()}] = true
		}
		require.Len(t, rowCounts, 1)
		if !rowCounts[[2]int{12, 0}] {
			require.Contains(t, rowCounts, [2]int{0, 12})
			heldOutCount++
		}
	}
	require.InDelta(t, 50, heldOutCount, 15)
}
