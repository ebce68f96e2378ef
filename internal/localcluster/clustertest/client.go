package clustertest

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NewClient returns a client that is closed when the test ends.
func NewClient(t testing.TB, description *protocol.Cluster, options client.Options) *client.Client {
	t.Helper()
	options.StateDirectory = cmp.Or(options.StateDirectory, client.InMemory)
	created, err := client.New(description, options)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

// NewRoleClient is NewClient with the cluster directory's credential for role.
func NewRoleClient(t testing.TB, servers *localcluster.Cluster, role pki.Role) *client.Client {
	t.Helper()
	credential, err := servers.LoadCredential(role)
	require.NoError(t, err)
	return NewClient(t, servers.Description, client.Options{Credential: &credential})
}
