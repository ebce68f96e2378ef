package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/witness"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var witnessNames = []string{"witness-0", "witness-1", "witness-2"}

// witnessedExchange has a study and a witness.
type witnessedExchange struct {
	*exchange
	witnessDirectory string
}

func startWitnessedExchange(t *testing.T, options localcluster.Options) witnessedExchange {
	testprogram.RunInParallel(t)
	options.Witness, options.AggregatorCount = true, 1
	e := witnessedExchange{exchange: startExchange(t, options)}
	e.witnessDirectory = localcluster.GetWitnessPath(e.Directory)
	e.createStudy(e.Researcher, "study")
	e.waitForState(protocol.WitnessCosigning, "", witnessNames...)
	return e
}

func (e witnessedExchange) getReplicaPath(name string) string {
	return witness.GetReplicaPath(e.witnessDirectory, name)
}

func (e witnessedExchange) fetchStatus(name string) witness.Status {
	_, list, err := witness.LoadDirectory(e.witnessDirectory)
	require.NoError(e.T, err)
	list.Replicas = slices.DeleteFunc(list.Replicas, func(replica protocol.WitnessReplica) bool { return replica.Name != name })
	return witness.FetchStatuses(e.Context, list)[0]
}

func (e witnessedExchange) waitForState(state, expectedDetail string, names ...string) {
	e.T.Helper()
	for _, name := range names {
		e.WaitUntil(fmt.Sprintf("%s is %s (%s)", name, state, expectedDetail), func() bool {
			status := e.fetchStatus(name)
			return status.State == state && strings.Contains(status.Detail, expectedDetail)
		})
	}
}

// waitForLogs waits until the named replicas have cosigned position.
func (e witnessedExchange) waitForLogs(position uint64, names ...string) {
	for _, name := range names {
		e.WaitUntil(name+" has the records", func() bool {
			status := e.fetchStatus(name)
			return status.TreeSize >= position && status.State == protocol.WitnessCosigning
		})
	}
}

func (e *exchange) revokeAll(p *patient) uint64 {
	receipt, err := p.Revoke(e.Context, protocol.AllStudies)
	require.NoError(e.T, err)
	return receipt.GetPosition()
}

func (e *exchange) getCosigning(p *patient, position uint64, options ...client.CallOption) protocol.Cosigning {
	proven, err := p.GetCosigning(e.Context, position, options...)
	require.NoError(e.T, err)
	require.Equal(e.T, position, proven.Record.GetPosition())
	return proven.Cosigning
}

// waitForCosignatures waits until a majority that includes the named replicas has cosigned position.
func (e *exchange) waitForCosignatures(p *patient, position uint64, names ...string) {
	e.T.Helper()
	e.WaitUntil(fmt.Sprint("position ", position, " is cosigned by ", names), func() bool {
		cosigning := e.getCosigning(p, position)
		return cosigning.IsCosigned && !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(cosigning.Replicas, name) })
	})
}

func (e witnessedExchange) restartNodes(names ...string) {
	for _, name := range names {
		require.NoError(e.T, e.RestartNode(name))
	}
}

func (e witnessedExchange) killNodes(names ...string) {
	for _, name := range names {
		require.NoError(e.T, e.KillNode(name))
	}
}

func (e witnessedExchange) replaceReplica(name string, flags ...string) {
	e.killNodes(name)
	clustertest.RequireOutput(e.T, e.Directory, append([]string{"witness", "replace", e.witnessDirectory, name}, flags...)...)
	e.restartNodes(name)
}

func omitName(names []string, omitted string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == omitted })
}

