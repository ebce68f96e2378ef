package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// newChanges returns the change of mandate 0, followed by typicalCount changes of weight 1.
func newChanges(weight uint32, magnitude float32, typicalCount uint32, typicalMagnitude float32) []*fedfencev1.StatisticChange {
	changes := []*fedfencev1.StatisticChange{{Weight: weight, Magnitude: magnitude}}
	for i := range typicalCount {
		changes = append(changes, &fedfencev1.StatisticChange{MandateIndex: i + 1, Weight: 1, Magnitude: typicalMagnitude})
	}
	return changes
}

func TestOutlierIsBothUnusualAndInfluential(t *testing.T) {
	for name, test := range map[string]struct {
		changes  []*fedfencev1.StatisticChange
		maxShare float64
		expected []uint32
	}{
		"both":                     {newChanges(1, 10, 19, 0.1), 0.1, []uint32{0}},
		"all changes are large":    {newChanges(1, 6e10, 19, 1e9), 0.1, nil},
		"small share":              {newChanges(1, 10, 999, 0.1), 0.1, nil},
		"share raised by a weight": {newChanges(65535, 10, 999, 0.1), 0.1, []uint32{0}},
		"share lowered by the cap": {newChanges(65535, 1, 999, 0.01), 0.1, nil},
		"no majority":              {newChanges(1, 1e9, 1, 0.1), 0.1, nil},
		"turned off":               {newChanges(1, 1e9, 19, 0.1), 1, nil},
	} {
		require.ElementsMatch(t, test.expected, findOutliers(test.changes, test.maxShare).ToArray(), name)
	}
}

func TestExcludedUpdatesDoNotDecideTheOutliers(t *testing.T) {
	c := newCollection(nil, &fedfencev1.Study{}, view.Presence{})
	c.partials = []partialAggregate{{response: &fedfencev1.CollectResponse{StatisticChanges: newChanges(1, 100, 2, 0.1)}}}
	require.True(t, c.updateOutliers())
	require.False(t, c.updateOutliers())
	c.uncovered.Add(2)
	require.True(t, c.updateOutliers())
	require.True(t, c.outliers.IsEmpty())
}

func TestImpossibleAnswerIsAnOutlierAtAnyWeightShare(t *testing.T) {
	c := newCollection(nil, &fedfencev1.Study{Config: &fedfencev1.RoundConfig{MaxWeightShare: 1}}, view.Presence{})
	c.partials = []partialAggregate{{response: &fedfencev1.CollectResponse{RecordCounts: map[uint32]float32{0: 10, 1: query.ImpossibleRecordCount}}}}
	require.True(t, c.updateOutliers())
	require.Equal(t, []uint32{1}, c.outliers.ToArray())
}

func TestAnswerWithADominantRecordCountIsAnOutlier(t *testing.T) {
	// With this unit, every count that exceeds the ratio to the median also exceeds maxPlausibleRecordCount.
	const recordUnit = 1024
	for name, test := range map[string]struct {
		// counts precede typicalCount answers with 10 units of records.
		counts       []float32
		typicalCount int
		maxShare     float64
		expected     []uint32
	}{
		"dominant":         {[]float32{1e6}, 9, 0.1, []uint32{0}},
		"two dominant":     {[]float32{2e6, 1e6}, 9, 0.1, []uint32{0, 1}},
		"unequal dominant": {[]float32{1e9, 1e6}, 9, 0.1, []uint32{0, 1}},
		"several hidden":   {[]float32{1e12, 1e9, 1e6, 1e6}, 9, 0.1, []uint32{0, 1, 2, 3}},
		"many large":       {append([]float32{1e9}, slices.Repeat([]float32{1e5}, 20)...), 99, 0.1, []uint32{0}},
		"beside dominant":  {[]float32{20_000, 700, 700}, 5, 0.1, []uint32{0}},
		"moderate masked":  {[]float32{1e9, 5000}, 9, 0.1, []uint32{0, 1}},
		"unequal pair":     {[]float32{20_000, 800, 700}, 5, 0.1, []uint32{0}},
		"within ratio":     {[]float32{640}, 9, 0.1, nil},
		"small share":      {[]float32{1000}, 999, 0.1, nil},
		"no majority":      {[]float32{1e6}, 1, 0.1, nil},
		"turned off":       {[]float32{1e6}, 9, 1, nil},
	} {
		c := newCollection(nil, &fedfencev1.Study{Config: &fedfencev1.RoundConfig{MaxWeightShare: test.maxShare}}, view.Presence{})
		for mandate, count := range slices.Concat(test.counts, slices.Repeat([]float32{10}, test.typicalCount)) {
			c.partials = append(c.partials, partialAggregate{response: &fedfencev1.CollectResponse{RecordCounts: map[uint32]float32{uint32(mandate): recordUnit * count}}})
		}
		c.updateOutliers()
		require.ElementsMatch(t, test.expected, c.outliers.ToArray(), name)
		c.uncovered.Add(0)
		c.updateOutliers()
		require.False(t, c.outliers.Contains(0), name)
	}
}

// Twenty patients have 3 glucose readings each, and mandate 0 has a sensor's readings.
func TestPlausibleRecordCountIsNoOutlier(t *testing.T) {
	for count, expected := range map[float32]bool{288: false, 365 * 288: false, 1e6: true} {
		recordCounts := map[uint32]float32{0: count}
		for index := range uint32(20) {
			recordCounts[index+1] = 3
		}
		require.Equal(t, expected, findRecordCountOutliers(recordCounts, 0.1).Contains(0), count)
	}
}
