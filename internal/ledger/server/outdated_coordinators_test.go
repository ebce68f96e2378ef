package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestOutdatedCoordinatorDeclinesWhileAnotherCanCoordinate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outdated outdatedCoordinators
		isDeclining := func(encodings uint32) bool {
			presence := &fedfencev1.AggregatorPresence{Name: "old", Encodings: encodings}
			outdated.adjustPresence(presence)
			return presence.GetDeclinesCoordination()
		}
		study := &fedfencev1.Study{Config: &fedfencev1.RoundConfig{MaxScaleExponent: 30}}
		outdated.observePublication("old", &fedfencev1.Publish{MaxScaleExponent: 30}, study)
		outdated.observePublication("old", new(fedfencev1.Publish), new(fedfencev1.Study))
		require.False(t, isDeclining(0))

		outdated.observePublication("old", new(fedfencev1.Publish), study)
		outdated.observeAggregators("old", []*fedfencev1.AggregatorPresence{{Name: "current"}})
		require.True(t, isDeclining(0))
		require.False(t, isDeclining(1))
		time.Sleep(outdatedCoordinatorTimeout)
		require.False(t, isDeclining(0))

		outdated.observePublication("old", new(fedfencev1.Publish), study)
		outdated.observeAggregators("old", []*fedfencev1.AggregatorPresence{{Name: "silent", AgeMs: aggregatorTimeoutMs}, {Name: "old", DeclinesCoordination: true}})
		require.False(t, isDeclining(0))
	})
}
