package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReplayedStandbyTokenIsTreatedAsRandomBytes(t *testing.T) {
	f := newSmallFixture(t)
	study := f.newStudy(1)
	study.State, study.LastRound.State = fedfencev1.StudyState_STUDY_STATE_PAUSED, fedfencev1.RoundState_ROUND_STATE_ABORTED
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	appointment := protocol.Appointment{FallbackMs: durationMs, RoundMs: durationMs}
	f.scheduleKey.Load().AddTokens(&appointment, 1, 0, schedule.Standby{Count: 1}, f.now.UnixMilli())
	require.True(t, f.declinesToken(appointment.StandbyToken), "no round needs the device")
	for range 200 {
		require.False(t, f.declinesToken(appointment.StandbyToken))
		f.advanceTime(100 * time.Millisecond)
	}
}

func TestUsedTokensAreKeptOnlyUntilTheyExpire(t *testing.T) {
	key := schedule.NewBenchmarkKey(protocol.ClusterID{})
	var used usedTokens
	var tokens [][]byte
	for nowMs := int64(0); nowMs < 60_000; nowMs += 300 {
		appointment := protocol.Appointment{FallbackMs: durationMs, RoundMs: durationMs}
		key.AddTokens(&appointment, 1, 0, schedule.Standby{Count: 1}, nowMs)
		tokens = append(tokens, appointment.StandbyToken)
		for index, encrypted := range tokens {
			token, _ := key.ParseToken(encrypted)
			require.Equal(t, index == len(tokens)-1, used.redeemToken(token, encrypted, nowMs, durationMs))
		}
	}
	require.LessOrEqual(t, len(used.prefixes), 10)
}

func hasConstantValidity(token schedule.Token) bool {
	shortExpiryMs, _ := token.GetExpiry(0, 12_000)
	longExpiryMs, _ := token.GetExpiry(0, 60_000)
	return shortExpiryMs == longExpiryMs
}

func TestStandbyTokenValidityIsIndependentOfTheRoundDuration(t *testing.T) {
	require.True(t, hasConstantValidity(schedule.Token{IsStandby: true}))
}

// This is an expected failure: it passes while journal/bugs/replayed-standby-token-discloses-round.md is open.
func TestKnownBugTurnTokenValidityDependsOnTheRoundDuration(t *testing.T) {
	require.False(t, hasConstantValidity(schedule.Token{}), "update replayed-standby-token-discloses-round.md")
}
