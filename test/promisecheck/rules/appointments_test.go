package rules

import (
	"math"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func TestTurnCountSaturatesAboveTheMinimum(t *testing.T) {
	selected, err := roaring.BitmapOf(0).ToBytes()
	require.NoError(t, err)
	for maxTurnCount, isValid := range map[uint64]bool{math.MaxUint8: true, math.MaxUint8 - 1: false} {
		c := &checker{Trace: trace.New(), report: &Report{Rules: map[string]*Rule{}}}
		for turnCount := range uint64(400) {
			update := &v1.TurnUpdate{StudyId: 1, SequenceNumber: turnCount + 1, IndexCount: 1, Selected: selected}
			if update.GetSequenceNumber()%restatedStride == 0 {
				update.RestatedCounts = []byte{byte(min(turnCount, maxTurnCount))}
			}
			command := &v1.Command{Kind: &v1.Command_AbortRound{AbortRound: &v1.AbortRound{TurnUpdate: update}}}
			c.Log = append(c.Log, trace.LogRecord{Record: &v1.Record{Command: command}})
		}
		c.replayTurns(&study{Study: &v1.Study{Id: 1}}, nil)
		require.Equal(t, isValid, c.report.ViolationCount == 0, "maxTurnCount %d", maxTurnCount)
	}
}
