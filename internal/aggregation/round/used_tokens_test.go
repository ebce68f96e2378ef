package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReplayedStandbyTokenIsTreatedAsRandomBytes(t *testing.T) {
	f := newSmallFixture(t)
	f.cohortSize = 1
	f.openContendedRound(1)
	f.requestAppointment(0, f.keys[0], nil)
	token := f.newToken(1, 1)
	require.True(t, f.declinesToken(token), "the round is full")
	for range 200 {
		require.False(t, f.declinesToken(token))
		f.advanceTime(100 * time.Millisecond)
	}
}

func TestUsedTokensAreKeptOnlyUntilTheyExpire(t *testing.T) {
	key := schedule.NewBenchmarkKey(protocol.ClusterID{})
	var used usedTokens
	var tokens [][]byte
	for nowMs := int64(0); nowMs < 60_000; nowMs += 300 {
		appointment := protocol.Appointment{FallbackMs: durationMs, RoundMs: durationMs}
		key.AddTokens(&appointment, 1, 0, 1, nowMs)
		tokens = append(tokens, appointment.StandbyToken)
		for index, encrypted := range tokens {
			token, _ := key.ParseToken(encrypted)
			require.Equal(t, index == len(tokens)-1, used.redeemToken(token, encrypted, nowMs))
		}
	}
	require.LessOrEqual(t, len(used.prefixes), 10)
}

func TestReplayedTurnTokenIsTreatedAsRandomBytes(t *testing.T) {
	f := newSmallFixture(t)
	f.advanceTo(openTimeMs + durationMs)
	_, code := f.requestAppointment(0, f.keys[0], nil)
	require.Empty(t, code)
	token := f.newTurnToken(0)
	for index := range 20 {
		f.congestLink()
		require.Equal(t, index == 0, f.declinesToken(token), "offer %d", index)
		f.advanceTime(100 * time.Millisecond)
	}
}
