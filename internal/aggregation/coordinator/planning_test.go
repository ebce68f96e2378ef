package coordinator

import (
	"context"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// lateCopyEnvironment has the aggregator "mirror", which adopts any of copies on request. Its origin does not answer.
type lateCopyEnvironment struct {
	Environment
	accepted, copies *roaring.Bitmap
}

func (e lateCopyEnvironment) CollectShares(_ context.Context, calls []CollectCall) []*fedfencev1.CollectResponse {
	adopted, _ := consent.ParseBitmap(calls[0].Request.GetAdopted())
	e.accepted.Or(adopted)
	e.copies.AndNot(adopted)
	responses := make([]*fedfencev1.CollectResponse, len(calls))
	responses[0] = &fedfencev1.CollectResponse{Accepted: consent.MarshalBitmap(e.accepted), Copies: consent.MarshalBitmap(e.copies)}
	return responses
}

func TestRetryGivesATurnToAnUpdateThatItAdopts(t *testing.T) {
	c := newOversubscribedCoordinator(t, new(quotaEnvironment), 10)
	round := &fedfencev1.Round{StudyId: 1, Number: 1, Plan: &fedfencev1.RoundPlan{CohortSize: 10}}
	study := &fedfencev1.Study{Id: 1, ParameterCount: 1, LastRound: round, Config: &fedfencev1.RoundConfig{CohortSize: 10}}
	environment := lateCopyEnvironment{accepted: roaring.BitmapOf(1, 2), copies: roaring.New()}
	p := &publication{
		Driver: c.NewDriver(1), study: study, round: round,
		collection: newCollection(environment, study, view.Presence{Aggregators: []view.Peer{{Name: "mirror"}, {Name: "origin"}}}),
	}
	listTurnsOfAttempt := func() []uint32 {
		require.NoError(t, p.collection.collectShares(t.Context()))
		p.counts = p.countMandates(p.collection.uniteAccepted())
		selected, err := consent.ParseBitmap(p.newTurnUpdate().GetSelected())
		require.NoError(t, err)
		return selected.ToArray()
	}
	require.Equal(t, []uint32{1, 2}, listTurnsOfAttempt())
	environment.copies.Add(3)
	require.Equal(t, []uint32{1, 2, 3}, listTurnsOfAttempt())
}
