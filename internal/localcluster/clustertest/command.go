package clustertest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// NewCommand returns a command of the fedfence binary on a cluster directory. The end of the test kills it.
func NewCommand(t testing.TB, directory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), BuildBinary(t), arguments...)
	command.Env = append(os.Environ(), "FEDFENCE_CLUSTER="+directory, "XDG_CONFIG_HOME="+getConfigDirectory(t, directory))
	return command
}

// configDirectories maps a cluster directory to the configuration directory of its user, in which commands store statements.
var configDirectories sync.Map

func getConfigDirectory(t testing.TB, directory string) string {
	path, exists := configDirectories.LoadOrStore(directory, t.TempDir())
	if !exists {
		t.Cleanup(func() { configDirectories.Delete(directory) })
	}
	return path.(string)
}

// RunCommand runs a NewCommand, and returns its output.
func RunCommand(t testing.TB, directory string, arguments ...string) (stdout []byte, stderr string, err error) {
	var errorOutput bytes.Buffer
	command := NewCommand(t, directory, arguments...)
	command.Stderr = &errorOutput
	stdout, err = command.Output()
	return stdout, errorOutput.String(), err
}

// RequireOutput returns the standard output of a command that must succeed.
func RequireOutput(t testing.TB, directory string, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := RunCommand(t, directory, arguments...)
	require.NoError(t, err, "%v: %s%s", arguments, stdout, stderr)
	return string(stdout)
}

// RequireJSON is RequireOutput with --json, and decodes the output.
func RequireJSON[Output any](t testing.TB, directory string, arguments ...string) (output Output) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(RequireOutput(t, directory, append(arguments, "--json")...)), &output))
	return output
}

// RequireFailure runs a command that must fail with expectedMessage.
func RequireFailure(t testing.TB, expectedMessage, directory string, arguments ...string) {
	t.Helper()
	_, stderr, err := RunCommand(t, directory, arguments...)
	require.Error(t, err, arguments)
	require.Contains(t, stderr, expectedMessage)
}
