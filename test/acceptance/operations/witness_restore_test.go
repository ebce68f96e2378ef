package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// restoreAndPin starts a successor at the address of e, and pins it in the witness directory.
func (e witnessedExchange) restoreAndPin(t *testing.T, arguments ...string) witnessedExchange {
	directory, addressFlags := t.TempDir(), append([]string{"--ledger-address", e.Description.Ledgers[0].Address}, planAddressFlags(t, 1, 1)[2:]...)
	clustertest.RequireOutput(t, directory, slices.Concat([]string{"restore", "--confirm-incomplete", "--root", provision.GetRootPath(e.Directory)}, arguments, addressFlags)...)
	restored := witnessedExchange{startExchange(t, localcluster.Options{Directory: directory}), e.witnessDirectory}
	clustertest.RequireOutput(t, directory, "witness", "pin", e.witnessDirectory)
	return restored
}

func (e witnessedExchange) resumeReplicas(names ...string) {
	for _, name := range names {
		clustertest.RequireOutput(e.T, e.Directory, "witness", "resume", e.getReplicaPath(name))
	}
	e.restartNodes(names...)
}

func TestLaggingWitnessReplicaRefusesARestoreThatLacksItsPeersRecords(t *testing.T) {
	lost := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p, backupDirectory := lost.enrollAndGrant(), t.TempDir()
	lost.killNodes("witness-0", "aggregator-0")
	backupPosition := lost.createBackup(backupDirectory)
	var position uint64
	for range 20 {
		position = lost.revokeAll(p)
	}
	lost.waitForLogs(uint64(len(lost.exportRecords())), "witness-1", "witness-2")
	lost.killNodes("ledger-0")
	exportPath := filepath.Join(t.TempDir(), "witness.export")
	clustertest.RequireOutput(t, lost.Directory, "witness", "export", lost.getReplicaPath("witness-1"), "--output", exportPath)

	abandoned := lost.restoreAndPin(t, backupDirectory)
	lost.restartNodes("witness-1", "witness-2", "witness-0")
	lost.waitForState(protocol.WitnessHalted, "fork", "witness-1", "witness-2")
	lost.waitForState(protocol.WitnessHalted, "the restore of the pinned cluster lacks", "witness-0")

	// The evidence is the ledger's signed checkpoint of the peer's log.
	data, err := os.ReadFile(filepath.Join(lost.GetDataDirectory("witness-0"), "halt.json"))
	require.NoError(t, err)
	var evidence struct{ Checkpoint string }
	require.NoError(t, json.Unmarshal(data, &evidence))
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, os.WriteFile(checkpointPath, []byte(evidence.Checkpoint), 0o600))
	clustertest.RequireOutput(t, lost.Directory, "verify", exportPath, "--since", checkpointPath)

	// No number of resumptions overrides both peers.
	for range 2 {
		lost.resumeReplicas("witness-0")
		lost.waitForState(protocol.WitnessHalted, "the restore of the pinned cluster lacks", "witness-0")
	}
	require.LessOrEqual(t, lost.fetchStatus("witness-0").TreeSize, backupPosition)

	require.NoError(t, abandoned.StopNodes())
	restored := lost.restoreAndPin(t, backupDirectory, exportPath, "--cluster-id", lost.Description.ID.String(), "--replaces", abandoned.Description.ID.String())
	lost.resumeReplicas(witnessNames...)
	restored.waitForCosignatures(p, position, witnessNames...)
}

func TestResumedWitnessMajorityContinuesBesideAConflictingReplica(t *testing.T) {
	lost := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p, backupDirectory, majorityNames := lost.enrollAndGrant(), t.TempDir(), []string{"witness-1", "witness-2"}
	lost.killNodes(majorityNames...)
	lost.createBackup(backupDirectory)
	// Only witness-0 has this record, so it is unconfirmed.
	lost.waitForLogs(lost.revokeAll(p), "witness-0")
	lost.killNodes("witness-0", "aggregator-0", "ledger-0")
	restored := lost.restoreAndPin(t, backupDirectory)
	lost.restartNodes(majorityNames...)
	restored.waitForCosignatures(p, restored.revokeAll(p), majorityNames...)

	lost.restartNodes("witness-0")
	lost.waitForState(protocol.WitnessHalted, "fork", "witness-0")
	lost.waitForState(protocol.WitnessHalted, "fork: witness-0", majorityNames...)
	lost.resumeReplicas(majorityNames...)
	position := restored.revokeAll(p)
	restored.waitForCosignatures(p, position, majorityNames...)

	// The peers cosign the unchanged log again under the new list.
	restored.killNodes("aggregator-0")
	lost.replaceReplica("witness-0")
	restored.waitForCosignatures(p, position, witnessNames...)
}
