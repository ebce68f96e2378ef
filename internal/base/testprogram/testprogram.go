// Package testprogram finds the external programs that some tests run, selects tests by their duration, and sets the priority of a test program.
package testprogram

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireProgram returns the path of a program. If PATH lacks it, the test is skipped, or fails if FEDFENCE_REQUIRE_DEPENDENCIES is set.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("FEDFENCE_REQUIRE_DEPENDENCIES") == "" {
		t.Skipf("%s is not in PATH", name)
	}
	require.NoError(t, err)
	return path
}
