package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownBugRevocationWaits24SecondsAtGatewaysThatAnswerOnlyProbes(t *testing.T) {
	dialTimes := listVoterDialTimes(t, 4, newBusyGatewayDial(confirmLeader), dialSilentServer)
	require.NotEmpty(t, dialTimes)
	require.Greater(t, dialTimes[0], 24*time.Second, "if the write now reaches a voter earlier, update docs/known-issues.md")
}