func TestReceiptsShowWhetherTheWitnessHasCosigned(t *testing.T) {
	e := startWitnessedExchange(t, localcluster.Options{GatewayCount: 1})
	p := e.enrollAndGrant()
	verifyReceipt := func(position uint64, flags ...string) (string, *protocol.Cosigning) {
		path := filepath.Join(t.TempDir(), "receipt")
		output := clustertest.RequireOutput(t, e.Directory, "patient", "receipt", "--patient", p.id.String(), "--position", fmt.Sprint(position), "--output", path)
		return output, clustertest.RequireJSON[struct {
			Receipt struct{ Cosigning *protocol.Cosigning }
		}](t, e.Directory, append([]string{"verify", path}, flags...)...).Receipt.Cosigning
	}
	confirmedPosition := e.revokeAll(p)
	servers := e.Description.ListServers().Ledgers
	for _, server := range servers {
		e.WaitUntil(server.Name+" has a majority", func() bool { return e.getCosigning(p, confirmedPosition, client.OnlyAt(server.Name)).IsCosigned })
	}
	output, cosigning := verifyReceipt(confirmedPosition)
	require.Contains(t, output, "  confirmed by witness.localhost")
	require.True(t, cosigning.IsCosigned)
	clustertest.RequireOutput(t, e.Directory, "witness", "status", e.witnessDirectory)
	require.Contains(t, clustertest.RequireOutput(t, e.Directory, "access-log", "--reader", "witness"), "positions from 1")

	// The cosignatures mean nothing under another root key.
	otherDirectory := filepath.Join(t.TempDir(), "other")
	clustertest.RequireOutput(t, e.Directory, "witness", "init", otherDirectory, "--name", "witness.localhost", "--address", "a:1,b:1,c:1")
	_, cosigning = verifyReceipt(confirmedPosition, "--witness", filepath.Join(otherDirectory, witness.DescriptionFileName))
	require.Equal(t, &protocol.Cosigning{Witness: "witness.localhost", Replicas: []string{}}, cosigning)

	// One replica is no majority, and consent writes continue.
	require.NoError(t, e.PauseNode("witness-0"))
	e.killNodes("witness-1")
	unconfirmedPosition := e.revokeAll(p)
	e.waitForLogs(unconfirmedPosition, "witness-2")
	e.WaitUntil("status fails", func() bool {
		_, stderr, err := clustertest.RunCommand(t, e.Directory, "status")
		return err != nil && strings.Contains(stderr, "1 of the witness's 3 replicas are cosigning")
	})
	output, cosigning = verifyReceipt(unconfirmedPosition)
	require.Contains(t, output, "NOT confirmed by witness.localhost")
	require.False(t, cosigning.IsCosigned)

	e.restartNodes("ledger-0")
	require.NoError(t, e.WaitUntilReady(e.Context, "ledger-0"))
	require.True(t, e.getCosigning(p, confirmedPosition, client.OnlyAt("ledger-0")).IsCosigned, "a restart withdraws no confirmation")
	require.NoError(t, e.ResumeNode("witness-0"))
	e.waitForCosignatures(p, unconfirmedPosition, "witness-0", "witness-2")

	// A client keeps the witness of its cluster file.
	clustertest.RequireOutput(t, e.Directory, "authority", "set-witness", filepath.Join(otherDirectory, witness.DescriptionFileName))
	require.NoError(t, e.Public.RefreshCluster(e.Context))
	require.NotEqual(t, e.Description.Witness, e.Public.Cluster().Witness)
	require.Equal(t, e.Description.Witness, e.Public.GetWitness())
}

