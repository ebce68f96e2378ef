package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestLostModelKeepsOnlyItsOwnBlockOutOfSegments(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3) // A restore writes each model to its own file.
	// Only one study has this many rounds. Both rounds are in its archivable blocks, and the first is in neither the first block nor the last.
	const lostRound, laterRound = 200, 700
	listRoundPaths := func(round int) []string {
		return f.listPaths(fmt.Sprintf("restored/nodes/*/data/models/studies/*/*/*/%d-*", round))
	}
	lostPaths := listRoundPaths(lostRound)
	require.Len(t, lostPaths, 3)
	require.Len(t, listRoundPaths(laterRound), 3)
	for _, path := range lostPaths {
		require.NoError(t, os.Remove(path))
	}
	cluster := clustertest.StartCluster(t, options)
	// waitForFileCount counts the files of rounds below 512 on each replica.
	waitForFileCount := func(expectedCount int) {
		t.Helper()
		studyName := filepath.Base(filepath.Join(lostPaths[0], "../../.."))
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			require.Empty(collector, listRoundPaths(laterRound))
			for _, name := range cluster.ListNodes(pki.RoleLedger) {
				require.Equal(collector, expectedCount, len(f.listPaths("restored/nodes/"+name+"/data/models/studies/"+studyName+"/0/[01]/*")), name)
			}
		}, 2*time.Minute, 200*time.Millisecond)
	}
	waitForFileCount(auditindex.BlockSize - 1)
	f.waitForOutput(false, "1 models and 0 segments are lost", "status")
	require.EqualValues(t, 1, f.runCommand("backup", "accept-loss", "--yes")["accepted_count"])

	// The wiped replica gets a snapshot with the gap, and the restarted one loads the gap from its disk.
	require.NoError(t, cluster.TerminateNode("ledger-0"))
	require.NoError(t, cluster.RestartNode("ledger-0"))
	require.NoError(t, cluster.KillNode("ledger-1"))
	require.NoError(t, cluster.WipeNode("ledger-1"))
	require.NoError(t, cluster.RestartNode("ledger-1"))
	f.waitForOutput(true, "the loss of 1 models and segments was accepted", "status")
	waitForFileCount(auditindex.BlockSize - 1)
	require.EqualValues(t, 1, f.runCommand("backup", "new-backup")["lost_model_count"])

	require.EqualValues(t, 0, f.runCommand("backup", "repair", "backup")["remaining_count"])
	waitForFileCount(0)
	f.waitForOutput(true, "", "status")
	require.EqualValues(t, 0, f.runCommand("backup", "repaired-backup")["lost_model_count"])
}
