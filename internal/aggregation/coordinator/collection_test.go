package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// mockAggregator has accepted an update of one step from each of its mandates.
type mockAggregator struct {
	start, end    uint64
	scaleExponent uint32
}

type mockEnvironment struct {
	Environment
	aggregators map[string]mockAggregator
}

func (e mockEnvironment) CollectShares(_ context.Context, calls []CollectCall) (responses []*fedfencev1.CollectResponse) {
	for _, call := range calls {
		aggregator, accepted := e.aggregators[call.Peer.Name], roaring.New()
		accepted.AddRange(aggregator.start, aggregator.end)
		omitted, _ := consent.ParseBitmap(call.Request.GetOmitted())
		contributors := roaring.AndNot(accepted, omitted)
		count := contributors.GetCardinality()
		responses = append(responses, &fedfencev1.CollectResponse{
			Accepted: consent.MarshalBitmap(accepted), Contributors: consent.MarshalBitmap(contributors), TotalWeight: count,
			Sum: tensor.Sum{int64(count) << aggregator.scaleExponent}.AppendEncoding(nil), ScaleExponent: aggregator.scaleExponent,
			ProcessId: uint64(aggregator.scaleExponent), // The first release sends neither.
		})
	}
	return responses
}

func collectAggregate(t *testing.T, aggregators map[string]mockAggregator) *aggregate {
	return collectRound(t, nil, aggregators)
}

func collectRound(t *testing.T, round *fedfencev1.Round, aggregators map[string]mockAggregator) *aggregate {
	var presence view.Presence
	for name := range aggregators {
		presence.Aggregators = append(presence.Aggregators, view.Peer{Name: name})
	}
	study := &fedfencev1.Study{ParameterCount: 1, LastRound: round, Config: &fedfencev1.RoundConfig{CohortSize: 100, MaxScaleExponent: 4}}
	c := newCollection(mockEnvironment{aggregators: aggregators}, study, presence)
	require.NoError(t, c.collectShares(t.Context()))
	result := newAggregate(tensor.UpdateFormat{ParameterCount: 1, MaxScaleExponent: 4}, nil)
	require.NoError(t, result.replacePartials(c.partials))
	return result
}

func TestShareWithoutScaleExponentIsScaled(t *testing.T) {
	result := collectAggregate(t, map[string]mockAggregator{"released": {0, 10, 0}, "current": {10, 30, 4}})
	require.Equal(t, tensor.Sum{30 << 4}, result.sum)
}

func TestQueryOmitsTheShareOfAReleaseWithoutQueries(t *testing.T) {
	round := &fedfencev1.Round{Query: &fedfencev1.Query{Kind: "statistics/1", ValueCount: 1}}
	result := collectRound(t, round, map[string]mockAggregator{"released": {0, 15, 0}, "current": {10, 30, 4}})
	require.Equal(t, tensor.Sum{20 << 4}, result.sum)
	require.EqualValues(t, 20, result.manifest.GetCardinality())
}

func TestTimeoutAllowsForTheUpdatesThatAnAggregatorSubtracts(t *testing.T) {
	c := newCollection(nil, &fedfencev1.Study{ParameterCount: 1_000_000}, view.Presence{})
	p := partialAggregate{response: &fedfencev1.CollectResponse{WeightCounts: map[uint32]uint32{8: 5000, 9: 200}}}
	require.Equal(t, 1200*time.Millisecond, c.getTimeout(p, 0, false))
	c.weightCap = 8
	require.Equal(t, 4200*time.Millisecond, c.getTimeout(p, 100, false))
}

func TestManifestNeverExceedsTheCohortByMoreThanOnePercent(t *testing.T) {
	for _, aggregators := range []map[string]mockAggregator{{"only": {0, 125, 4}}, {"first": {0, 70, 4}, "second": {60, 125, 4}}} {
		result := collectAggregate(t, aggregators)
		require.EqualValues(t, 101, result.manifest.GetCardinality())
		require.Equal(t, tensor.Sum{101 << 4}, result.sum)
	}
}

func TestAggregateDropsEveryTermOfAReplacedPart(t *testing.T) {
	newPartial := func(previous partialAggregate, isDifference bool, sum int64, mandates ...uint32) partialAggregate {
		p, err := parsePartial(previous, &fedfencev1.CollectResponse{
			Contributors: consent.MarshalBitmap(roaring.BitmapOf(mandates...)), PackedSum: tensor.Sum{sum}.PackValues(), IsDifference: isDifference,
		})
		require.NoError(t, err)
		return p
	}
	// The update of each mandate equals its index, and the noise is 1000.
	a := newAggregate(tensor.UpdateFormat{ParameterCount: 1}, []int64{1000})
	first, second := newPartial(partialAggregate{}, false, 3, 1, 2), newPartial(partialAggregate{}, false, 30, 10, 20)
	require.NoError(t, a.replacePartials([]partialAggregate{first, second}))
	a.difference = tensor.Sum{0}
	require.NoError(t, a.replacePartials([]partialAggregate{newPartial(first, true, -2, 1), second}))
	require.Equal(t, tensor.Sum{1031}, a.sum)
	require.NoError(t, a.replacePartials([]partialAggregate{newPartial(second, false, 11, 1, 10)}))
	require.Equal(t, tensor.Sum{1011}, a.sum)
	require.Equal(t, tensor.Sum{1011 - 1033}, a.difference)
}
