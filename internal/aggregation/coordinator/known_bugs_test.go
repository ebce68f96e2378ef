package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Twenty devices report 10 records each, and mandate 0 reports a false count of 500,000.
func TestKnownBugQueryIncludesAFalseRecordCountFarAboveTheMedian(t *testing.T) {
	recordCounts := map[uint32]float32{0: 500_000}
	for index := range uint32(20) {
		recordCounts[index+1] = 10
	}
	require.Empty(t, findRecordCountOutliers(recordCounts, tensor.GetMaxWeightShare(nil)).ToArray(),
		"if the device is now left out, update one-device-determines-query.md")
}
