package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestChooseWeightCap(t *testing.T) {
	for _, test := range []struct {
		countsByWeight map[uint32]uint32
		maxShare       float64
		expected       uint32
	}{
		{map[uint32]uint32{10: 99, 110: 1}, 0.1, 0},
		{map[uint32]uint32{10: 99, 111: 1}, 0.1, 64},
		{map[uint32]uint32{1: 19, 65535: 1}, 0.1, 2},
		{map[uint32]uint32{1: 19, 65535: 1}, 1, 0},
		{map[uint32]uint32{1: 2, 65535: 1}, 0.1, 0},
		{nil, 0.1, 0},
	} {
		require.Equal(t, test.expected, chooseWeightCap(test.countsByWeight, test.maxShare), "%+v", test)
	}
}

func TestExcludedWeightLeavesNoCap(t *testing.T) {
	response := &fedfencev1.CollectResponse{WeightCounts: map[uint32]uint32{3: 10, 9: 10, 1000: 1}}
	c := &collection{
		study:    &fedfencev1.Study{LastRound: &fedfencev1.Round{Terms: &fedfencev1.Terms{Document: []byte{0}}}},
		partials: []partialAggregate{{response: response, summands: []*fedfencev1.CollectResponse{response}}},
	}
	require.True(t, c.updateWeightCap())
	require.Empty(t, c.partials[0].summands)
	require.False(t, c.updateWeightCap())
	delete(response.WeightCounts, 1000)
	require.True(t, c.updateWeightCap())
	require.Zero(t, c.weightCap)
}
