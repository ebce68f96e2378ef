package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeviceCommandsKeepTheKeyAndOtherFiles(t *testing.T) {
	path, otherPath := filepath.Join(t.TempDir(), "device.json"), filepath.Join(t.TempDir(), "patient.json")
	const otherContent = `{"format_version": 1}`
	require.NoError(t, os.WriteFile(otherPath, []byte(otherContent), 0o600))
	created, err := executeRootCommand(t, "device", "key", path)
	require.NoError(t, err)
	for expected, arguments := range map[string][]string{
		"is not a device file":       {"key", otherPath},
		"pairing code is malformed":  {"link", path, "01abcd"},
		"is not linked to a patient": {"run", path, "--synthetic"},
		"has no data":                {"run", path},
	} {
		_, err := executeRootCommand(t, append([]string{"device"}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}
	repeated, err := executeRootCommand(t, "device", "key", path)
	require.NoError(t, err)
	require.Equal(t, created, repeated)
	content, err := os.ReadFile(otherPath)
	require.NoError(t, err)
	require.Equal(t, otherContent, string(content))
}
