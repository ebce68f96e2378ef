// Package releasetest gives tests the files that a release stored, and starts its cluster with this build.
package releasetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// ExtractArchive returns a temporary directory with the files of an archive in ../testdata.
func ExtractArchive(t *testing.T, archivePath string) string {
	require.FileExists(t, archivePath) // go test then caches no result across a change of the archive.
	directory := t.TempDir()
	output, err := exec.Command("tar", "-xf", archivePath, "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

// StartStoredCluster moves the nodes of an extracted archive to free ports, and starts
// them. The Raft membership keeps the stored addresses, so nodes get routes.
func StartStoredCluster(t *testing.T, archiveDirectory string) *localcluster.Cluster {
	const firstStoredPort, storedPortCount = 17400, 5
	executable, directory := clustertest.BuildBinary(t), filepath.Join(archiveDirectory, "cluster")
	var replacements, routeArguments []string
	for index, address := range clustertest.ReserveAddresses(t, storedPortCount) {
		stored := fmt.Sprintf("127.0.0.1:%d", firstStoredPort+index)
		replacements, routeArguments = append(replacements, stored, address), append(routeArguments, "--route", stored+"="+address)
	}
	paths, err := filepath.Glob(filepath.Join(directory, "nodes/*/*.json"))
	require.NoError(t, err)
	for _, path := range append(paths, filepath.Join(directory, "cluster.json")) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
	}
	return clustertest.StartCluster(t, localcluster.Options{
		Executable: executable, Directory: directory, LedgerArguments: routeArguments, AggregatorArguments: routeArguments,
	})
}