func TestWitnessJoinsARunningExchangeAndLosesAccessWithItsCredential(t *testing.T) {
	testprogram.RunInParallel(t)
	e := witnessedExchange{startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), filepath.Join(t.TempDir(), "clinic")}
	e.createStudy(e.Researcher, "study")
	p := e.enrollAndGrant()
	position := e.revokeAll(p)
	_, err := p.GetCosigning(e.Context, position)
	require.ErrorIs(t, err, client.ErrNoWitness)

	credentialPath, ports := filepath.Join(t.TempDir(), "witness.pem"), clustertest.NewPortPool(t)
	clustertest.RequireOutput(t, e.Directory, "credential", "issue", "witness", "clinic", "--output", credentialPath)
	arguments := []string{"witness", "init", e.witnessDirectory, "--credential", credentialPath, "--name", "witness.clinic.example"}
	for range witnessNames {
		clustertest.RequireFailure(t, "expected 3 different ones", e.Directory, arguments...)
		address, err := ports.ReserveAddress()
		require.NoError(t, err)
		arguments = append(arguments, "--address", address)
	}
	clustertest.RequireFailure(t, "has the role auditor", e.Directory, append(arguments, "--credential", provision.GetCredentialPath(e.Directory, pki.RoleAuditor))...)
	clustertest.RequireFailure(t, "witness name is", e.Directory, append(arguments, "--name", "a clinic")...)
	clustertest.RequireOutput(t, e.Directory, arguments...)
	clustertest.RequireFailure(t, "is not empty", e.Directory, arguments...)
	for _, name := range witnessNames {
		startProcess(t, clustertest.NewCommand(t, t.TempDir(), "witness", "--node", e.getReplicaPath(name)))
	}
	e.waitForLogs(position, witnessNames...)
	clustertest.RequireFailure(t, "another process runs the replica", e.Directory, "witness", "--node", e.getReplicaPath("witness-0"))
	clustertest.RequireOutput(t, e.Directory, "authority", "set-witness", filepath.Join(e.witnessDirectory, witness.DescriptionFileName))
	require.NoError(t, e.Public.RefreshCluster(e.Context))
	e.waitForCosignatures(p, position, witnessNames...)
	require.Contains(t, clustertest.RequireOutput(t, e.Directory, "status"), "Witness witness.clinic.example, cosigned through position")

	clustertest.RequireOutput(t, e.Directory, "credential", "revoke", "witness", "clinic", "--yes")
	position = e.revokeAll(p)
	e.waitForState(protocol.WitnessDisconnected, "", witnessNames...)
	require.Less(t, e.fetchStatus("witness-0").TreeSize, position)
}

func TestWitnessConfirmsRevocationsWhileEachReplicaFails(t *testing.T) {
	// Each function injects a fault, and returns its repair.
	faults := map[string]func(e witnessedExchange, name string) func(){
		"kill": func(e witnessedExchange, name string) func() {
			e.killNodes(name)
			return func() { e.restartNodes(name) }
		},
		"pause": func(e witnessedExchange, name string) func() {
			require.NoError(e.T, e.PauseNode(name))
			return func() { require.NoError(e.T, e.ResumeNode(name)) }
		},
		"partition": func(e witnessedExchange, name string) func() {
			heal, err := e.IsolateNodes(name)
			require.NoError(e.T, err)
			return heal
		},
		"wipe": func(e witnessedExchange, name string) func() {
			require.NoError(e.T, e.WipeNode(name))
			e.restartNodes(name)
			e.waitForState(protocol.WitnessLost, "no intact cosigning key", name)
			return func() { e.replaceReplica(name) }
		},
	}
	for faultName, injectFault := range faults {
		t.Run(faultName, func(t *testing.T) {
			e := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1, Proxies: faultName == "partition"})
			p := e.enrollAndGrant()
			stopLoad := e.startLoad(new(eventLog), e.enrollPatients(2), e.enrollPatients(4))
			for _, name := range witnessNames {
				repair := injectFault(e, name)
				e.waitForCosignatures(p, e.revokeAll(p), omitName(witnessNames, name)...)
				repair()
				e.waitForLogs(e.revokeAll(p), name)
			}
			e.waitForNewVersion()
			stopLoad()
			e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
		})
	}
}

func TestWitnessFollowsTheLedgerThroughFailuresAndRotations(t *testing.T) {
	e := startWitnessedExchange(t, localcluster.Options{})
	p := e.enrollAndGrant()
	for _, name := range e.ListNodes(pki.RoleLedger) {
		e.killNodes(name)
		e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
		e.restartNodes(name)
		require.NoError(t, e.WaitUntilReady(e.Context, name))
	}
	clustertest.RequireOutput(t, e.Directory, "authority", "rotate")
	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
}

