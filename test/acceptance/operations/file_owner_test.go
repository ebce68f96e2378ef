package operations

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestCommandsAndServersOfRootLeaveAServiceUserItsFiles(t *testing.T) {
	const serviceUserID = 65534
	testprogram.RunInParallel(t)
	directory := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(directory, serviceUserID, serviceUserID) != nil {
		t.Skip("the test needs root with the permission to change a file's owner")
	}
	e := startExchange(t, localcluster.Options{Directory: filepath.Join(directory, "cluster"), LedgerCount: 1, AggregatorCount: 1})
	clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, e.newStudyRequest("study", newTerms(t)))
	clustertest.RequireOutput(t, e.Directory, "patient", "enroll", filepath.Join(directory, "patient.json"))
	clustertest.RequireOutput(t, e.Directory, "init", "add", "aggregator")
	e.createBackup(filepath.Join(directory, "backup"))
	require.NoError(t, e.StopNodes())
	clustertest.RequireOutput(t, filepath.Join(directory, "restored"), "restore", filepath.Join(directory, "backup"), "--rehearse")

	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			assert.EqualValues(t, serviceUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		}
		return err
	}))
}

func TestServersOfRootRefuseAServiceUsersDirectoryInAGroupWritableVolume(t *testing.T) {
	const serviceUserID = 65534
	testprogram.RunInParallel(t)
	directory := t.TempDir()
	clustertest.RequireOutput(t, directory, append([]string{"init"}, planAddressFlags(t, 1, 1)...)...)
	require.NoError(t, os.Chmod(filepath.Join(directory, "nodes"), 0o775))
	for _, role := range []string{"ledger", "aggregator"} {
		nodeDirectory := filepath.Join(directory, "nodes", role+"-0")
		if os.Geteuid() != 0 || os.Chown(nodeDirectory, serviceUserID, serviceUserID) != nil {
			t.Skip("the test needs root with the permission to change a file's owner")
		}
		earlierHashes := hashFiles(t, nodeDirectory)
		clustertest.RequireFailure(t, "run this as user 65534", directory, role, "--node", nodeDirectory)
		require.Equal(t, earlierHashes, hashFiles(t, nodeDirectory))
	}
}
