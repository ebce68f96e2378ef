package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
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

// The estimate is the divisor of the mean, so an estimate of 20 multiplies the step of 30 updates by 1.5.
func TestKnownBugCountEstimateScalesTheStepOfASmallCohort(t *testing.T) {
	const contributorCount = 30
	scaledCount := 0
	for index := range 200 {
		value, margin := privacy.EstimateCount(privacy.Seed{byte(index)}, contributorCount, 1, 1, contributorCount)
		a := aggregate{totalWeight: contributorCount, estimate: &fedfencev1.CountEstimate{Value: value, Margin: margin}}
		if 3*a.getDivisor() <= 2*contributorCount {
			scaledCount++
		}
	}
	t.Logf("%d of 200 steps are at least 1.5 times the mean update", scaledCount)
	require.NotZero(t, scaledCount, "if no step is scaled now, update count-estimate-scales-step.md")
}
