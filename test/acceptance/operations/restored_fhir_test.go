package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRevocationAfterACompleteRestoreDeactivatesTheExportedConsent(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	identityPath, directory := filepath.Join(t.TempDir(), "patient.json"), t.TempDir()
	// statusByID is the store of an importer that updates by id.
	statusByID := map[string]string{}
	importConsents := func(clusterDirectory string) (id string) {
		type bundle struct {
			Entry []struct{ Resource struct{ ID, Status string } }
		}
		for _, entry := range clustertest.RequireJSON[bundle](t, clusterDirectory, "patient", "fhir", identityPath).Entry {
			id, statusByID[entry.Resource.ID] = entry.Resource.ID, entry.Resource.Status
		}
		return id
	}
	clustertest.RequireOutput(t, lost.Directory, "patient", "enroll", identityPath)
	clustertest.RequireOutput(t, lost.Directory, "patient", "grant", identityPath, "study", "--yes")
	id := importConsents(lost.Directory)
	require.Equal(t, map[string]string{id: "active"}, statusByID)

	lost.destroyLedgers()
	require.True(t, clustertest.RequireJSON[restoreOutput](t, directory, lost.listRestoreArguments(append(lost.addressFlags, "--confirm-complete")...)...).KeepsMandates)
	lost.killNodes(pki.RoleAggregator)
	startExchange(t, localcluster.Options{Directory: directory})
	clustertest.RequireOutput(t, directory, "patient", "revoke", identityPath, "study")
	importConsents(directory)
	require.Equal(t, map[string]string{id: "inactive"}, statusByID)
}
