package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

// A process can read the files of another with the same user through /proc, whatever paths its unit hides.
func TestEachServiceHasItsOwnUser(t *testing.T) {
	testprogram.RunInParallel(t)
	declarations, err := os.ReadFile("../../../deploy/sysusers.conf")
	require.NoError(t, err)
	paths, err := filepath.Glob("../../../deploy/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var users []string
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		require.NoError(t, err)
		match := regexp.MustCompile(`(?m)^User=(.+)$`).FindStringSubmatch(string(unit))
		require.NotNil(t, match, path)
		require.NotContains(t, users, match[1], path)
		require.Contains(t, string(declarations), "\nu "+match[1]+" ", path)
		users = append(users, match[1])
	}
}
