package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// startExchangeWithGateway returns an exchange with a single replica, whose links can be blocked.
func startExchangeWithGateway(t *testing.T, ledgerArguments ...string) (_ archivedExchange, gatewayName string) {
	testprogram.RunInParallel(t)
	e := startExchangeWithOptions(t, 1, t.TempDir(), localcluster.Options{GatewayCount: 1, Proxies: true, LedgerArguments: ledgerArguments})
	return e, e.ListGateways()[0]
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// One machine holds the archive and the survivors. While it is suspended, they neither run nor receive packets.
func TestSuspendedSurvivorsConfirmNoSilence(t *testing.T) {
	lost, gatewayName := startExchangeWithGateway(t)
	p, movedDirectory := lost.enrollAndGrant(), filepath.Join(t.TempDir(), "archive")
	survivorNames := append(lost.ListNodes(pki.RoleAggregator), gatewayName)
	_, err := lost.IsolateNodes(survivorNames...)
	require.NoError(t, err)
	for _, name := range survivorNames {
		require.NoError(t, lost.PauseNode(name))
	}
	require.NoError(t, os.Rename(lost.archiveLocation, movedDirectory))
	lost.changeConsent(new(eventLog), p, true)
	lost.destroyLedgers()
	require.NoError(t, os.Rename(movedDirectory, lost.archiveLocation))
	for _, name := range survivorNames {
		require.NoError(t, lost.ResumeNode(name))
	}
	clustertest.RequireFailure(t, "the log is not complete", t.TempDir(), lost.listRestoreArguments("--confirm-complete")...)
}

func TestGatewayAsOnlySurvivorConfirmsOnlyAnArchiveWithItsLastWrite(t *testing.T) {
	lost, _ := startExchangeWithGateway(t, longArchiveTimeout...)
	p := lost.enrollAndGrant()
	lost.killNodes(pki.RoleAggregator)
	require.NoError(t, lost.PauseNode("ledger-0"))
	earlierCopy := copyDirectory(t, lost.archiveLocation)
	require.NoError(t, lost.ResumeNode("ledger-0"))
	description := *lost.Description
	description.Ledgers, description.Gateways = description.Gateways, nil
	revocation, err := p.SignRevocation(studyID)
	require.NoError(t, err)
	outcomes, err := clustertest.NewClient(t, &description, client.Options{}).WriteBatch(lost.Context, []*fedfencev1.SignedPayload{revocation})
	require.NoError(t, err)
	require.NotNil(t, outcomes[0].GetReceipt())
	lost.destroyLedgers()
	output := clustertest.RequireJSON[restoreOutput](t, t.TempDir(), lost.listRestoreArguments("--rehearse")...)
	require.True(t, output.IsLogComplete, output.Reasons)

	require.NoError(t, errors.Join(os.RemoveAll(lost.archiveLocation), os.Rename(earlierCopy, lost.archiveLocation)))
	clustertest.RequireFailure(t, "gateway-0 saw position", t.TempDir(), lost.listRestoreArguments("--confirm-complete")...)
}

// No survivor knows of a write that was acknowledged in the ledger's last milliseconds.
func TestCopyOfTheArchiveIsNotACompleteLog(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	lost.destroyLedgers()
	arguments := []string{"restore", copyDirectory(t, lost.archiveLocation), "--previous-cluster", lost.Directory, "--confirm-complete"}
	clustertest.RequireFailure(t, "a copy may lack the last acknowledged writes", t.TempDir(), arguments...)
	require.True(t, clustertest.RequireJSON[restoreOutput](t, t.TempDir(), append(arguments, lost.archiveLocation)...).KeepsMandates)
}

func TestRestoreWithoutACredentialDoesNotReplaceALiveCluster(t *testing.T) {
	e, backupDirectory := startArchivedExchange(t, 1), t.TempDir()
	e.createBackup(backupDirectory)
	requireRefusal := func(source string) {
		clustertest.RequireFailure(t, "still serves", t.TempDir(), "restore", source, "--root", provision.GetRootPath(e.Directory),
			"--credential", filepath.Join(t.TempDir(), "absent.pem"), "--confirm-incomplete")
	}
	requireRefusal(backupDirectory)

	// The replica is now unreachable at the address in its archive, so only its heartbeats show that it serves.
	require.NoError(t, e.TerminateNode("ledger-0"))
	heartbeatDirectory := filepath.Join(e.archiveLocation, e.Description.ID.String(), "heartbeats")
	earlierHeartbeats := hashFiles(t, heartbeatDirectory)
	address, err := clustertest.NewPortPool(t).ReserveAddress()
	require.NoError(t, err)
	replica := clustertest.NewCommand(t, e.Directory, "ledger", "--node", provision.GetNodePath(e.Directory, "ledger-0"), "--listen", address)
	require.NoError(t, replica.Start())
	t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
	e.WaitUntil("the replica writes heartbeats", func() bool {
		entries, _ := os.ReadDir(heartbeatDirectory)
		return len(entries) > len(earlierHeartbeats)
	})
	requireRefusal(e.archiveLocation)
	require.NoFileExists(t, filepath.Join(e.archiveLocation, e.Description.ID.String(), "fence"))
}

func TestSimultaneousRestoresPublishAtMostOneSuccessor(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	lost.enrollAndGrant()
	lost.destroyLedgers()
	var restores sync.WaitGroup
	var successCount atomic.Int32
	for range 2 {
		command := clustertest.NewCommand(t, t.TempDir(), lost.listRestoreArguments("--confirm-complete")...)
		restores.Go(func() {
			if output, err := command.CombinedOutput(); err == nil {
				successCount.Add(1)
			} else {
				t.Log(string(output))
			}
		})
	}
	restores.Wait()
	require.LessOrEqual(t, successCount.Load(), int32(1))
}

func TestRestoreFromCopiesFindsTheSuccessorAtThePreviousAddresses(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	p, directory := lost.enrollAndGrant(), t.TempDir()
	lost.destroyLedgers()
	require.True(t, clustertest.RequireJSON[restoreOutput](t, t.TempDir(), lost.listRestoreArguments("--rehearse")...).IsLogComplete)
	require.NoError(t, lost.TerminateNode("aggregator-0"))
	copies := []string{copyDirectory(t, lost.archiveLocation), copyDirectory(t, provision.GetNodePath(lost.Directory, "aggregator-0"))}
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(lost.addressFlags, "--confirm-complete")...)...)
	require.NoError(t, lost.KillNode("aggregator-1"))
	startExchange(t, localcluster.Options{Directory: directory})
	lost.changeConsent(new(eventLog), p, true)
	clustertest.RequireFailure(t, "has already replaced this one", t.TempDir(), append([]string{"restore", "--root", provision.GetRootPath(lost.Directory), "--confirm-complete"}, copies...)...)
}

