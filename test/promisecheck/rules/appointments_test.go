package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func TestRestartExcusesOneTurnOfEachRecentlySelectedPatient(t *testing.T) {
	restart := []trace.Disruption{{Begin: time.Minute, End: time.Minute + time.Second, MaxGainedTurnCount: 1}}
	gained, first, second := gainedTurns{}, membership{new(patient), 1}, membership{new(patient), 1}
	assert.False(t, gained.excuseTurn(restart, first, 50*time.Second), "a saved booking")
	assert.False(t, gained.excuseTurn(restart, first, 70*time.Second), "a booking after the recovery")
	assert.True(t, gained.excuseTurn(restart, first, 58*time.Second))
	assert.False(t, gained.excuseTurn(restart, first, 59*time.Second), "a second turn")
	assert.True(t, gained.excuseTurn(restart, second, 59*time.Second))
}
