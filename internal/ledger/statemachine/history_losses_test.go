package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAcceptedLossCoversOnlyItsItemsAndOutlastsARestart(t *testing.T) {
	s := newScript(t)
	acceptLoss := func(loss *fedfencev1.HistoryLoss) *fedfencev1.Rejection {
		return s.applyUnmodeled(operation{command: &fedfencev1.Command{
			RequestId: new(protocol.NewID())[:], Actor: "operator", Kind: &fedfencev1.Command_AcceptHistoryLoss{AcceptHistoryLoss: loss},
		}})[0].Rejection
	}
	require.Contains(t, acceptLoss(new(fedfencev1.HistoryLoss)).GetMessage(), "has 0 segments and models")
	require.Contains(t, acceptLoss(&fedfencev1.HistoryLoss{SegmentHashes: [][]byte{{1}}}).GetMessage(), "hash has 1 bytes")
	require.Nil(t, acceptLoss(&fedfencev1.HistoryLoss{Models: []*fedfencev1.LostModel{{StudyId: 1, Version: 1}}}))
	require.Nil(t, acceptLoss(&fedfencev1.HistoryLoss{ModelBlocks: []*fedfencev1.LostModel{{StudyId: 1, Version: 65}}}))
	_, err := s.ledger.FlushEntries(t.Context())
	require.NoError(t, err)
	s.restartLedger()
	for version, expected := range map[uint64]bool{0: false, 1: true, 2: false, 64: false, 65: true, 128: true, 129: false} {
		require.Equal(t, expected, s.ledger.GetState().IsModelLossAccepted(1, version), version)
		require.False(t, s.ledger.GetState().IsModelLossAccepted(2, version))
	}
}

func TestRepairEndsTheAcceptanceOfOnlyItsItems(t *testing.T) {
	s := newScript(t)
	listModels := func(versions ...uint64) (models []*fedfencev1.LostModel) {
		for _, version := range versions {
			models = append(models, &fedfencev1.LostModel{StudyId: 1, Version: version})
		}
		return models
	}
	repaired, lost := HistoryItem{Hash: [32]byte{1}}, HistoryItem{Hash: [32]byte{2}}
	for _, loss := range []*fedfencev1.HistoryLoss{
		{SegmentHashes: [][]byte{repaired.Hash[:], lost.Hash[:]}, Models: listModels(0, 70), ModelBlocks: listModels(1, 65)},
		{SegmentHashes: [][]byte{repaired.Hash[:]}, Models: listModels(0, 1, 3), ModelBlocks: listModels(65), Repaired: true},
		{Models: listModels(3)},
	} {
		require.Nil(t, s.applyUnmodeled(operation{command: &fedfencev1.Command{
			RequestId: new(protocol.NewID())[:], Actor: "operator", Kind: &fedfencev1.Command_AcceptHistoryLoss{AcceptHistoryLoss: loss},
		}})[0].Rejection)
	}
	for range 2 {
		state := s.ledger.GetState()
		require.False(t, state.AcceptedLosses[repaired])
		require.True(t, state.AcceptedLosses[lost])
		for version := range uint64(130) {
			require.Equal(t, version >= 2 && version <= 64, state.IsModelLossAccepted(1, version), version)
		}
		_, err := s.ledger.FlushEntries(t.Context())
		require.NoError(t, err)
		s.restartLedger()
	}
}