func TestRolledBackWitnessReplicaNeverSignsAgain(t *testing.T) {
	e := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p := e.enrollAndGrant()
	e.waitForLogs(e.revokeAll(p), witnessNames...)
	copyDirectory, headPath := t.TempDir(), filepath.Join(e.GetDataDirectory("witness-0"), "head.json")
	require.NoError(t, e.CopyData("witness-0", copyDirectory))
	earlierHead, err := os.ReadFile(headPath)
	require.NoError(t, err)
	position := e.revokeAll(p)
	e.WaitUntil("the peers have the later cosignature", func() bool {
		own := e.fetchStatus("witness-0")
		return own.TreeSize >= position && own.Cosigned != "" && e.fetchStatus("witness-1").PeerCosignatures["witness-0"] == own.Cosigned &&
			e.fetchStatus("witness-2").PeerCosignatures["witness-0"] == own.Cosigned && len(e.getCosigning(p, position).Replicas) == 3
	})

	// A rollback in place keeps the key file's identity, so only the peers can show it.
	e.killNodes("witness-0")
	require.NoError(t, os.WriteFile(headPath, earlierHead, 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(e.GetDataDirectory("witness-0"), "snapshot")))
	e.restartNodes("witness-0")
	e.waitForState(protocol.WitnessLost, "has its cosignature of", "witness-0")
	clustertest.RequireFailure(t, "needs 'fedfence witness replace'", e.Directory, "witness", "resume", e.getReplicaPath("witness-0"))

	require.NoError(t, e.RestoreData("witness-0", copyDirectory))
	e.restartNodes("witness-0")
	e.waitForState(protocol.WitnessLost, "the data directory is a copy", "witness-0")

	// The new key waits for both peers, although one would complete a majority.
	listPath := filepath.Join(e.witnessDirectory, "replica-list")
	firstList, err := os.ReadFile(listPath)
	require.NoError(t, err)
	e.killNodes("witness-2")
	clustertest.RequireFailure(t, "witness-2 is silent", e.Directory, "witness", "replace", e.witnessDirectory, "witness-0")
	e.replaceReplica("witness-0", "--confirm-unverified-peers")
	e.waitForState(protocol.WitnessStarting, "waiting for an answer from witness-2", "witness-0")
	position = e.revokeAll(p)
	e.waitForLogs(position, "witness-1")
	require.False(t, e.getCosigning(p, position).IsCosigned)
	require.Empty(t, e.fetchStatus("witness-0").Cosigned)
	e.restartNodes("witness-2")
	e.waitForCosignatures(p, position, witnessNames...)

	// An outdated witness directory does not bring back the dropped key.
	require.NoError(t, os.WriteFile(listPath, firstList, 0o600))
	e.replaceReplica("witness-1")
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)

	// Nor does another list of the peers' sequence, which was signed while they were down.
	secondList, err := os.ReadFile(listPath)
	require.NoError(t, err)
	e.replaceReplica("witness-0")
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
	require.NoError(t, os.WriteFile(listPath, secondList, 0o600))
	e.killNodes(witnessNames...)
	e.replaceReplica("witness-1", "--confirm-unverified-peers")
	e.restartNodes("witness-0", "witness-2")
	e.waitForState(protocol.WitnessCosigning, "", "witness-2")
	e.waitForCosignatures(p, e.revokeAll(p), "witness-0", "witness-2")
	e.replaceReplica("witness-1")
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)

	// The witness is part of the cluster directory, and keeps its keys across a restart of everything.
	require.NoError(t, e.StopNodes())
	restarted := startExchange(t, localcluster.Options{Directory: e.Directory})
	restarted.waitForCosignatures(p, restarted.revokeAll(p), witnessNames...)
}

