package server

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestConsentChangesWaitForAHeartbeatOrAClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacing streamPacing
		studiesChanged := make(chan struct{})
		measureDelay := func(untilCloseMs int64) time.Duration {
			startTime := time.Now()
			pacing.awaitTurn(t.Context(), "aggregator-0", untilCloseMs, studiesChanged)
			return time.Since(startTime)
		}
		require.Equal(t, closingStreamInterval, measureDelay(0))
		require.Equal(t, closingStreamInterval, measureDelay(-1000))
		require.Equal(t, (100-closeLeadMs)*time.Millisecond, measureDelay(100))
		pacing.recordHeartbeat("aggregator-1")
		require.Equal(t, maxStreamDelay, measureDelay(math.MaxInt64))
		pacing.recordHeartbeat("aggregator-0")
		require.Zero(t, measureDelay(math.MaxInt64))
		require.Equal(t, maxStreamDelay, measureDelay(math.MaxInt64))
		close(studiesChanged)
		require.Zero(t, measureDelay(math.MaxInt64))
	})
}

func TestOnlyOpenRoundsHaveACloseTime(t *testing.T) {
	newStudy := func(state fedfencev1.RoundState, closeTimeMs int64) *fedfencev1.Study {
		return &fedfencev1.Study{LastRound: &fedfencev1.Round{State: state, CloseTimeMs: closeTimeMs}}
	}
	const open = fedfencev1.RoundState_ROUND_STATE_OPEN
	studies := []*fedfencev1.Study{{}, newStudy(fedfencev1.RoundState_ROUND_STATE_PUBLISHED, 1), newStudy(open, 2), newStudy(open, 3)}
	require.EqualValues(t, 2, findFirstCloseMs(studies))
	require.EqualValues(t, math.MaxInt64, findFirstCloseMs(studies[:2]))
}