func TestSecondRestoreOfALogFencesTheFirstSuccessor(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	checkFenceOfFirstSuccessor(t, lost, lost.archiveLocation)
}

func TestSecondRestoreOfALogFencesASuccessorWithAnotherArchive(t *testing.T) {
	checkFenceOfFirstSuccessor(t, startArchivedExchange(t, 1), t.TempDir())
}

func checkFenceOfFirstSuccessor(t *testing.T, lost archivedExchange, successorArchive string) {
	directory := t.TempDir()
	lost.destroyLedgers()
	lost.killNodes(pki.RoleAggregator)
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--archive", successorArchive, "--confirm-incomplete")...)...)
	first := archivedExchange{exchange: startExchange(t, localcluster.Options{Directory: directory, LedgerArguments: longArchiveTimeout})}
	first.waitForAttachment()
	arguments := lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--cluster-id", lost.Description.ID.String(), "--confirm-incomplete")...)
	clustertest.RequireFailure(t, "still serves", t.TempDir(), arguments...)
	require.NoError(t, first.StopNodes())
	clustertest.RequireOutput(t, t.TempDir(), arguments...)
	clustertest.RequireFailure(t, node.ErrFenced.Error(), directory, "ledger", "--node", provision.GetNodePath(directory, "ledger-0"))
}

