package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// consentStore has the statuses of an importer that updates by id.
type consentStore map[string]string

func (s consentStore) importConsents(t *testing.T, clusterDirectory, identityPath string) (lastID string) {
	type bundle struct {
		Entry []struct{ Resource struct{ ID, Status string } }
	}
	for _, entry := range clustertest.RequireJSON[bundle](t, clusterDirectory, "patient", "fhir", identityPath).Entry {
		lastID, s[entry.Resource.ID] = entry.Resource.ID, entry.Resource.Status
	}
	return lastID
}

func TestIncompleteRestoreDeactivatesTheExportedConsent(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	identityPath, directory, statusByID := filepath.Join(t.TempDir(), "patient.json"), t.TempDir(), consentStore{}
	clustertest.RequireOutput(t, lost.Directory, "patient", "enroll", identityPath)
	clustertest.RequireOutput(t, lost.Directory, "patient", "grant", identityPath, "study", "--yes")
	id := statusByID.importConsents(t, lost.Directory, identityPath)
	require.Equal(t, consentStore{id: "active"}, statusByID)

	lost.destroyLedgers()
	arguments := lost.listRestoreArguments(append(lost.addressFlags, "--confirm-incomplete", "--root", provision.GetRootPath(lost.Directory))...)
	require.False(t, clustertest.RequireJSON[restoreOutput](t, directory, arguments...).KeepsMandates)
	lost.killNodes(pki.RoleAggregator)
	startExchange(t, localcluster.Options{Directory: directory})
	// The first command starts with the cluster file of the lost cluster.
	for _, clusterDirectory := range []string{lost.Directory, directory} {
		statusByID.importConsents(t, clusterDirectory, identityPath)
		require.Equal(t, consentStore{id: "inactive"}, statusByID)
	}
}

func TestRevocationAfterACompleteRestoreDeactivatesTheExportedConsent(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	identityPath, directory := filepath.Join(t.TempDir(), "patient.json"), t.TempDir()
	statusByID := consentStore{}
	clustertest.RequireOutput(t, lost.Directory, "patient", "enroll", identityPath)
	clustertest.RequireOutput(t, lost.Directory, "patient", "grant", identityPath, "study", "--yes")
	id := statusByID.importConsents(t, lost.Directory, identityPath)
	require.Equal(t, consentStore{id: "active"}, statusByID)

	lost.destroyLedgers()
	require.True(t, clustertest.RequireJSON[restoreOutput](t, directory, lost.listRestoreArguments(append(lost.addressFlags, "--confirm-complete")...)...).KeepsMandates)
	lost.killNodes(pki.RoleAggregator)
	startExchange(t, localcluster.Options{Directory: directory})
	clustertest.RequireOutput(t, directory, "patient", "revoke", identityPath, "study")
	statusByID.importConsents(t, directory, identityPath)
	require.Equal(t, consentStore{id: "inactive"}, statusByID)
}
