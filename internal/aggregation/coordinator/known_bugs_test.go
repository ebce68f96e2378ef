package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Twenty patients have 3 glucose readings each, and mandate 0 has one day of a sensor's readings.
func TestKnownBugQueryOmitsAnHonestDeviceWithManyRecords(t *testing.T) {
	recordCounts := map[uint32]float32{0: 288}
	for index := range uint32(20) {
		recordCounts[index+1] = 3
	}
	require.Equal(t, []uint32{0}, findRecordCountOutliers(recordCounts, tensor.GetMaxWeightShare(nil)).ToArray(),
		"if its records now count, update honest-large-device-omitted.md")
}
