package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestOnlyAReplayOfAnIntactArchiveCountsAsVerification(t *testing.T) {
	e, location := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, LedgerArguments: longArchiveTimeout}), t.TempDir()
	e.createStudy(e.Researcher, "study")
	e.waitForStatusText("Log archive: none", true)
	clustertest.RequireOutput(t, e.Directory, "archive", "configure", "--archive", location)
	require.NoError(t, e.TerminateNode("ledger-0"))
	require.NoError(t, e.RestartNode("ledger-0"))
	e.waitForStatusText("never verified", true)

	operator := clustertest.NewRoleClient(t, e.Cluster, pki.RoleOperator)
	require.ErrorContains(t, operator.ReportReplay(e.Context, 1, make([]byte, 32)), "the archive has other records")
	clustertest.RequireOutput(t, e.Directory, "archive", "verify")
	e.waitForStatusText("verified by a replay through position", true)

	// A running leader would replace the model.
	require.NoError(t, e.KillNode("ledger-0"))
	modelPaths, err := filepath.Glob(filepath.Join(location, "*", "models", "*", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(modelPaths[0], 100))
	clustertest.RequireFailure(t, "damaged", e.Directory, "archive", "verify")
	require.NoError(t, os.Remove(modelPaths[0]))
	clustertest.RequireFailure(t, "damaged", e.Directory, "archive", "verify")
}
