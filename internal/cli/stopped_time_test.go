package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/auditor"
)

func TestAccessLogListsARecentReadWhileLedgerTimeIsStopped(t *testing.T) {
	t.Parallel()
	const period = 2 * time.Second
	cli, started := startRemoteCLI(t, 3)
	cli.requireSuccess("patient", "enroll", cli.getPath("patient.json"))
	for index := range 3 {
		require.NoError(t, started.KillNode(fmt.Sprint("ledger-", index)))
	}
	for index := range 3 {
		require.NoError(t, started.RestartWithClockOffset(fmt.Sprint("ledger-", index), time.Duration(index)*700*time.Millisecond))
	}
	// Ledger time is then before the period.
	time.Sleep(period + time.Second)
	cli.requireSuccess("ledger", "export", "-o", cli.getPath("ledger.export"))
	entries := decodeRemoteJSON[[]auditor.AccessRecord](cli, "access-log", "--resource", "export")
	require.NotEmpty(t, entries)
	require.Equal(t, entries, decodeRemoteJSON[[]auditor.AccessRecord](cli, "access-log", "--resource", "export", "--from", period.String()))
}
