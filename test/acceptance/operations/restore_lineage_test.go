package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// restoredCluster is the result of a restore, with an archive of its own.
type restoredCluster struct {
	id, directory, archiveLocation string
}

// destroyExchange returns an exchange of which no node runs, so that only archives can name its successors.
func destroyExchange(t *testing.T) archivedExchange {
	lost := startArchivedExchange(t, 1)
	lost.destroyLedgers()
	lost.killNodes(pki.RoleAggregator)
	return lost
}

func restoreWithOwnArchive(t *testing.T, arguments ...string) restoredCluster {
	c := restoredCluster{directory: t.TempDir(), archiveLocation: t.TempDir()}
	clustertest.RequireOutput(t, c.directory, slices.Concat(arguments, planAddressFlags(t, 1, 1), []string{"--archive", c.archiveLocation, "--confirm-incomplete"})...)
	description, err := protocol.LoadCluster(provision.GetClusterPath(c.directory))
	require.NoError(t, err)
	c.id = description.ID.String()
	return c
}

func (c restoredCluster) startNodes(t *testing.T) archivedExchange {
	e := archivedExchange{exchange: startExchange(t, localcluster.Options{Directory: c.directory, LedgerArguments: longArchiveTimeout})}
	e.waitForAttachment()
	return e
}

// hideDirectory renames path until the returned function is called.
func hideDirectory(t *testing.T, path string) (restoreDirectory func()) {
	hiddenPath := filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.Rename(path, hiddenPath))
	return func() { require.NoError(t, os.Rename(hiddenPath, path)) }
}

func requireReplacementReason(t *testing.T, successor restoredCluster, arguments ...string) {
	clustertest.RequireFailure(t, "Cluster "+successor.id+" has already replaced this one", t.TempDir(), append(arguments, "--confirm-complete")...)
}

func TestLogOfAReplacedSuccessorIsNotComplete(t *testing.T) {
	lost := destroyExchange(t)
	first := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	served := first.startNodes(t)
	require.NoError(t, served.StopNodes())
	arguments := served.listRestoreArguments("--root", provision.GetRootPath(lost.Directory))

	// Only the predecessor's archive names the second result.
	restoreDirectory := hideDirectory(t, first.archiveLocation)
	second := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	restoreDirectory()
	requireReplacementReason(t, second, arguments...)

	// Only the replaced cluster's archive names the third.
	third := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	hideDirectory(t, lost.archiveLocation)
	requireReplacementReason(t, third, arguments...)
}

func TestRestoreFindsTheSuccessorOfASuccessorThatNeverStarted(t *testing.T) {
	lost := destroyExchange(t)
	first := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	arguments := []string{"restore", provision.GetNodePath(first.directory, "ledger-0"), "--root", provision.GetRootPath(lost.Directory)}
	restoreDirectory := hideDirectory(t, lost.archiveLocation)
	second := restoreWithOwnArchive(t, arguments...)
	restoreDirectory()
	requireReplacementReason(t, second, lost.listRestoreArguments("--discard", first.id)...)

	second.startNodes(t)
	clustertest.RequireFailure(t, "still serves", t.TempDir(), lost.listRestoreArguments("--confirm-incomplete")...)
}

func TestDiscardNeedsTheArchiveOfTheSuccessorAndFencesIt(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	lost.destroyLedgers()
	first := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	arguments := lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--discard", first.id, "--confirm-complete")...)
	restoreDirectory := hideDirectory(t, first.archiveLocation)
	clustertest.RequireFailure(t, "no readable log archive confirms that it never served", t.TempDir(), arguments...)
	restoreDirectory()
	require.True(t, clustertest.RequireJSON[restoreOutput](t, t.TempDir(), arguments...).KeepsMandates)
	lost.killNodes(pki.RoleAggregator)
	require.FileExists(t, filepath.Join(first.archiveLocation, first.id, "fence"))
	clustertest.RequireFailure(t, node.ErrFenced.Error(), first.directory, "ledger", "--node", provision.GetNodePath(first.directory, "ledger-0"))
}

func TestRestoreFromACopyRecordsItsResultInTheArchiveThatTheDirectoryNames(t *testing.T) {
	lost := destroyExchange(t)
	first := restoreWithOwnArchive(t, "restore", copyDirectory(t, lost.archiveLocation), "--previous-cluster", lost.Directory)
	require.FileExists(t, filepath.Join(lost.archiveLocation, lost.Description.ID.String(), "fence"))
	requireReplacementReason(t, first, lost.listRestoreArguments()...)
}

func TestRestoreFindsTheClusterAndArchivesOfASuccessorDirectory(t *testing.T) {
	lost := destroyExchange(t)
	archiveCopy := copyDirectory(t, lost.archiveLocation)
	first := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	served, rootPath := first.startNodes(t), provision.GetRootPath(lost.Directory)
	arguments := []string{"restore", archiveCopy, "--previous-cluster", first.directory, "--root", rootPath}
	clustertest.RequireFailure(t, "still serves", t.TempDir(), append(arguments, "--confirm-incomplete")...)

	require.NoError(t, served.StopNodes())
	second := restoreWithOwnArchive(t, arguments...)
	require.FileExists(t, filepath.Join(first.archiveLocation, first.id, "fence"))
	requireReplacementReason(t, second, served.listRestoreArguments("--root", rootPath)...)
}

func TestUnreachableArchiveStaysAmongThePredecessorArchives(t *testing.T) {
	lost := destroyExchange(t)
	archiveCopy := copyDirectory(t, lost.archiveLocation)
	hideDirectory(t, lost.archiveLocation)
	first := restoreWithOwnArchive(t, "restore", archiveCopy, "--previous-cluster", lost.Directory)
	links, err := os.ReadFile(filepath.Join(first.directory, "predecessor-archives.json"))
	require.NoError(t, err)
	require.Contains(t, string(links), `"`+lost.archiveLocation+`"`)
}

func TestKnownBugReplacedSuccessorIsCompleteIfNoReachableArchiveNamesItsReplacement(t *testing.T) {
	lost := destroyExchange(t)
	first := restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	served := first.startNodes(t)
	served.enrollPatients(1)
	served.destroyLedgers()
	arguments := served.listRestoreArguments("--root", provision.GetRootPath(lost.Directory), "--rehearse")

	restoreDirectory := hideDirectory(t, first.archiveLocation)
	restoreWithOwnArchive(t, lost.listRestoreArguments()...)
	restoreDirectory()
	hideDirectory(t, lost.archiveLocation)
	require.True(t, clustertest.RequireJSON[restoreOutput](t, t.TempDir(), arguments...).IsLogComplete,
		"if the log is no longer complete, update replaced-successor-restores-as-complete.md")
}
