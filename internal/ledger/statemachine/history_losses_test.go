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
