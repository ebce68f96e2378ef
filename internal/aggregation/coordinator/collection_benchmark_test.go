package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// fixedEnvironment answers every collection with the same responses.
type fixedEnvironment struct {
	Environment
	responses []*fedfencev1.CollectResponse
}

func (e fixedEnvironment) CollectShares(context.Context, []CollectCall) []*fedfencev1.CollectResponse {
	return e.responses
}

// BenchmarkCollectionOfTenCommons measures the bitmap operations of a first attempt at the largest study, with 60 aggregators.
func BenchmarkCollectionOfTenCommons(b *testing.B) {
	const aggregatorCount, mandateCount, selectedCount, acceptedCount = 60, 3_000_000, 10_000, 7_000
	mandates := rand.New(rand.NewPCG(1, 2)).Perm(mandateCount)
	encodeRange := func(startIndex, count int) []byte {
		bitmap := roaring.New()
		for _, mandate := range mandates[startIndex : startIndex+count] {
			bitmap.AddInt(mandate)
		}
		return consent.MarshalBitmap(bitmap)
	}
	var presence view.Presence
	var environment fixedEnvironment
	for index := range aggregatorCount {
		presence.Aggregators = append(presence.Aggregators, view.Peer{Name: fmt.Sprint("aggregator-", index)})
		selected, accepted := encodeRange(index*selectedCount, selectedCount), encodeRange(index*selectedCount, acceptedCount)
		environment.responses = append(environment.responses, &fedfencev1.CollectResponse{
			Selected: selected, Accepted: accepted, Contributors: accepted, Copies: encodeRange((index+1)%aggregatorCount*selectedCount, acceptedCount),
			Tally: &fedfencev1.ShareTally{Selected: selected, Accepted: accepted}, Sum: tensor.Sum{1}.AppendEncoding(nil), ProcessId: 1,
		})
	}
	study := &fedfencev1.Study{ParameterCount: 1, Config: &fedfencev1.RoundConfig{CohortSize: aggregatorCount * selectedCount}}
	for b.Loop() {
		c, result := newCollection(environment, study, presence), newAggregate(tensor.UpdateFormat{ParameterCount: 1}, nil)
		require.NoError(b, c.collectShares(b.Context()))
		require.NoError(b, result.replacePartials(c.partials))
		require.EqualValues(b, aggregatorCount*acceptedCount, c.uniteTallies().CountMandates().GetAccepted())
		require.EqualValues(b, aggregatorCount*acceptedCount, c.uniteAccepted().GetCardinality())
		for range 2 { // For the arrivals and for the turn update.
			require.EqualValues(b, aggregatorCount*selectedCount, c.listSelected().GetCardinality())
		}
	}
}
