package view

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

func TestLatestTurnUpdatesDetermineEveryCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		coordinator, position := New(), uint64(1)
		applyMessage := func(v *View, message *fedfencev1.FollowResponse) {
			message.Position = &position
			require.NoError(t, v.ApplyMessage(message))
		}
		// firstIndexes and expectedCounts are indexed by mandate.
		var firstIndexes, expectedCounts []uint32
		var updates []*fedfencev1.TurnUpdate
		var minTurnCount uint32
		for round := range rapid.Uint64Range(1, 4*consent.TurnUpdateCount).Draw(t, "roundCount") {
			minTurnCount += rapid.Uint32Range(0, 1).Draw(t, "minTurnCountIncrease")
			for range rapid.IntRange(1, 3).Draw(t, "grantCount") {
				index := uint32(len(firstIndexes))
				firstIndexes, expectedCounts = append(firstIndexes, index), append(expectedCounts, minTurnCount+4)
				if rapid.Bool().Draw(t, "isRegrant") {
					firstIndexes[index] = rapid.SampledFrom(firstIndexes).Draw(t, "firstIndex")
				}
				applyMessage(coordinator, &fedfencev1.FollowResponse{Scopes: []*fedfencev1.Scope{{}}, Granted: []*fedfencev1.ViewMandate{
					{StudyId: 1, Index: index, FirstIndexOffset: index - firstIndexes[index], GrantPosition: 1, DeviceFingerprints: []byte("0123456789abcdef")},
				}})
			}
			mandates, isSelected := rapid.SliceOf(rapid.Uint32Range(0, uint32(len(firstIndexes)-1))).Draw(t, "mandates"), make(map[uint32]uint32)
			for _, mandate := range mandates {
				isSelected[firstIndexes[mandate]] = 1
			}
			for index, count := range expectedCounts {
				expectedCounts[index] = max(count, minTurnCount) + isSelected[uint32(index)]
			}
			updates = append(updates, coordinator.NewTurnUpdate(&fedfencev1.Round{StudyId: 1, Number: round + 1}, roaring.BitmapOf(mandates...), minTurnCount, minTurnCount+4))
			applyMessage(coordinator, &fedfencev1.FollowResponse{TurnUpdates: updates[max(len(updates)-2, 0):]})
		}
		// The follower has applied some updates, possibly none, and then receives those that the ledger still has.
		follower := New()
		applyMessage(follower, &fedfencev1.FollowResponse{TurnUpdates: updates[:rapid.IntRange(0, len(updates)).Draw(t, "appliedCount")]})
		applyMessage(follower, &fedfencev1.FollowResponse{TurnUpdates: updates[max(len(updates)-consent.TurnUpdateCount, 0):]})
		for index, expectedCount := range expectedCounts {
			for _, v := range []*View{coordinator, follower} {
				turnCount, countedRound := v.GetTurnCount(1, uint32(index), 0)
				require.Equal(t, expectedCount, turnCount, "index %d", index)
				require.EqualValues(t, len(updates), countedRound)
			}
		}
	})
}
