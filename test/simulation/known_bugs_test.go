package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// The publication deadline is 30 s after the close. All aggregators keep running, and retain their updates.
func TestKnownBugLedgerOutageBeyondThePublicationDeadlineAbortsTheRound(t *testing.T) {
	r := newSpreadRound(t)
	r.runUntilBeforeClose(100 * time.Millisecond)
	r.pauseReplicas(35 * time.Second)
	require.Equal(t, consent.ReasonDeadlineMissed, r.waitForRoundEnd(r.number).GetAbortReason(),
		"if the round is now published, update ledger-outage-drops-accepted-updates.md")
}