func TestSecondRestoreOfALogReadsButDoesNotNeedTheArchiveOfAServedSuccessor(t *testing.T) {
	lost, directory, successorArchive := startArchivedExchange(t, 1), t.TempDir(), t.TempDir()
	lost.destroyLedgers()
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--archive", successorArchive, "--confirm-incomplete")...)...)
	first := archivedExchange{exchange: startExchange(t, localcluster.Options{Directory: directory, LedgerArguments: longArchiveTimeout})}
	first.waitForAttachment()
	require.NoError(t, first.StopNodes())
	listArguments := func(confirmation string) []string {
		return lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--cluster-id", lost.Description.ID.String(), "--discard", first.Description.ID.String(), confirmation)...)
	}
	clustertest.RequireFailure(t, "its data shows that it has served", t.TempDir(), listArguments("--confirm-complete")...)

	// A directory in place of the fence fails its write, even for root.
	require.NoError(t, os.MkdirAll(filepath.Join(successorArchive, first.Description.ID.String(), "fence", "entry"), 0o700))
	clustertest.RequireOutput(t, t.TempDir(), listArguments("--confirm-incomplete")...)
}

func TestSecondRestoreOfALogSkipsTheVersionNumbersOfTheFirst(t *testing.T) {
	testprogram.RunInParallel(t)
	lost, backupDirectory := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), t.TempDir()
	request := lost.newStudyRequest("study", newTerms(t))
	request.Config.DurationMs = 3_600_000
	clustertest.CreateApprovedStudy(t, lost.Cluster, lost.Researcher, request)
	lost.createBackup(backupDirectory)
	require.NoError(t, lost.StopNodes())
	restoreBackup := func(flags ...string) *exchange {
		directory := t.TempDir()
		clustertest.RequireOutput(t, directory, append(append([]string{"restore", backupDirectory, "--confirm-incomplete"}, planAddressFlags(t, 1, 1)...), flags...)...)
		return startExchange(t, localcluster.Options{Directory: directory})
	}
	first := restoreBackup()
	clustertest.ReopenRestoredCluster(t, first.Directory)
	clustertest.RequireOutput(t, first.Directory, "study", "rollback", "study", "0", "--yes")
	usedVersion := first.getStudy().GetHeadVersion()
	require.NoError(t, first.StopNodes())

	second := restoreBackup("--replaces", first.Description.ID.String())
	require.Greater(t, second.getStudy().GetHeadVersion(), usedVersion)
	clustertest.RequireOutput(t, second.Directory, "verify", second.saveOutput("ledger", "export"))
}

func TestRestoreThatIsInterruptedDuringItsRenamesContinuesOnlyWithItsConfirmation(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	p, directory := lost.enrollAndGrant(), t.TempDir()
	lost.destroyLedgers()
	arguments := lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--archive", lost.archiveLocation)...)
	interrupted := clustertest.NewCommand(t, directory, append(arguments, "--confirm-complete")...)
	require.NoError(t, interrupted.Start())
	lost.WaitUntil("the restore has started", func() bool {
		_, err := os.Stat(filepath.Join(directory, ".restore"))
		return err == nil
	})
	// A directory that is not empty makes one rename fail.
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "nodes", "obstacle"), 0o700))
	require.Error(t, interrupted.Wait())
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "nodes")))
	clustertest.RequireFailure(t, "has an interrupted restore", directory, append(arguments, "--rehearse")...)
	require.True(t, clustertest.RequireJSON[restoreOutput](t, directory, append(arguments, "--confirm-complete")...).KeepsMandates)

	restored := archivedExchange{exchange: startExchange(t, localcluster.Options{Directory: directory})}
	restored.waitForAttachment()
	restored.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_ACTIVE)
}

