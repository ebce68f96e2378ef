package clustertest

import (
	"path/filepath"
	"testing"
)

// ReopenRestoredCluster does what the registrar and the reviewer must do after the restore of an incomplete log.
func ReopenRestoredCluster(t *testing.T, clusterDirectory string) {
	t.Helper()
	for _, name := range RequireJSON[map[string][]string](t, clusterDirectory, "patient", "reapply", "--no-changes")["remaining_registrars"] {
		path := filepath.Join(t.TempDir(), "registrar.pem")
		RequireOutput(t, clusterDirectory, "credential", "issue", "registrar", name, "--output", path)
		RequireOutput(t, clusterDirectory, "patient", "reapply", "--no-changes", "--credential", path)
	}
	for _, study := range RequireJSON[[]map[string]any](t, clusterDirectory, "study", "list") {
		if study["review_state"] == "suspended" {
			RequireOutput(t, clusterDirectory, "study", "reinstate", study["name"].(string))
		}
	}
}
