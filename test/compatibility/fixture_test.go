package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

// keysChangedByRestore are those of `study show`, because a restore suspends a study and skips version numbers.
var keysChangedByRestore = []string{"head_version", "review_state", "last_review"}

// fixture is an extracted archive, in whose directory this build's commands run.
type fixture struct {
	t         *testing.T
	directory string
	// clusterDirectory is relative to directory.
	clusterDirectory string
	// restoreArguments are the sources and further flags of restoreCluster, and restored is what they held.
	restoreArguments []string
	restored         map[string]any
}

func extractFixture(t *testing.T, archiveName string) *fixture {
	t.Parallel()
	return &fixture{t: t, directory: releasetest.ExtractArchive(t, "testdata/"+archiveName), clusterDirectory: "cluster", restoreArguments: []string{"backup"}}
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) listPaths(pattern string) []string {
	paths, err := filepath.Glob(f.getPath(pattern))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) readFile(path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	return content
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), clustertest.BuildBinary(f.t), append([]string{"--cluster", f.clusterDirectory}, arguments...)...)
	command.Dir = f.directory
	return command
}

func (f *fixture) startDevice(name string, arguments ...string) {
	device := f.newCommand(append([]string{"device", "run", name + "-device.json"}, arguments...)...)
	device.Stdout, device.Stderr = f.t.Output(), f.t.Output()
	require.NoError(f.t, device.Start())
	f.t.Cleanup(func() { _ = device.Wait() }) // The end of the test kills it.
}

func (f *fixture) startRestoredCluster(ledgerCount int) *localcluster.Cluster {
	return clustertest.StartCluster(f.t, f.restoreCluster(ledgerCount))
}

// restoreCluster returns the options that start the restored cluster.
func (f *fixture) restoreCluster(ledgerCount int) localcluster.Options {
	f.clusterDirectory = "restored"
	executable := clustertest.BuildBinary(f.t)
	addresses := clustertest.ReserveAddresses(f.t, 2+ledgerCount)
	arguments := []string{"restore", "--max-gap", "0s", "--aggregator-address", addresses[0] + "," + addresses[1]}
	for _, address := range addresses[2:] {
		arguments = append(arguments, "--ledger-address", address)
	}
	f.restored = f.runCommand(append(arguments, f.restoreArguments...)...)["restored"].(map[string]any)
	return localcluster.Options{Executable: executable, Directory: f.getPath(f.clusterDirectory)}
}

// runCommand returns the JSON object that a successful command prints.
func (f *fixture) runCommand(arguments ...string) map[string]any {
	f.t.Helper()
	return f.decodeOutput(arguments).(map[string]any)
}

func (f *fixture) decodeOutput(arguments []string) (object any) {
	f.t.Helper()
	var stderr bytes.Buffer
	command := f.newCommand(append(arguments, "--json")...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(f.t, err, "%v: %s", arguments, &stderr)
	require.NoError(f.t, json.Unmarshal(output, &object))
	return object
}

// requireRecordedOutputs repeats the expectedCount commands whose output the release recorded in the files that
// match pattern. ignoredKeys are top-level keys that may differ.
func (f *fixture) requireRecordedOutputs(pattern string, expectedCount int, ignoredKeys ...string) {
	paths := f.listPaths(filepath.Join("expected", pattern))
	require.Len(f.t, paths, expectedCount)
	for _, path := range paths {
		var recorded struct {
			Arguments []string
			Output    any
		}
		require.NoError(f.t, json.Unmarshal(f.readFile(path), &recorded))
		for _, key := range ignoredKeys {
			delete(recorded.Output.(map[string]any), key)
		}
		// Researchers no longer get manifests. The last of two equal flags counts.
		if recorded.Arguments[0] == "model" || slices.Contains(recorded.Arguments, "--credential") {
			recorded.Arguments = append(recorded.Arguments, "--credential", f.clusterDirectory+"/credentials/auditor.pem")
		}
		requireSameValues(f.t, recorded.Output, f.decodeOutput(recorded.Arguments), fmt.Sprint(recorded.Arguments))
	}
}

// requireSameValues compares decoded JSON. An object in actual may have keys that a later release added.
func requireSameValues(t *testing.T, expected, actual any, path string) {
	t.Helper()
	require.IsType(t, expected, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		for key, value := range expected {
			require.Contains(t, actual, key, path)
			requireSameValues(t, value, actual.(map[string]any)[key], path+"."+key)
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireSameValues(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}
