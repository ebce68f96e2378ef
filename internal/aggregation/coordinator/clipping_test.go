package coordinator

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestClippedShareIsUnbiasedWithAggregatorsOfEitherRelease(t *testing.T) {
	// Each of two aggregators has three clipped updates and one other.
	const indicator = tensor.MaxQuantized / 4
	format := tensor.NewUpdateFormat(&fedfencev1.RoundConfig{ReportsClipping: true, TargetClippedShare: 0.9}, 0, 1)
	current := &fedfencev1.CollectResponse{ProcessId: 1, IndicatorShift: new(int64(3 * (indicator/9 - indicator)))}
	measureShare := func(other *fedfencev1.CollectResponse, zeroCount uint64) float64 {
		p := publication{
			aggregate:  &aggregate{format: format, manifest: roaring.New(), sum: tensor.Sum{4 * indicator}, totalWeight: 8 + zeroCount},
			collection: &collection{partials: []partialAggregate{{response: current}, {response: other}, {response: &fedfencev1.CollectResponse{}}}},
		}
		return p.measureClippedShare().GetValue()
	}
	require.InDelta(t, 0.75, measureShare(current, 0), 1e-3)
	require.InDelta(t, 0.75, measureShare(&fedfencev1.CollectResponse{ProcessId: 2}, 0), 1e-3)
	require.InDelta(t, (0.75+0.9)/2, measureShare(current, 8), 1e-3)
}