// A paused node delays the announcement of the successor, during which the command is killed.
func TestRestoredClusterHasItsArchiveAsSoonAsItHasAClusterFile(t *testing.T) {
	lost, directory := startArchivedExchange(t, 1), t.TempDir()
	lost.destroyLedgers()
	require.NoError(t, lost.PauseNode("aggregator-1"))
	interrupted := clustertest.NewCommand(t, directory, lost.listRestoreArguments("--archive", lost.archiveLocation, "--confirm-incomplete")...)
	require.NoError(t, interrupted.Start())
	lost.WaitUntil("the cluster file exists", func() bool {
		_, err := os.Stat(provision.GetClusterPath(directory))
		return err == nil
	})
	_, _ = interrupted.Process.Kill(), interrupted.Wait()
	require.NoError(t, lost.ResumeNode("aggregator-1"))
	require.FileExists(t, provision.GetArchivePath(provision.GetNodePath(directory, "ledger-0")))
}

// An idle ledger commits only every 5 s, so the test ends it 3.5 s after its last commit.
func TestGatewayAsOnlySurvivorConfirmsTheEndOfAnIdleLedger(t *testing.T) {
	lost, _ := startExchangeWithGateway(t, longArchiveTimeout...)
	lost.killNodes(pki.RoleAggregator)
	lost.enrollAndGrant()
	time.Sleep(logarchive.DetachTimeout + 3*logarchive.HeartbeatInterval/2)
	lost.destroyLedgers()
	output := clustertest.RequireJSON[restoreOutput](t, t.TempDir(), lost.listRestoreArguments("--rehearse")...)
	require.True(t, output.IsLogComplete, output.Reasons)
}

func TestRestoreKeepsTheLeaderPreferenceFromTheArchive(t *testing.T) {
	lost, directory := startArchivedExchange(t, 3), t.TempDir()
	clustertest.RequireOutput(t, lost.Directory, "member", "prefer-leader", "ledger-2", "ledger-1", "--timeout=2m")
	lost.WaitUntil("the archive has the preference", func() bool {
		_, err := os.Stat(filepath.Join(lost.archiveLocation, lost.Description.ID.String(), "leader"))
		return err == nil
	})
	lost.destroyLedgers()
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 3, 1), "--confirm-incomplete")...)...)
	restored := startExchange(t, localcluster.Options{Directory: directory})
	restored.WaitUntil("ledger-2 leads by preference", func() bool {
		output, _ := clustertest.NewCommand(t, directory, "status").CombinedOutput()
		return strings.Contains(string(output), "leader ledger-2,") && strings.Contains(string(output), "Preferred for the leader: ledger-2, ledger-1")
	})
}

// The survivors are cut off just before the end, so they do not see the revocation that the archive then loses.
func TestKnownBugArchiveRolledBackByUnseenWritesIsComplete(t *testing.T) {
	testprogram.RunInParallel(t)
	lost := startExchangeWithOptions(t, 1, t.TempDir(), localcluster.Options{Proxies: true, LedgerArguments: longArchiveTimeout})
	p := lost.enrollAndGrant()
	require.NoError(t, lost.PauseNode("ledger-0"))
	_, err := lost.IsolateNodes(lost.ListNodes(pki.RoleAggregator)...)
	require.NoError(t, err)
	earlierCopy := copyDirectory(t, lost.archiveLocation)
	require.NoError(t, lost.ResumeNode("ledger-0"))
	lost.changeConsent(new(eventLog), p, true)
	lost.destroyLedgers()
	require.NoError(t, errors.Join(os.RemoveAll(lost.archiveLocation), os.Rename(earlierCopy, lost.archiveLocation)))
	output, err := clustertest.NewCommand(t, t.TempDir(), lost.listRestoreArguments("--rehearse")...).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "The sources show no missing write", "if the rollback is now detected, update rolled-back-archive-is-complete.md")
	require.Contains(t, string(output), "The archive has lost nothing that it stored after")
	require.Contains(t, string(output), "stolen directory of a ledger or gateway")
}