// forkLedger commits a revocation by p, which the named replicas cosign. It then rolls back the only
// ledger replica, and commits other records. It returns the position of a revocation after the fork.
func (e witnessedExchange) forkLedger(p *patient, names ...string) uint64 {
	copyDirectory := e.T.TempDir()
	require.NoError(e.T, e.CopyData("ledger-0", copyDirectory))
	lostPosition := e.revokeAll(p)
	e.waitForCosignatures(p, lostPosition, names...)
	// An aggregator's position would make the replica notice its rollback.
	e.killNodes(append(slices.Clone(names), "aggregator-0")...)
	require.NoError(e.T, e.RestoreData("ledger-0", copyDirectory))
	e.restartNodes("ledger-0")
	require.NoError(e.T, e.WaitUntilReady(e.Context, "ledger-0"))
	for {
		if position := e.revokeAll(p); position > lostPosition+10 {
			return position
		}
	}
}

func TestForkHaltsTheWitnessAndRaisesTheAlert(t *testing.T) {
	e := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p := e.enrollAndGrant()
	// The third replica never sees the first branch, so only its peers can show it the fork.
	e.killNodes("witness-2")
	position := e.forkLedger(p, "witness-0", "witness-1")
	e.restartNodes(witnessNames...)
	e.waitForState(protocol.WitnessHalted, "ledger", "witness-0", "witness-1")
	e.waitForState(protocol.WitnessHalted, "fork: witness-", "witness-2")
	e.WaitUntil("the ledger has the alert", func() bool {
		return strings.Contains(e.readMetrics("ledger-0"), "\nfedfence_ledger_witness_halted_replicas 3\n")
	})
	require.Contains(t, e.readMetrics("witness-0"), `fedfence_witness_state{state="halted"} 1`)
	clustertest.RequireFailure(t, "of the witness has halted: fork", e.Directory, "status")
	clustertest.RequireFailure(t, "of the witness has halted: fork", e.Directory, "witness", "status", e.witnessDirectory)

	// Neither a restart, nor a resumption, nor a wipe gives the second branch a majority.
	e.restartNodes("witness-0")
	e.waitForState(protocol.WitnessHalted, "fork", "witness-0")
	clustertest.RequireOutput(t, e.Directory, "witness", "resume", e.getReplicaPath("witness-0"))
	e.restartNodes("witness-0")
	e.waitForState(protocol.WitnessHalted, "fork", "witness-0")
	e.replaceReplica("witness-1")
	e.waitForState(protocol.WitnessHalted, "fork: witness-0", "witness-1")
	require.Empty(t, e.fetchStatus("witness-1").Cosigned)
	// witness-0 now has the only log with the confirmed revocation.
	clustertest.RequireFailure(t, "witness-1 is halted: it has not replayed", e.Directory, "witness", "replace", e.witnessDirectory, "witness-0")
	require.False(t, e.getCosigning(p, position).IsCosigned)
}

