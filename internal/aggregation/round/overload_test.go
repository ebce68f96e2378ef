package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSustainedOverloadSendsDevicesToTheNextRound(t *testing.T) {
	f := newSmallFixture(t)
	body := f.newCheckIn(0, f.keys[0]).Append(nil)
	for range maxRetryableRefusalCount {
		requireRefusal(t, protocol.CodeOverloaded, f.RefuseExcessCheckIn(body))
	}
	refusal := f.RefuseExcessCheckIn(body)
	requireRefusal(t, protocol.CodeCohortFull, refusal)
	timeMs, _ := f.CheckAdmission()
	require.Greater(t, timeMs+refusal.RetryAfterMs, f.getRound(1).info.GetCloseTimeMs())

	f.advanceTime(refusalWindow)
	requireRefusal(t, protocol.CodeOverloaded, f.RefuseExcessCheckIn(body))
}