func TestWitnessLogRestoresTheLedgerAndTheWitnessFollowsOncePinned(t *testing.T) {
	lost := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p, backupDirectory := lost.enrollAndGrant(), t.TempDir()
	lost.createBackup(backupDirectory)
	// The model of this study is in no source.
	lost.createStudy(lost.Researcher, "later")
	position := lost.revokeAll(p)
	lost.waitForCosignatures(p, position, witnessNames...)
	lost.killNodes("aggregator-0")
	lost.waitForLogs(uint64(len(lost.exportRecords())), witnessNames...)
	lost.killNodes("ledger-0")
	require.NoError(t, os.RemoveAll(provision.GetNodePath(lost.Directory, "ledger-0")))
	exportPath := filepath.Join(t.TempDir(), "witness.export")
	clustertest.RequireOutput(t, lost.Directory, "witness", "export", lost.getReplicaPath("witness-0"), "--output", exportPath)
	clustertest.RequireOutput(t, lost.Directory, "verify", exportPath)
	_, stderr, err := clustertest.RunCommand(t, t.TempDir(), append([]string{"restore", backupDirectory, "--rehearse"}, planAddressFlags(t, 1, 1)...)...)
	require.NoError(t, err)
	require.Contains(t, stderr, "No source is the witness's log")

	directory := t.TempDir()
	aggregatorFlags := planAddressFlags(t, 1, 1)[2:]
	clustertest.RequireOutput(t, directory, append([]string{"restore", backupDirectory, exportPath, "--confirm-incomplete", "--ledger-address", lost.Description.Ledgers[0].Address}, aggregatorFlags...)...)
	restored := witnessedExchange{startExchange(t, localcluster.Options{Directory: directory}), lost.witnessDirectory}
	restored.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_REVOKED)
	lost.waitForState(protocol.WitnessUnpinned, "a restore has replaced", witnessNames...)
	laterPosition := restored.revokeAll(p)
	require.False(t, restored.getCosigning(p, laterPosition).IsCosigned)

	clustertest.RequireFailure(t, "cluster "+restored.Description.ID.String(), directory, "witness", "pin", lost.witnessDirectory, "--credential", provision.GetCredentialPath(lost.Directory, pki.RoleWitness))
	clustertest.RequireOutput(t, directory, "witness", "pin", lost.witnessDirectory)
	clustertest.RequireFailure(t, "is neither the pinned cluster", lost.Directory, "witness", "pin", lost.witnessDirectory)
	lost.restartNodes(witnessNames...)
	restored.waitForCosignatures(p, laterPosition, witnessNames...)
	// A new replica replays across the restore.
	lost.replaceReplica("witness-1")
	restored.waitForCosignatures(p, restored.revokeAll(p), witnessNames...)
}

func TestWitnessFollowsTheRestoreOfACompleteLogWithItsCredential(t *testing.T) {
	previousDirectory, addressFlags := t.TempDir(), planAddressFlags(t, 1, 1)
	clustertest.RequireOutput(t, previousDirectory, append([]string{"init", "--archive", t.TempDir()}, addressFlags...)...)
	lost := startWitnessedExchange(t, localcluster.Options{Directory: previousDirectory, LedgerArguments: longArchiveTimeout})
	archived := archivedExchange{exchange: lost.exchange}
	archived.waitForAttachment()
	p := lost.enrollAndGrant()
	lost.waitForCosignatures(p, lost.revokeAll(p), witnessNames...)
	archived.destroyLedgers()
	exportPath, directory := filepath.Join(t.TempDir(), "witness.export"), t.TempDir()
	clustertest.RequireOutput(t, lost.Directory, "witness", "export", lost.getReplicaPath("witness-0"), "--output", exportPath)
	clustertest.RequireOutput(t, directory, archived.listRestoreArguments(append(addressFlags, exportPath, "--confirm-complete")...)...)
	lost.killNodes("aggregator-0")
	restored := witnessedExchange{startExchange(t, localcluster.Options{Directory: directory}), lost.witnessDirectory}
	clustertest.RequireOutput(t, directory, "witness", "pin", lost.witnessDirectory, "--credential", provision.GetCredentialPath(lost.Directory, pki.RoleWitness))
	lost.restartNodes(witnessNames...)
	restored.waitForCosignatures(p, restored.revokeAll(p), witnessNames...)
}

func TestRestoreThatLacksCosignedRecordsHaltsTheWitness(t *testing.T) {
	lost := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p, backupDirectory := lost.enrollAndGrant(), t.TempDir()
	lost.createBackup(backupDirectory)
	lost.waitForCosignatures(p, lost.revokeAll(p), witnessNames...)
	lost.killNodes("aggregator-0", "ledger-0")
	directory := t.TempDir()
	clustertest.RequireOutput(t, directory, append([]string{"restore", backupDirectory, "--confirm-incomplete"}, planAddressFlags(t, 1, 1)...)...)
	startExchange(t, localcluster.Options{Directory: directory})
	clustertest.RequireOutput(t, directory, "witness", "pin", lost.witnessDirectory)
	lost.restartNodes(witnessNames...)
	lost.waitForState(protocol.WitnessHalted, "fork", witnessNames...)
}
